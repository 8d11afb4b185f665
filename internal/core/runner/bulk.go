package runner

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// A step with something large in it is slow to save, and a Runner's steps are saved in order. So
// the components that made it, and those after them here, get a step of their own, which is shipped
// on the side. They stand still until it is in the log, and nothing that the others do depends on it.

// shipper follows the steps that go to Link.Ship.
type shipper struct {
	// bulky holds the units that have made something large in this round.
	bulky []*unit
	// shipments are on their way to the log, and landed ones wait there to be saved.
	shipments, landed []shipment
	shippedBytes      int
	// Shipments are numbered from 1. shipping is set while one is being made.
	madeShipments, savedShipments uint32
	shipping                      bool
	// deferred holds the units that wait before they make more: for shippedBytes to fall, or for a later unit's turn.
	deferred []*unit
}

type shipment struct {
	stopped map[*unit]bool
	bytes   int
}

// admitBulk follows a call that has made something large. If that may not be shipped yet, it stops
// the unit and returns false, and the call must be made again later.
func (r *Runner) admitBulk(u *unit) bool {
	if !r.mayShip(u) {
		u.stop()
		r.deferred = append(r.deferred, u)
		return false
	}
	r.bulky = append(r.bulky, u)
	return true
}

func (u *unit) stop() {
	u.disturb()
	u.stops++
	u.runner.lull(u)
}

func (u *unit) goOn() {
	u.stops--
	u.runner.wake(u)
}

// setBulkAside takes the bulky components' work out of the draft, and returns it as a step's record.
func (r *Runner) setBulkAside() []byte {
	for _, u := range r.bulky {
		if u.chain != nil && u.chain.ranIn == r.rounds { // what it took that way cannot be written
			r.bulky = append(r.bulky, u.chain.units[0])
		}
	}
	stopped := r.downstream(r.bulky)
	aside := extract(&r.touched, func(u *unit) bool { return stopped[u] })
	r.madeShipments, r.shipping = r.madeShipments+1, true
	rest := r.step
	r.step = record.Step{Version: r.firstVersion + uint64(r.madeShipments-1), Shipped: true, Notes: r.Tracer.Take(func(c int) bool { return stopped[r.units[c]] })}
	emits := func(stream int) bool { return stopped[r.units[r.graph.Streams[stream].Owner]] }
	r.step.Takes = extract(&rest.Takes, func(t record.Take) bool { return stopped[r.units[r.graph.Edges[t.Edge].Reader]] })
	r.step.Passes = extract(&rest.Passes, func(p record.Pass) bool { return emits(p.Stream) })
	r.step.Emissions = extract(&rest.Emissions, func(e record.Emission) bool { return emits(e.Stream) })
	record := r.compose(aside).Append(nil)
	r.step, r.shipping = rest, false
	r.bulky, r.shipments, r.shippedBytes = r.bulky[:0], append(r.shipments, shipment{stopped, len(record)}), r.shippedBytes+len(record)
	for u := range stopped {
		u.stop()
	}
	return record
}

// extract removes some items from a list, and returns them.
func extract[T any](list *[]T, wanted func(T) bool) (taken []T) {
	*list = slices.DeleteFunc(*list, func(item T) bool {
		take := wanted(item)
		if take {
			taken = append(taken, item)
		}
		return take
	})
	return taken
}

// downstream returns some units, and all that they feed without leaving this Runner.
func (r *Runner) downstream(from []*unit) map[*unit]bool {
	found := map[*unit]bool{}
	for from = slices.Clone(from); len(from) > 0; from = from[1:] {
		if u := from[0]; u != nil && u.instance.Err == nil && !found[u] {
			found[u] = true
			for _, w := range u.outlets {
				for _, edge := range r.graph.Streams[w.stream].Readers {
					from = append(from, r.units[r.graph.Edges[edge].Reader])
				}
			}
		}
	}
	return found
}

// Landed says that the oldest step that went to Link.Ship is in the leader's log, so later ones follow it.
func (r *Runner) Landed() {
	if len(r.shipments) == 0 {
		return
	}
	s := r.shipments[0]
	r.shipments, r.landed, r.shippedBytes = r.shipments[1:], append(r.landed, s), r.shippedBytes-s.bytes
	for u := range s.stopped {
		u.owedTurn = len(u.waiting) > 0 || u.dueTimer() != nil || u.errand != nil
		u.goOn()
	}
	r.resumeDeferred()
}

// Shipped says that the oldest step that has landed is saved, by the given log index.
func (r *Runner) Shipped(index uint64) {
	if len(r.landed) == 0 {
		return
	}
	r.savedShipments++
	r.landed[0], r.landed = shipment{}, r.landed[1:]
	r.readFloor = max(r.readFloor, index) // its keys may leave the cache from now on
}

// resumeDeferred lets one unit try again, if it may ship. The next follows after a round.
func (r *Runner) resumeDeferred() {
	for {
		i := slices.IndexFunc(r.deferred, r.mayShip)
		if i < 0 {
			return
		}
		u := r.deferred[i]
		r.deferred = slices.Delete(r.deferred, i, i+1)
		if u.goOn(); u.mayRun() {
			u.owedTurn = true
			return
		}
	}
}

// mayShip reports whether there is room for a unit's bulk, and no unit after it has yet to get its turn.
// One that follows several would otherwise stand still for as long as their shipments overlap.
func (r *Runner) mayShip(u *unit) bool {
	if r.shippedBytes >= 2*r.UnsavedBytes {
		return false
	}
	for later := range r.downstream([]*unit{u}) {
		if later != u && later.owedTurn && r.turnIsComing(later) {
			return false
		}
		// Its turn is not over until it has shipped. Round a loop, only the earlier of two waits for the other.
		if later.index > u.index && slices.Contains(r.deferred, later) {
			return false
		}
	}
	return true
}

// turnIsComing reports whether a unit waits only for a round or a landing, which no deferred unit can hold up.
func (r *Runner) turnIsComing(u *unit) bool {
	return r.nextReady(u.index) == u.index || slices.ContainsFunc(r.shipments, func(s shipment) bool { return s.stopped[u] })
}
