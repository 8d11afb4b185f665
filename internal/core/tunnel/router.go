// Package tunnel gives a member a session with each member that one of its neighbours can reach.
//
// Two members without a direct session use a tunnel through a third. It ends when either leg does, so
// it keeps the guarantees of a session: between Up and Down each lane is in order, and has no gaps.
// One through a blind holder is sealed by its two ends.
// A tunnel vouches for nothing but the sender's membership. Its two ends judge each other's disks as ever.
package tunnel

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Owner hears of sessions, whichever way they go.
type Owner interface {
	Up(peer ident.Key, opening peers.Opening)
	Down(peer ident.Key)
	// Uses reports whether anything rests on the session yet.
	Uses(peer ident.Key) bool
	Receive(from ident.Key, message []byte)
}

// Router is a member's Env, with sessions added.
type Router struct {
	local.Env
	member *local.Facts
	owner  Owner
	// paths has the oldest direct sessions first, and those are the first choice for a tunnel.
	paths    []*path
	circuits []circuit
	// There is nothing to review until due, unless the view is a new one.
	due   time.Duration
	view  *view.View
	reach msg.Reach
}

// path is the way to one peer.
type path struct {
	key    ident.Key
	direct bool
	// opening is that of the direct session.
	opening peers.Opening
	// reaches is whom the peer has direct sessions with, and told what it was last told of this member's.
	reaches, told []view.MemberID
	tunnel        *tunnel
	// failures counts the tunnels in a row that were refused or ended young.
	failures int
	retryAt  time.Duration
}

// New returns a Router over an Env that has no sessions yet.
func New(m *local.Facts, env local.Env, owner Owner) *Router {
	return &Router{Env: env, member: m, owner: owner}
}

func (r *Router) find(key ident.Key) *path {
	for _, p := range r.paths {
		if p.key == key {
			return p
		}
	}
	return nil
}

// pathTo returns the path to a member, or nil if the view has no such member.
func (r *Router) pathTo(id view.MemberID) *path {
	member := r.member.View().Member(id)
	if member == nil || member.Key == r.member.Key {
		return nil
	}
	p := r.find(member.Key)
	if p == nil {
		p = &path{key: member.Key}
		r.paths = append(r.paths, p)
	}
	return p
}

// idOf returns 0 for a peer that is not a member.
func (r *Router) idOf(p *path) view.MemberID {
	if member := r.member.View().MemberByKey(p.key); member != nil {
		return member.ID
	}
	return 0
}

// blind reports whether a member may be the middle only of a sealed tunnel.
func (r *Router) blind(key ident.Key) bool {
	member := r.member.View().MemberByKey(key)
	return member != nil && member.Blind
}

// Via returns the member that passes on messages to a peer, if one does.
func (r *Router) Via(peer ident.Key) (via ident.Key, tunnelled bool) {
	if p := r.find(peer); p != nil && p.tunnelled() {
		return p.tunnel.via.key, true
	}
	return peer, false
}

func (p *path) tunnelled() bool { return !p.direct && p.tunnel != nil && p.tunnel.up }

// Send passes a message to a peer by whichever way is open.
func (r *Router) Send(to ident.Key, message []byte, lane wire.Lane) {
	if p := r.find(to); p != nil && p.tunnelled() {
		if lane == wire.Control { // a handover marks the end of each lane, and this one keeps no place
			lane = wire.Ordinary
		}
		r.pass(p.tunnel, opData, lane, message)
	} else {
		r.Env.Send(to, message, lane)
	}
}

// Unsent is that of the first leg.
func (r *Router) Unsent(to ident.Key, lane wire.Lane) int {
	first, _ := r.Via(to)
	return r.Env.Unsent(first, lane)
}

// PeerUp says that a direct session is open.
func (r *Router) PeerUp(key ident.Key, nonce uint64) {
	p := r.find(key)
	if p != nil && p.direct {
		r.owner.Up(key, peers.Opening{})
		return
	}
	if p == nil {
		p = &path{key: key}
	}
	r.paths = append(slices.DeleteFunc(r.paths, func(other *path) bool { return other == p }), p)
	p.direct, p.opening, r.due = true, peers.Opening{Ours: nonce, Theirs: nonce}, 0
	t := p.tunnel
	if t != nil && t.up && r.owner.Uses(key) {
		r.beginHandover(p)
		return
	}
	if t != nil { // a handover would only make the first greetings wait for the go-between
		r.post(p, envelope{op: opAfresh, tunnel: t.id})
	}
	if r.closeTunnel(p); t == nil || !t.up {
		r.owner.Up(key, p.opening)
	}
}

