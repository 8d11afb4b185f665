package tunnel

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// tunnel is one end of a session through another member.
//
// When a direct session opens, it takes over without a Down. Each end marks the end of each lane in
// the tunnel, and holds what comes directly until it has the other's marks.
type tunnel struct {
	id   uint64
	via  *path
	peer view.MemberID
	// channel is set if the tunnel is sealed.
	channel *seal.Channel
	// The id is a challenge only for the end that drew it.
	opening peers.Opening
	// up is set once the owner has been told. The end that asked waits for the other to speak, and
	// that one waits for the end of any direct session that it still believes in.
	up                     bool
	openedAt, waitingSince time.Duration
	marks                  wire.Lane
	held                   [][]byte
}

// seek asks for a tunnel to a member that is out of direct reach. Each failure tries the next neighbour, and a blind one comes last.
func (r *Router) seek(p *path, id view.MemberID) {
	if p.direct || p.tunnel != nil {
		return
	}
	vias := slices.DeleteFunc(slices.Clone(r.paths), func(via *path) bool { return !slices.Contains(via.reaches, id) || r.idOf(via) == 0 })
	if at := slices.IndexFunc(vias, func(via *path) bool { return r.blind(via.key) }); at >= 0 {
		vias = slices.Concat(vias[:at], vias[at+1:], vias[at:at+1])
	}
	if len(vias) == 0 || !r.reached(p.retryAt) {
		return
	}
	nonce := r.Random() | 1
	t := &tunnel{id: nonce, opening: peers.Opening{Ours: nonce}, via: vias[p.failures%len(vias)], peer: id, openedAt: r.Now(), waitingSince: r.Now()}
	opening, err := envelope{op: opOpen, peer: id, tunnel: nonce}, error(nil)
	if p.tunnel = t; r.blind(t.via.key) {
		opening.op = opCall
		t.channel, opening.payload, err = r.endsOf(t).Call()
	}
	if err != nil { // The peer has yet to give its key.
		r.endTunnel(p)
		return
	}
	r.post(t.via, opening)
}

func (r *Router) endsOf(t *tunnel) seal.Ends {
	v := r.member.View()
	return seal.Ends{Body: v.Body, Session: t.id, Own: r.member.Opener, Peer: v.Member(t.peer).SealKey, Random: r.Random}
}

// exposed reports whether a tunnel would show a blind holder what passes.
func (r *Router) exposed(t *tunnel) bool { return t.channel == nil && r.blind(t.via.key) }

// pass sends the far end the next of a lane.
func (r *Router) pass(t *tunnel, op uint64, lane wire.Lane, payload []byte) {
	if r.exposed(t) {
		return // Its go-between has only just been made blind, and the next Poll closes it.
	}
	if t.channel != nil {
		payload = t.channel.Seal(lane, byte(op), payload)
	}
	r.post(t.via, envelope{op, outward, t.peer, t.id, lane, payload})
}

// accept takes a tunnel that a peer opens, in place of any other, and reports whether it could.
func (r *Router) accept(p, via *path, e envelope) bool {
	t := &tunnel{id: e.tunnel, opening: peers.Opening{Theirs: e.tunnel}, via: via, peer: e.peer, openedAt: r.Now()}
	var err error
	if e.op == opCall {
		t.channel, err = r.endsOf(t).Answer(e.payload)
	}
	if err != nil || r.exposed(t) {
		return false
	}
	r.closeTunnel(p)
	p.tunnel = t
	return true
}

// unseal opens what comes in a sealed tunnel, and reports whether it is the next that the far end has sent.
func (t *tunnel) unseal(e *envelope) bool {
	if t.channel == nil || e.opens() {
		return true
	}
	var err error
	e.payload, err = t.channel.Open(e.lane, byte(e.op), e.payload)
	return err == nil
}

// take handles an envelope for this end, and reports whether it belongs to a tunnel.
func (r *Router) take(via *path, e envelope) bool {
	p := r.pathTo(e.peer)
	if p == nil || p == via || r.idOf(via) == 0 || e.opens() && !r.accept(p, via, e) {
		return false
	}
	t := p.tunnel
	switch {
	case t == nil || t.id != e.tunnel || t.via != via || r.exposed(t):
		return false
	case e.op == opClose:
		r.endTunnel(p)
		return true
	case !t.unseal(&e):
		r.closeTunnel(p)
		return true
	case !t.up && !p.direct:
		r.raise(p)
	}
	if t.up && e.op == opData {
		r.owner.Receive(p.key, e.payload)
	} else if t.up && e.op == opMoved {
		t.marks++
		r.finishHandover(p)
	}
	return true
}

func (r *Router) raise(p *path) {
	p.tunnel.up, r.due = true, 0
	r.owner.Up(p.key, p.tunnel.opening)
}

func (r *Router) beginHandover(p *path) {
	t := p.tunnel
	t.waitingSince = r.Now()
	for lane := range wire.Lanes {
		r.pass(t, opMoved, lane, nil)
	}
	r.finishHandover(p)
}

func (r *Router) finishHandover(p *path) {
	if t := p.tunnel; p.direct && t.marks >= wire.Lanes {
		p.tunnel, p.failures = nil, 0
		r.release(p, t)
	}
}

func (r *Router) release(p *path, t *tunnel) {
	for _, message := range t.held {
		r.owner.Receive(p.key, message)
	}
}

// closeTunnel ends a peer's tunnel, if it has one, at both ends.
func (r *Router) closeTunnel(p *path) {
	if t := p.tunnel; t != nil {
		r.post(t.via, envelope{op: opClose, peer: t.peer, tunnel: t.id})
		r.endTunnel(p)
	}
}

// endTunnel ends this end. A direct session that was to take over starts afresh, since there may be a gap before it.
func (r *Router) endTunnel(p *path) {
	t, now := p.tunnel, r.Now()
	if p.tunnel, p.retryAt, r.due = nil, now, 0; now-t.openedAt < timing.SteadyTime {
		p.retryAt += min(timing.TunnelRetry<<min(p.failures, 16), timing.MaxTunnelRetry)
		p.failures++
	} else {
		p.failures = 0
	}
	if t.up {
		r.owner.Down(p.key)
	}
	if t.up && p.direct {
		r.owner.Up(p.key, p.opening)
		r.release(p, t)
	}
}
