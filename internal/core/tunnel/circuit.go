package tunnel

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// circuit is a tunnel as the member in its middle sees it. There is at most one for a pair.
type circuit struct {
	id     uint64
	ends   [2]*path
	ids    [2]view.MemberID
	sealed bool
}

// forward passes an envelope on between two members, and reports whether it could.
func (r *Router) forward(from *path, e envelope) bool {
	sender, to := r.idOf(from), r.pathTo(e.peer)
	if sender == 0 || to == nil || !to.direct || to == from {
		return false
	}
	at := slices.IndexFunc(r.circuits, func(c circuit) bool { return c.ends == [2]*path{from, to} || c.ends == [2]*path{to, from} })
	switch {
	case e.op == opOpen && r.blind(r.member.Key):
		return false
	case e.opens() && at < 0:
		r.circuits = append(r.circuits, circuit{e.tunnel, [2]*path{from, to}, [2]view.MemberID{sender, e.peer}, e.op == opCall})
	case e.opens():
		r.circuits[at].id, r.circuits[at].sealed = e.tunnel, e.op == opCall
	case at < 0 || r.circuits[at].id != e.tunnel || r.laysOpen(r.circuits[at]):
		return false
	case e.op == opClose:
		r.circuits = slices.Delete(r.circuits, at, at+1)
	}
	e.inward, e.peer = inward, sender
	r.post(to, e)
	return true
}

// laysOpen reports whether a circuit shows this member what it must not read.
func (r *Router) laysOpen(c circuit) bool { return !c.sealed && r.blind(r.member.Key) }

// breakCircuits ends those with a leg to a peer, so that nothing follows what may have been lost on it.
func (r *Router) breakCircuits(p *path) {
	r.breakCircuitsIf(func(c circuit) bool { return slices.Contains(c.ends[:], p) })
}

func (r *Router) breakCircuitsIf(breaks func(circuit) bool) {
	r.circuits = slices.DeleteFunc(r.circuits, func(c circuit) bool {
		broken := breaks(c)
		for i, end := range c.ends {
			if broken {
				r.post(end, envelope{op: opClose, inward: inward, peer: c.ids[1-i], tunnel: c.id})
			}
		}
		return broken
	})
}
