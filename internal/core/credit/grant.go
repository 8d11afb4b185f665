package credit

import (
	"cmp"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

const (
	// FirstGrant is a new sender's credit. Its first answer shows what more it can have.
	FirstGrant = 2 << 10
	// LeastGrant keeps a batch worth its record, however many senders there are.
	LeastGrant = 1 << 10

	whole = 1 << 10
)

// Grant is the weight that a sender may have unanswered, in terms of what it had when the answered batch left.
// One thus serves all the senders of a wave, however far they are from their host.
type Grant struct {
	// That weight counts Times/whole times, Plus comes on top, and Most bounds the sum.
	Times, Plus, Most int
	// Quickest is the host's quickest answer under its present leader, in milliseconds.
	Quickest int
	// Crowded is that of the host's Path. It does not travel with a Grant: the sender knows it from the host's greeting.
	Crowded bool
}

// Exactly grants this weight, whatever was answered.
func Exactly(weight int) Grant { return Grant{Plus: weight, Most: weight} }

// Grant is for an answer that took so long. It is enough for a sender's next values to be at hand. Saving may be far quicker
// than the work that follows, so only a very quick answer more than doubles it. An equal part comes on top, or one that had
// little in a queue that all share would never get more.
func (w *Window) Grant(took time.Duration) Grant {
	return Grant{
		Times: min(w.stretch(took), max(2*whole, within(timing.QueueTime/8, took, whole))),
		Plus:  LeastGrant, Most: max(2*w.Size(), ample), Quickest: int(w.base.Milliseconds()),
	}
}

// stretch is by how much, in wholes, a sender's queue may grow.
func (w *Window) stretch(took time.Duration) int { return within(w.horizon()*3/2, took, whole) }

// Granted is a sender's side of its credit. Its zero value is ready.
type Granted struct {
	size int
	// own times the whole way, since the host sees nothing of a queue in front of it.
	own Window
	// leg is the quickest way to the host and back.
	leg time.Duration
}

// Size returns the weight that may be unanswered.
func (s *Granted) Size() int { return cmp.Or(s.size, FirstGrant) }

// Take applies the Grant of an answer that took so long, to a batch that left with ahead unanswered. A timely one
// hardly lowers the credit, which would otherwise follow each lull of a sender whose values come in bursts.
func (s *Granted) Take(g Grant, ahead int, took time.Duration) {
	if s.own.Crowded, g.Crowded = g.Crowded, false; g == (Grant{}) {
		return
	}
	if g.Times > 0 { // a refusal may come far sooner than any receipt
		// The way grows longer when the lead moves away, which must not pass for a queue.
		beyond := time.Duration(g.Quickest) * time.Millisecond
		leg := max(took-beyond, 1)
		s.leg = min(cmp.Or(s.leg, leg), leg)
		s.own.base = s.leg + beyond
	}
	times := min(g.Times, s.own.stretch(took))
	size := int64(ahead) * int64(times) / whole
	switch {
	case times >= whole*3/2:
		size = max(size+int64(g.Plus), int64(s.size-s.size/16))
	case g.Times > 0: // a queue has begun, perhaps on the sender's own link
		size += int64(min(g.Plus, LeastGrant))
	default:
		size += int64(g.Plus)
	}
	s.size = int(min(size, int64(g.Most)))
}

// Move forgets how near the last host was.
func (s *Granted) Move() { s.own, s.leg = Window{}, 0 }
