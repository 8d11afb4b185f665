package sim

import (
	"errors"
	"time"
)

var errReadFailed = errors.New("a read failed, but the files are sound")

var readStories = []story{{"failed-reads", 0, 3, (*world).failedReads}}

// failedReads fails single reads on every host, while restarts and replans make them read state,
// backlogs, the log and checkpoints. Whoever takes a failed read for an absent key gives a wrong value.
func (w *world) failedReads() {
	for range 6 {
		var heals []heal
		for _, m := range w.members() {
			heals = append(heals, w.failOneRead(m))
		}
		w.flurry()
		w.kill(w.victim())()
		w.wait(time.Second)
		for _, heal := range heals {
			heal()
		}
		w.recover()
	}
}

func (w *world) failOneRead(m *machine) heal {
	m.drive.failingRead = 1 + w.random.IntN(pick(&w.timeline, 4, 20, 100))
	return w.bring("failed read", m.unreliable(func() { m.drive.failingRead = 0 }), m)
}
