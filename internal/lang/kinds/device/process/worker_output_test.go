package process

import (
	"bufio"
	"math"
	"runtime"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/resident"
)

func lineOf(text string) (l line) {
	l.add([]byte(text), nil)
	return l
}

func TestALineWithoutRoomIsCutAndStillKnownAsAnAnswer(t *testing.T) {
	const id, room = `"id":4711`, 2 * shortBytes
	call, a := &exchange{id: 4711, room: room}, newAnswers()
	a.awaited.Store(call)
	read := func(text string) line {
		l, _ := a.readLine(bufio.NewReader(strings.NewReader(text + "\n")))
		if l.size != len(text) || l.whole() != (l.size <= room) || !strings.HasSuffix(text, string(l.text)) {
			t.Fatalf("of %d bytes, %d were counted and %d kept", len(text), l.size, len(l.text))
		}
		return l
	}
	for _, size := range []int{room, room + 1, 4 * room} {
		pad := strings.Repeat(" ", size-len(id)-1)
		for at := 0; at < len(pad); at += 4095 { // so that some parts end within the id
			if text := "{" + pad[:at] + id + pad[at:]; !call.isAnswer(read(text)) {
				t.Fatalf("an answer of %d bytes with its id at %d was missed", size, at)
			}
		}
		if call.isAnswer(read("{"+pad+`"id":4712`)) || call.isAnswer(read("x"+id+pad)) {
			t.Errorf("another line of %d bytes was taken for the answer", size)
		}
	}
}

func TestOnlyABoundedBodyLetsGoOfAWorkersLastLongAnswer(t *testing.T) {
	for _, c := range []struct {
		room  int64
		size  int
		asked int
	}{{math.MaxInt64, 1 << 20, 1}, {2 << 20, 100, 1}, {2 << 20, 1 << 20, 2}} {
		w, asked := &worker{calls: make(chan *exchange, 1)}, 0
		for range 2 {
			asked += askOnce(w, c.room, c.size)
			runtime.GC()
		}
		if asked != c.asked {
			t.Errorf("with room for %d bytes, an answer of %d was asked for %d times", c.room, c.size, asked)
		}
	}
}

// askOnce returns 1 if the call has reached the process, and else 0.
func askOnce(w *worker, room int64, size int) int {
	call := &exchange{place: resident.Place{Seq: 1}, room: room, done: make(chan struct{})}
	call.answer = &line{text: make([]byte, size), size: size}
	close(call.done)
	if w.ask(call) != call {
		return 0
	}
	<-w.calls
	return 1
}
