package body

import "github.com/hearthnet/bodyline/internal/core/ledger"

// subscription carries one Follow across lines.
type subscription struct {
	gateway *gateway
	id      uint64
	request Follow
	deliver func(ledger.Chunk)
	failed  func(*Error)
	// located is set by Locate.
	located func(next uint64)

	// held bytes are with the follower, and freed ones have not been credited to the leader yet.
	held, freed int
	// open is set while the leader knows of the subscription.
	open, closed, stirred bool
}

// Follow implements Gateway.
func (m *Member) Follow(request Follow, deliver func(ledger.Chunk), failed func(*Error)) Subscription {
	g := &m.gateway
	g.lastID++
	s := &subscription{gateway: g, id: g.lastID, request: request, deliver: deliver, failed: failed}
	g.subscriptions[s.id] = s
	s.stir()
	if m.stopped {
		m.env.Post(func() { g.end(s.id, &Error{Code: Unavailable, Reason: "the host stopped"}) })
	}
	return s
}

// Locate gives the sequence number of a stream's next value to be saved. A watcher that starts
// from it can tell what it misses, whichever members it then follows the stream through.
func (m *Member) Locate(stream Follow, done func(next uint64, err *Error)) {
	stream.Next = 0
	s := m.Follow(stream, nil, func(err *Error) { done(0, err) }).(*subscription)
	s.located = func(next uint64) {
		s.Close()
		done(next, nil)
	}
}

func (s *subscription) window() int { return s.gateway.member.config.Tuning.WindowBytes }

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
func (s *subscription) tell(line *line) {
	switch {
	case s.closed && s.open:
		line.put(upUnfollow, s.id, nil)
	case s.closed:
	case !s.open:
		line.putJSON(upFollow, s.id, followRequest{Follow: s.request, Credit: s.window() - s.held})
	default:
		line.putUints(upCredit, s.id, uint64(s.freed))
	}
	s.open, s.freed, s.stirred = !s.closed, 0, false
}

func (g *gateway) deliver(id uint64, chunk ledger.Chunk) {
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

func (g *gateway) end(id uint64, reason *Error) {
	if s := g.subscriptions[id]; s != nil {
		s.closed, s.open = true, false
		delete(g.subscriptions, id)
		s.failed(reason)
	}
}
