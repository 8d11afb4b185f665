package gateway

import (
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/line"
	"github.com/hearthnet/bodyline/internal/core/msg"
)

// subscription carries one Follow across lines.
type subscription struct {
	gateway *Gateway
	id      uint64
	request msg.Follow
	deliver func(ledger.Chunk)
	failed  func(*msg.Error)
	// located is set by Locate.
	located func(next uint64)

	// held bytes are with the follower, and freed ones have not been credited to the leader yet.
	held, freed int
	// open is set while the leader knows of the subscription.
	open, closed, stirred bool
}

// Follow delivers a stream's saved values in order until it is closed or fails.
func (g *Gateway) Follow(request msg.Follow, deliver func(ledger.Chunk), failed func(*msg.Error)) msg.Subscription {
	g.lastID++
	s := &subscription{gateway: g, id: g.lastID, request: request, deliver: deliver, failed: failed}
	g.subscriptions[s.id] = s
	s.stir()
	if g.member.Stopped {
		g.member.Env.Post(func() { g.End(s.id, &msg.Error{Code: msg.Unavailable, Reason: "the host stopped"}) })
	}
	return s
}

// Locate gives the sequence number of a stream's next value to be saved. A watcher that starts
// from it can tell what it misses, whichever members it then follows the stream through.
func (g *Gateway) Locate(stream msg.Follow, done func(next uint64, err *msg.Error)) {
	stream.Next = 0
	s := g.Follow(stream, nil, func(err *msg.Error) { done(0, err) }).(*subscription)
	s.located = func(next uint64) {
		s.Close()
		done(next, nil)
	}
}

func (s *subscription) window() int { return s.gateway.member.Tuning.WindowBytes }

func (s *subscription) Done(size int) {
	s.held, s.freed = s.held-size, s.freed+size
	if s.freed >= s.window()/4 && !s.closed {
		s.stir()
	}
}

func (s *subscription) Close() {
	if !s.closed {
		s.closed = true
		delete(s.gateway.subscriptions, s.id)
		s.stir()
	}
}

func (s *subscription) stir() {
	if !s.stirred {
		s.stirred = true
		s.gateway.stirred = append(s.gateway.stirred, s)
	}
}

// tell brings the leader up to date.
func (s *subscription) tell(to *line.Line) {
	switch {
	case s.closed && s.open:
		to.Put(msg.UpUnfollow, s.id, nil)
	case s.closed:
	case !s.open:
		to.PutJSON(msg.UpFollow, s.id, msg.FollowRequest{Follow: s.request, Credit: s.window() - s.held})
	default:
		to.PutUints(msg.UpCredit, s.id, uint64(s.freed))
	}
	s.open, s.freed, s.stirred = !s.closed, 0, false
}

// Deliver passes a chunk to its subscription.
func (g *Gateway) Deliver(id uint64, chunk ledger.Chunk) {
	s := g.subscriptions[id]
	if s == nil {
		return
	}
	s.request.Next = chunk.First + uint64(chunk.Count)
	// An empty chunk only says where a watcher starts.
	if s.located != nil {
		s.located(chunk.First)
	} else if chunk.Count > 0 {
		s.held += len(chunk.Values)
		s.deliver(chunk)
	}
}

// End fails a subscription.
func (g *Gateway) End(id uint64, reason *msg.Error) {
	if s := g.subscriptions[id]; s != nil {
		s.closed, s.open = true, false
		delete(g.subscriptions, id)
		s.failed(reason)
	}
}
