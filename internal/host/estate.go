package host

import (
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/host/edge"
)

// estate carries a Body's running actions from one MemberRun to the next. It is safe for concurrent use.
type estate struct {
	mu sync.Mutex
	// Either holder has the actions, or they are in bequest.
	holder  *MemberRun
	bequest edge.Bequest
	// ended has the callbacks of actions that no Member has run yet.
	ended []func()
}

// post runs an action's callback on the loop, under the present Member or a later one.
func (e *estate) post(callback func()) {
	e.mu.Lock()
	holder := e.holder
	e.ended = append(e.ended, callback)
	e.mu.Unlock()
	if holder != nil {
		holder.post(e.runEnded)
	}
}

func (e *estate) runEnded() {
	e.mu.Lock()
	ended := e.ended
	e.ended = nil
	e.mu.Unlock()
	for _, callback := range ended {
		callback()
	}
}

// exchange sets who has the actions, and returns the bequest from before.
func (e *estate) exchange(holder *MemberRun, bequest edge.Bequest) edge.Bequest {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.holder, e.bequest, bequest = holder, bequest, e.bequest
	return bequest
}

// passTo is called on the loop, once a MemberRun has its edges.
func (e *estate) passTo(l *MemberRun) {
	l.edges.Inherit(e.exchange(l, edge.Bequest{}))
	l.post(e.runEnded)
}

// takeFrom is called on the loop, and stops the MemberRun's edges.
func (e *estate) takeFrom(l *MemberRun) {
	e.exchange(nil, l.edges.Bequeath(func(d time.Duration, f func()) { time.AfterFunc(d, f) }))
}

// abandon follows the Body's last MemberRun.
func (e *estate) abandon() { e.exchange(nil, edge.Bequest{}).Abandon() }
