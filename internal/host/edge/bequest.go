package edge

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// A Member restarts when its store fails or comes back, and the Body then takes its host for lost. An action that is under way
// goes on, and the next Member asks the ledger to hold the successor back. The action is cut short unless that is granted
// before the successor has waited out the lease, so no message that is lost can let the two overlap.

// Bequest is what the Edges of a Member that restarts leave to those of the next. The zero Bequest is empty.
type Bequest struct {
	effects     []*effect
	resumptions []*resumption
}

// resumption is one attempt to carry a tenure over a restart.
type resumption struct {
	// cancel, unless nil, interrupts the action that is under way.
	cancel  func()
	granted atomic.Bool
	// limit starts the time for which the action may go on. It must be called by when a successor can have been chosen.
	limit func()
}

// cutShort may be called from any goroutine.
func (r *resumption) cutShort() {
	if r.cancel != nil && !r.granted.Load() {
		r.cancel()
	}
}

// Bequeath is Stop for a Member that is about to restart: it spares the effects that have claims to account for.
// The function after runs another on any goroutine once a time has passed, whether or not a Member runs then.
func (e *Edges) Bequeath(after func(time.Duration, func())) (left Bequest) {
	e.stopped = true
	for _, d := range e.all() {
		f, isEffect := d.(*effect)
		if !isEffect || f.idle() || f.stage == late {
			d.abort()
			continue
		}
		if f.end(); f.stage != resuming {
			r, patience := &resumption{cancel: f.cancel}, f.lease.recorded-timing.LeaseMargin/2
			r.limit = sync.OnceFunc(func() { after(patience, r.cutShort) })
			f.stage, f.resumption = resuming, r
		}
		if !e.holdsAlone() {
			f.resumption.limit()
		}
		left.effects, left.resumptions = append(left.effects, f), append(left.resumptions, f.resumption)
	}
	return left
}

// holdsAlone reports whether no plan can be made without this member.
func (e *Edges) holdsAlone() bool {
	v := e.Member.View()
	self, needed := v.Member(e.Member.Self().Member), v.Needed()
	return self != nil && len(needed.Outgoing) == 0 && slices.Equal(needed.Voters, []uint64{self.ReplicaID})
}

// Abandon cuts short the actions of a Bequest that no Member will take over. It may be called from any goroutine.
func (b Bequest) Abandon() {
	for _, r := range b.resumptions {
		r.cutShort()
	}
}

// Inherit takes over what the last Member's Edges have left. Call it before the first Changed, and before any callback of Lasting.
func (e *Edges) Inherit(b Bequest) {
	for _, f := range b.effects {
		f.edges, f.acking = e, lane{}
		if e.retired = append(e.retired, f); f.round != nil {
			f.awaitAction()
		}
	}
}

// limitResumption starts the time for a lone holder's action, once this Member has made a plan.
func (f *effect) limitResumption() {
	if slices.Contains(f.edges.Member.View().Plan.Hosts, f.edges.Member.Self()) {
		f.resumption.limit()
	}
}

func (f *effect) resume() {
	lease := max(f.lease.recorded, timing.FirstLease)
	f.tell(record.Ack{Resume: &record.Resume{Host: f.edges.Member.Self(), Lease: lease}}, func() {
		f.resumption.granted.Store(true)
		f.stage, f.lease.recorded = confirming, lease
	})
}