// PeerDown says that a direct session is over.
func (r *Router) PeerDown(key ident.Key) {
	p := r.find(key)
	if p == nil || !p.direct {
		return
	}
	p.direct, p.reaches, p.told, r.due = false, nil, nil, 0
	r.owner.Down(key)
	r.breakCircuits(p)
	for _, other := range r.paths {
		if other.tunnel != nil && other.tunnel.via == p {
			r.endTunnel(other)
		}
	}
	if t := p.tunnel; t != nil && t.up { // its handover has failed
		t.up = false
		r.closeTunnel(p)
	} else if t != nil { // the peer noticed first
		r.raise(p)
	}
}

// Receive takes a message from a direct session.
func (r *Router) Receive(from ident.Key, message []byte) {
	switch p := r.find(from); {
	case p == nil || !p.direct || r.member.Stopped:
	case len(message) > 0 && message[0] == msg.KindTunnel:
		r.open(p, message[1:])
	case p.tunnel != nil && p.tunnel.up:
		p.tunnel.held = append(p.tunnel.held, message)
	default:
		r.owner.Receive(from, message)
	}
}

// Poll tells the neighbours whom this member reaches, and seeks a way to the members that it does not.
func (r *Router) Poll() {
	if view := r.member.View(); view != r.view || r.member.Now >= r.due {
		r.view, r.due = view, timing.Never
		r.dropStrangers()
		r.advertise()
		for _, member := range view.Members {
			// The newer of two members asks, since it is sure to know of the other.
			if p := r.pathTo(member.ID); p != nil && member.ID < r.member.Self.Member && r.member.Active() {
				r.seek(p, member.ID)
			}
		}
		for _, p := range r.paths { // the far end must answer an opening, and a handover
			if t := p.tunnel; t != nil && t.up == p.direct && r.reached(t.waitingSince+timing.TunnelPatience) {
				r.closeTunnel(p)
			}
		}
		r.survey()
	}
	r.member.WakeAt(r.due)
}

// Reach is whom this member had sessions with at the last Poll.
func (r *Router) Reach() msg.Reach { return r.reach }

func (r *Router) survey() {
	if r.reach = (msg.Reach{}); !slices.ContainsFunc(r.paths, (*path).tunnelled) {
		return
	}
	for _, member := range r.view.Members {
		if p := r.find(member.Key); p != nil && p.direct {
			r.reach.Direct = r.reach.Direct.With(uint64(member.ID))
		} else if p != nil && p.tunnelled() {
			r.reach.Tunnelled = r.reach.Tunnelled.With(uint64(member.ID))
		}
	}
}

// reached reports whether a moment has come, and otherwise has a review then.
func (r *Router) reached(at time.Duration) bool {
	if r.member.Now < at {
		r.due = min(r.due, at)
	}
	return r.member.Now >= at
}

func (r *Router) dropStrangers() {
	for _, p := range r.paths {
		if p.tunnel != nil && (r.idOf(p) == 0 || r.idOf(p.tunnel.via) == 0 || r.exposed(p.tunnel)) {
			r.closeTunnel(p)
		}
		if r.idOf(p) == 0 {
			r.breakCircuits(p)
		}
	}
	r.breakCircuitsIf(r.laysOpen)
	r.paths = slices.DeleteFunc(r.paths, func(p *path) bool { return !p.direct && r.idOf(p) == 0 })
}

func (r *Router) advertise() {
	var all []view.MemberID
	for _, p := range r.paths {
		if id := r.idOf(p); p.direct && id != 0 {
			all = append(all, id)
		}
	}
	for _, p := range r.paths {
		id := r.idOf(p)
		// Only the members older than the peer are any that it would ask for.
		older := slices.DeleteFunc(slices.Clone(all), func(other view.MemberID) bool { return other >= id })
		if p.direct && !slices.Equal(older, p.told) {
			var list []byte
			for _, other := range older {
				list = wire.AppendUints(list, uint64(other))
			}
			p.told = older
			r.post(p, envelope{op: opReaches, payload: list})
		}
	}
}

// Unwrap returns the host's own Env.
func (r *Router) Unwrap() local.Env { return r.Env }
