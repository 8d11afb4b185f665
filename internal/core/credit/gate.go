package credit

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/invariant"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// lightWeight is the most that a sender with nothing else under way may send without taking its turn.
const lightWeight = 2 << 10

// An item that keeps to its grant waits for under one horizon, and none for over staleHorizons.
const staleHorizons = 3

// Gate lets the items of many senders through one Window: each sender's in order, and the senders
// in turn. Its zero value is ready.
type Gate[T any] struct {
	window Window
	// flying is the weight that has passed in turn and is unanswered, and light that which went ahead.
	flying, light int
	senders       map[uint64]*sender[T]
	// turns holds the senders with items waiting, the one that has waited longest first.
	turns []*sender[T]
	// moved counts the time in which answers have been coming, up to the last at answeredAt.
	moved, answeredAt time.Duration
	// crowdedUntil is a while after the last late answer.
	crowdedUntil time.Duration
}

type sender[T any] struct {
	id      uint64
	held    int
	waiting []*Ticket[T]
	// since is when it joined the turns.
	since time.Duration
}

// Ticket is one item's way through a Gate. It must not move from Enter until it is given back.
type Ticket[T any] struct {
	Item   T
	Sender uint64
	Weight int
	// Owed is set for an item that would only come again if it were refused for its age.
	Owed bool

	enteredAt, passedAt, moved time.Duration
	// ahead is what was unanswered when it passed.
	ahead int
	light bool
}

// Light reports whether a weight is no more than a trickle's.
func Light(weight int) bool { return weight <= lightWeight }

// Fits reports whether nothing waits, and this weight would not overfill the window. On a crowded path any room will do,
// since the parts of a wave cost more than the whole, and a Cadence has the Body pay for it.
func (g *Gate[T]) Fits(weight int) bool {
	if g.window.Crowded {
		weight = 1
	}
	return len(g.turns) == 0 && g.flying+weight <= g.window.Size()
}

// Divide gives part its share of whole, an item that has passed. The last part leaves nothing of it.
func (g *Gate[T]) Divide(whole, part *Ticket[T]) {
	part.enteredAt, part.passedAt, part.ahead, part.light = whole.enteredAt, whole.passedAt, whole.ahead, whole.light
	g.join(part)
	g.leave(&Ticket[T]{Sender: whole.Sender, Weight: part.Weight})
}

func (g *Gate[T]) join(t *Ticket[T]) *sender[T] {
	s := g.senders[t.Sender]
	if s == nil {
		if g.senders == nil {
			g.senders = map[uint64]*sender[T]{}
		}
		s = &sender[T]{id: t.Sender}
		g.senders[s.id] = s
	}
	s.held += t.Weight
	return s
}

// Enter reports whether an item passes at once. Otherwise it waits for Next or Expire.
func (g *Gate[T]) Enter(t *Ticket[T], now time.Duration) bool {
	s := g.join(t)
	t.enteredAt, t.moved = now, g.moved
	t.light = len(s.waiting) == 0 && Light(s.held) && g.light < g.window.Size()/2
	if t.light || len(g.turns) == 0 && g.flying < g.window.Size() {
		g.pass(t, now)
		return true
	}
	if s.waiting = append(s.waiting, t); len(s.waiting) == 1 {
		s.since, g.turns = now, append(g.turns, s)
	}
	return false
}

func (g *Gate[T]) pass(t *Ticket[T], now time.Duration) {
	*g.account(t) += t.Weight
	t.passedAt, t.ahead = now, g.flying+g.light
}

func (g *Gate[T]) account(t *Ticket[T]) *int {
	if t.light {
		return &g.light
	}
	return &g.flying
}

// Idle reports whether nothing is unanswered but light items.
func (g *Gate[T]) Idle() bool { return g.flying == 0 && len(g.turns) == 0 }

// Ready reports whether an item waits that can pass now.
func (g *Gate[T]) Ready() bool { return len(g.turns) > 0 && g.flying < g.window.Size() }

// Next lets that item pass.
func (g *Gate[T]) Next(now time.Duration) T {
	s := g.takeTurn()
	t := s.waiting[0]
	if s.waiting[0], s.waiting = nil, s.waiting[1:]; len(s.waiting) > 0 {
		s.since, g.turns = now, append(g.turns, s)
	}
	g.pass(t, now)
	return t.Item
}

func (g *Gate[T]) takeTurn() *sender[T] {
	s := g.turns[0]
	g.turns[0], g.turns = nil, g.turns[1:]
	return s
}

// Release gives back the ticket of an item that has passed, and whose answer says nothing of the pace.
func (g *Gate[T]) Release(t *Ticket[T]) {
	*g.account(t) -= t.Weight
	g.leave(t)
	invariant.Check(len(g.senders) > 0 || g.flying == 0 && g.light == 0, "no credit is taken while nothing is unanswered")
}

// Answered is Release for an item that went all the way. It returns the sender's credit from now on.
func (g *Gate[T]) Answered(t *Ticket[T], now time.Duration, most int) Grant {
	g.Release(t)
	g.moved, g.answeredAt = g.moved+min(now-g.answeredAt, g.window.horizon()), now
	g.window.Answered(now-t.passedAt, t.ahead, most)
	if !g.window.Timely(now - t.enteredAt) {
		g.crowdedUntil = now + memoryQueues*timing.QueueTime
	}
	grant := g.window.Grant(now - t.enteredAt)
	if now < g.crowdedUntil { // one sender's lucky answers must not earn it a queue that takes seconds at its fair pace
		grant.Most = LeastGrant + 2*g.window.Size()/(1+len(g.senders)/2)
	} else { // far away, doubling takes too long to catch up after a pause
		grant.Plus += min(g.window.head(), g.window.Size()) / (2 + len(g.senders))
	}
	return grant
}

func (g *Gate[T]) leave(t *Ticket[T]) {
	s := g.senders[t.Sender]
	if s.held -= t.Weight; s.held == 0 {
		delete(g.senders, s.id)
	}
}

// Deadline is when the first sender's items should be refused. That is at once if they have grown old
// while answers came, since it then had more credit than there is now. A silence may be a loss, and is waited out.
func (g *Gate[T]) Deadline() time.Duration {
	switch {
	case len(g.turns) == 0:
		return timing.Never
	case !g.turns[0].waiting[0].Owed && g.moved-g.turns[0].waiting[0].moved > staleHorizons*g.window.horizon():
		return 0
	}
	return g.turns[0].since + timing.CreditPatience
}

// Expire takes out the waiting items of that first sender.
func (g *Gate[T]) Expire() (items []T) {
	s := g.takeTurn()
	for _, t := range s.waiting {
		g.leave(t)
		items = append(items, t.Item)
	}
	s.waiting = nil
	return items
}

// SetPath says what is known of the way ahead.
func (g *Gate[T]) SetPath(path Path) { g.window.Path = path }

// Reset forgets everything, for a new path, and returns the items that were waiting.
func (g *Gate[T]) Reset() (items []T) {
	for len(g.turns) > 0 {
		items = append(items, g.Expire()...)
	}
	*g = Gate[T]{}
	return items
}
