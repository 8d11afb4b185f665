package prefetch

import "testing"

func TestAListHasEachLineOnceAndStaysWithinItsMemory(t *testing.T) {
	memory := make([]byte, 1<<20) // which starts a line
	for _, c := range []struct{ from, to, lines int }{{0, 0, 1}, {0, 64, 1}, {63, 65, 2}, {1, 200, 4}, {0, 1 << 20, runBytes / lineBytes}} {
		var l List
		AddSlice(&l, memory[c.from:c.to])
		AddSlice(&l, memory[c.from:c.to])
		AddSlice(&l, memory[:0:0])
		if len(l) != c.lines || l[0] != &memory[c.from] {
			t.Errorf("bytes %d to %d took %d lines", c.from, c.to, len(l))
		}
	}
	var l List
	for at := 0; at < len(memory); at += lineBytes {
		memory[at] = 1
		Add(&l, &memory[at])
	}
	if sum := l.Fetch(); sum != mostLines {
		t.Errorf("a full list read %d lines", sum)
	}
}
