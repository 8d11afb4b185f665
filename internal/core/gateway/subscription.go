package gateway

import (
	"github.com/hearthnet/bodyline/internal/core/leaderstream"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/unpack"
)

// subscription carries one Follow across leader streams.
type subscription struct {
	gateway *Gateway
	id      uint64
	request service.Follow
	queue   *unpack.Queue
	failed  func(*service.Error)
	// located is set by Locate.
	located func(next uint64)

	// held bytes are with the follower, and freed ones have not been credited to the leader yet.
	held, freed, window int
	// starvedAt is the last value whose blob the leader was told that nobody has.
	starvedAt uint64
	// open is set while the leader knows of the subscription.
	open, closed, stirred bool
}

// Follow delivers a stream's saved values in order until it is closed or fails.
func (g *Gateway) Follow(request service.Follow, deliver func(record.Chunk), failed func(*service.Error)) service.Subscription {
	g.lastID++
	s := &subscription{gateway: g, id: g.lastID, request: request, failed: failed}
	s.queue = g.member.Unpack.NewQueue(unpack.Reader{Deliver: deliver, Credit: s.credit, Starved: s.starve, Watches: request.Reader == 0, Glances: request.Glance})
	s.window = g.followWindow()
	g.subscriptions[s.id] = s
	s.stir()
	if g.member.Stopped {
		g.member.Env.Post(func() { g.End(s.id, &service.Error{Code: service.Unavailable, Reason: "the host stopped"}) })
	}
	return s
}

// Locate gives the sequence number of a stream's next value to be saved. A watcher that starts
// from it can tell what it misses, whichever members it then follows the stream through.
func (g *Gateway) Locate(stream service.Follow, done func(next uint64, err *service.Error)) {
	stream.Next = 0
	s := g.Follow(stream, nil, func(err *service.Error) { done(0, err) }).(*subscription)
	s.located = func(next uint64) {
		s.Close()
		done(next, nil)
	}
}

func (s *subscription) Done(size int) { s.queue.Done(size) }

// starve has the leader say when a value is no longer kept, which is all that excuses its blob.
func (s *subscription) starve(seq uint64) {
	if s.open && s.starvedAt != seq {
		s.starvedAt = seq
		s.gateway.leaderStream.PutUints(msg.UpStarved, s.id, seq)
	}
}

// Gone passes over a subscription's values up to seq, if nobody has them.
func (g *Gateway) Gone(id, seq uint64) {
	if s := g.subscriptions[id]; s != nil {
		s.starvedAt = 0
		s.queue.Skip(seq)
	}
}

func (s *subscription) credit(size int) {
	s.held, s.freed = s.held-size, s.freed+size
	if s.freed >= s.window/4 && !s.closed {
		s.stir()
	}
}

func (s *subscription) Close() {
	if !s.closed {
		s.closed = true
		s.queue.Close()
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
func (s *subscription) tell(to *leaderstream.Stream) {
	switch {
	case s.closed && s.open:
		to.Put(msg.UpUnfollow, s.id, nil)
	case s.closed:
	case !s.open:
		to.PutJSON(msg.UpFollow, s.id, msg.FollowRequest{Follow: s.request, Credit: s.window - s.held})
	default:
		to.PutUints(msg.UpCredit, s.id, uint64(s.freed))
	}
	s.open, s.freed, s.stirred = !s.closed, 0, false
}

// Deliver passes a chunk to its subscription.
func (g *Gateway) Deliver(id uint64, chunk record.Chunk) {
	if g.deliveredAt != g.member.Now {
		g.deliveredAt = g.member.Now
		g.delivering.Begin()
	}
	s := g.subscriptions[id]
	if s == nil {
		return
	}
	prefetch.Note(&g.delivering, s)
	prefetch.Note(&g.delivering, s.queue)
	s.request.Next = chunk.First + uint64(chunk.Count)
	// An empty chunk only says where a watcher starts.
	if s.located != nil {
		s.located(chunk.First)
	} else if chunk.Count > 0 {
		s.held += len(chunk.Values)
		s.queue.Add(chunk)
	}
}

// End fails a subscription.
func (g *Gateway) End(id uint64, reason *service.Error) {
	if s := g.subscriptions[id]; s != nil {
		s.closed, s.open = true, false
		s.queue.Close()
		delete(g.subscriptions, id)
		s.failed(reason)
	}
}
