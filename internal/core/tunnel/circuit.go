package tunnel

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// circuit is a tunnel as the member in its middle sees it. There is at most one for a pair.
type circuit struct {
	id   uint64
	ends [2]*path
	ids  [2]view.MemberID
}

// forward passes an envelope on between two members, and reports whether it could.
func (r *Router) forward(from *path, e envelope) bool {
	sender, to := r.idOf(from), r.pathTo(e.peer)
	if sender == 0 || to == nil || !to.direct || to == from || r.blind(r.member.Key) {
		return false
	}
	at := slices.IndexFunc(r.circuits, func(c circuit) bool { return c.ends == [2]*path{from, to} || c.ends == [2]*path{to, from} })
	switch {
	case e.op == opOpen && at < 0:
		r.circuits = append(r.circuits, circuit{e.tunnel, [2]*path{from, to}, [2]view.MemberID{sender, e.peer}})
	case e.op == opOpen:
		r.circuits[at].id = e.tunnel
	case at < 0 || r.circuits[at].id != e.tunnel:
		return false
	case e.op == opClose:
		r.circuits = slices.Delete(r.circuits, at, at+1)
	}
	e.inward, e.peer = inward, sender
	r.post(to, e)
	return true
}

// breakCircuits ends those with a leg to a peer, so that nothing follows what may have been lost on it.
func (r *Router) breakCircuits(p *path) {
	r.circuits = slices.DeleteFunc(r.circuits, func(c circuit) bool {
		broken := slices.Contains(c.ends[:], p)
		for i, end := range c.ends {
			if broken {
				r.post(end, envelope{op: opClose, inward: inward, peer: c.ids[1-i], tunnel: c.id})
			}
		}
		return broken
	})
}
