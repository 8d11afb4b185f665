package chaos

import (
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// vigil holds the Body to the promised recovery time at every moment when it has a majority.
// Each time that all outputs have flowed, it asks them to again, so it also catches a fault that
// bites late, such as a link that flaps.
type vigil struct {
	checker *history.Checker

	mutex    sync.Mutex
	live     []string
	since    time.Duration
	recovery *history.Recovery // nil while there is no majority
	rounds   int
	worst    time.Duration
}

// expect says that, from the given time, these hosts can reach a majority.
func (v *vigil) expect(since time.Duration, live []string) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.note()
	v.live, v.since, v.recovery = live, since, v.checker.Disturbed(since, live)
}

// excuse says that there may be no majority. Promise 4 needs "a majority of holders", and while they change one "of both the old and the new ones".
func (v *vigil) excuse() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.note()
	v.recovery = nil
	v.checker.Excuse()
}

func (v *vigil) tick() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	now := lab.Now()
	if v.checker.Tick(now); v.note() {
		v.rounds++
		v.since, v.recovery = now, v.checker.Disturbed(now, v.live)
	}
}

// note counts the current round towards the worst, and reports whether it is complete.
func (v *vigil) note() bool {
	if v.recovery == nil {
		return false
	}
	took, done := v.recovery.Took()
	if !done {
		took = lab.Now() - v.since
	}
	v.worst = max(v.worst, took)
	return done
}

// passed returns a function that is true once the outputs have flowed, or need not.
func (v *vigil) passed() func() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	target := v.rounds + 1
	return func() bool {
		v.mutex.Lock()
		defer v.mutex.Unlock()
		return v.recovery == nil || v.rounds >= target
	}
}

// takeWorst returns the longest wait for the outputs since it was last called.
func (v *vigil) takeWorst() time.Duration {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.note()
	worst := v.worst
	v.worst = 0
	return worst
}
