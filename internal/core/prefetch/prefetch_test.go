package prefetch

import "testing"

func TestAListHasEachLineOnceAndStaysWithinItsMemory(t *testing.T) {
	memory := make([]byte, 1<<20) // which starts a line
	for _, c := range []struct{ from, to, lines int }{{0, 0, 1}, {0, 63, 1}, {63, 65, 2}, {1, 200, 4}, {0, 1 << 20, runBytes / lineBytes}} {
		var l List
		AddSlice(&l, memory[c.from:c.to])
		AddSlice(&l, memory[c.from:c.to])
		AddSlice(&l, memory[:0:0])
		if len(l) != c.lines || l[0] != Address(&memory[0]) {
			t.Errorf("bytes %d to %d took %d lines", c.from, c.to, len(l))
		}
	}
	var l List
	for at := 0; at < len(memory); at += lineBytes {
		Add(&l, &memory[at])
	}
	if l.Fetch(); len(l) != mostLines {
		t.Errorf("a full list has %d lines", len(l))
	}
}

func TestAHabitFollowsWhatIsUsedAndIsBounded(t *testing.T) {
	var h Habit
	memory := make([][lineBytes]byte, 4*habitLines)
	for _, used := range []int{3, len(memory), 1} {
		for range relearn {
			h.Begin()
			for i := range used {
				Note(&h, &memory[i])
			}
		}
		if len(h.lines) != min(used, habitLines) {
			t.Errorf("%d lines are listed, and %d used", len(h.lines), used)
		}
	}
}
