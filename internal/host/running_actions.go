package host

import (
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/host/edge"
)

// runningActions carries a Body's running actions from one MemberRun to the next. It is safe for concurrent use.
type runningActions struct {
	mu sync.Mutex
	// Either holder has the actions, or they are in bequest.
	holder  *MemberRun
	bequest edge.Bequest
	// ended has the callbacks of actions that no Member has run yet.
	ended []func()
}

// post runs an action's callback on the loop, under the present Member or a later one.
func (e *runningActions) post(callback func()) {
	e.mu.Lock()
	holder := e.holder
	e.ended = append(e.ended, callback)
	e.mu.Unlock()
	if holder != nil {
		holder.post(e.runEnded)
	}
}

func (e *runningActions) runEnded() {
	e.mu.Lock()
	ended := e.ended
	e.ended = nil
	e.mu.Unlock()
	for _, callback := range ended {
		callback()
	}
}

// exchange sets who has the actions, and returns the bequest from before.
func (e *runningActions) exchange(holder *MemberRun, bequest edge.Bequest) edge.Bequest {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.holder, e.bequest, bequest = holder, bequest, e.bequest
	return bequest
}

// passTo is called on the loop, once a MemberRun has its edges.
func (e *runningActions) passTo(l *MemberRun) {
	l.edges.Inherit(e.exchange(l, edge.Bequest{}))
	l.post(e.runEnded)
}

// takeFrom is called on the loop, and stops the MemberRun's edges.
func (e *runningActions) takeFrom(l *MemberRun) {
	e.exchange(nil, l.edges.Bequeath(func(d time.Duration, f func()) { time.AfterFunc(d, f) }))
}

// abandon follows the Body's last MemberRun.
func (e *runningActions) abandon() { e.exchange(nil, edge.Bequest{}).Abandon() }
