package tunnel

import (
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// What an envelope says.
const (
	opReaches = iota + 1 // the members that its sender has direct sessions with
	opOpen
	opData
	opMoved // the last in its lane: the rest goes directly
	opClose
	opAfresh // first on a direct session: its sender has ended the tunnel, and hands nothing over
	opCall   // opOpen for a sealed tunnel, with the start of its handshake
)

// An envelope goes outward from an end to the go-between, and inward from there.
const (
	outward = false
	inward  = true
)

// envelope is a message of msg.KindTunnel.
type envelope struct {
	op     uint64
	inward bool
	// peer is the far end: the receiver on the way out, and the sender on the way in.
	peer    view.MemberID
	tunnel  uint64
	lane    wire.Lane
	payload []byte
}

func (e envelope) opens() bool { return e.op == opOpen || e.op == opCall }

func (r *Router) post(to *path, e envelope) {
	if to.direct && !r.member.Stopped {
		head := wire.AppendBool(wire.AppendUints(make([]byte, 0, 24+len(e.payload)), msg.KindTunnel, e.op), e.inward)
		r.Env.Send(to.key, append(wire.AppendUints(head, uint64(e.peer), e.tunnel, uint64(e.lane)), e.payload...), e.lane)
	}
}

// open acts on an envelope from a neighbour.
func (r *Router) open(from *path, data []byte) {
	in := wire.NewReader(data)
	e := envelope{op: in.Uint(), inward: in.Bool(), peer: view.MemberID(in.Uint()), tunnel: in.Uint(), lane: wire.Lane(in.Uint())}
	switch e.payload = in.Rest(); {
	case in.Err() != nil || e.lane >= wire.Lanes:
	case e.op == opReaches:
		for from.reaches, r.due = nil, 0; in.More() && in.Err() == nil; {
			from.reaches = append(from.reaches, view.MemberID(in.Uint()))
		}
	case e.op == opAfresh:
		if from.tunnel != nil && from.tunnel.id == e.tunnel {
			r.endTunnel(from)
		}
	case e.inward && r.take(from, e), !e.inward && r.forward(from, e):
	case e.op != opClose && r.idOf(from) != 0:
		r.post(from, envelope{op: opClose, inward: !e.inward, peer: e.peer, tunnel: e.tunnel})
	}
}
