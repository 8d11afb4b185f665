package history

import (
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// Outcome is what a sender was told about a value.
type Outcome string

// The outcomes.
const (
	Saved   Outcome = "saved"
	Refused Outcome = "refused"
	Lost    Outcome = "lost"
	Unknown Outcome = "unknown"
)

// fate is the evidence about one value. It is a violation to hold some for and some against.
type fate uint8

const (
	toldSaved   fate = 1 << iota
	toldNever        // refused or lost
	toldUnknown      // until the sender asks again
	arrived          // some reader got it
	passedOver       // some output delivered a later value instead

	told    = toldSaved | toldNever | toldUnknown
	present = toldSaved | arrived
	absent  = toldNever | passedOver
)

// maxUnsettled bounds the unknown values of one sender that can still be held against a late answer.
const maxUnsettled = 1 << 16

// Sender is one client's ordered series of values for one input.
type Sender struct {
	// ID is the Sender field of its values.
	ID int64

	checker        *Checker
	sentIn, toldIn waves
	// notes[i] is for number base+i+1. Earlier ones were told and passed by every lane.
	base   int64
	notes  []note
	trimAt int
	// sieved holds the lanes that only some values take. All take the others, of which there are whole.
	sieved []*lane
	whole  int
	input  int

	barredFrom int64 // if not zero, values from here on were sent on a side without a majority
	afterLoss  int64 // the first value sent after the latest disturbance

	via       string
	lanes     []*lane
	unsettled map[int64]fate
}

// note is when a value was sent, with its fate in the lowest byte.
type note int64

func (n note) sent() time.Duration { return time.Duration(n >> 8) }
func (n note) fate() fate          { return fate(n & 0xff) }

// lane is how far one sender's values have come along one route.
type lane struct {
	sender *Sender
	last   int64
	route  workload.Route
	output *output
}

// Sender starts a series of values for an input. If they only ever go through one host, via
// names it; otherwise it is empty.
func (c *Checker) Sender(input, via string) *Sender {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := &Sender{ID: int64(len(c.senders)), checker: c, input: c.position(input), via: via, afterLoss: 1}
	for _, o := range c.outputs {
		for _, route := range o.oracle.Routes {
			if route.Input() == s.input {
				l := &o.first
				if l.sender != nil {
					l = new(lane)
				}
				*l = lane{sender: s, output: o, route: *route}
				if s.lanes, o.lanes[laneKey{route, s.ID}] = append(s.lanes, l), l; route.Sieved() {
					s.sieved = append(s.sieved, l)
				} else {
					s.whole++
				}
			}
		}
	}
	c.cut.bar(s)
	c.senders = append(c.senders, s)
	return s
}

// Next returns the sender's next value and records that it is being sent now.
func (s *Sender) Next(now time.Duration) workload.Value { return s.Value(s.Sending(now)) }

// Sending records that a value is being sent for each of these times, and returns the first's number.
func (s *Sender) Sending(times ...time.Duration) (first int64) {
	c := s.checker
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sending.begins(&s.sentIn) {
		c.fetchSenders()
	}
	if len(s.notes) >= s.trimAt {
		s.trim()
	}
	first = s.sent() + 1
	for _, at := range times {
		s.notes = append(s.notes, note(at)<<8)
		c.watch.offered(s, s.sent(), at)
	}
	c.summary.Sent += int64(len(times))
	return first
}

// Value returns the sender's value number n.
func (s *Sender) Value(n int64) workload.Value { return s.checker.program.Value(s.input, s.ID, n) }

// Values makes a list what Value returns for each number from first on.
func (s *Sender) Values(values []workload.Value, first int64) {
	for i := range values {
		values[i].N = first + int64(i)
	}
	s.checker.program.Fill(values, s.input, s.ID)
}

// Reach counts the deliveries that value n leads to if it is saved.
func (s *Sender) Reach(n int64) int {
	count := s.whole
	for _, l := range s.sieved {
		if l.route.Passes(n) {
			count++
		}
	}
	return count
}

// Told records the outcome of the values numbered first to last. Unknown may be followed by another.
func (s *Sender) Told(first, last int64, outcome Outcome) {
	c := s.checker
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.telling.begins(&s.toldIn) {
		c.fetchSenders()
	}
	if first < 1 || last > s.sent() {
		c.violate(Phantom, "%s was told %s of values %d to %d, but sent only %d", s, outcome, first, last, s.sent())
		return
	}
	evidence, count := toldNever, &c.summary.Refused
	switch outcome {
	case Saved:
		evidence, count = toldSaved, &c.summary.Saved
		if s.barredFrom != 0 && last >= s.barredFrom {
			c.breakCut(s.via, "value %d of %s was sent and saved on a side without a majority", last, s)
		}
	case Lost:
		count = &c.summary.Lost
	case Unknown:
		evidence, count = toldUnknown, &c.summary.Unknown
	case Refused:
	default:
		panic("history: no such outcome: " + string(outcome))
	}
	for n := first; n <= last; n++ {
		switch before := s.learn(n, evidence, "the sender"); {
		case before&told == 0:
			*count++
		case before&told == toldUnknown && evidence != toldUnknown:
			*count++
			c.summary.Unknown--
		}
	}
}

// WasSaved reports whether the sender has been told so of a value that has yet to pass every output.
func (s *Sender) WasSaved(n int64) bool {
	s.checker.mutex.Lock()
	defer s.checker.mutex.Unlock()
	return n > s.base && n <= s.sent() && s.notes[n-s.base-1].fate()&toldSaved != 0
}

func (s *Sender) String() string {
	return fmt.Sprintf("sender %d (%s)", s.ID, s.checker.program.Components[s.input].Name)
}

func (s *Sender) sent() int64 { return s.base + int64(len(s.notes)) }

// learn adds evidence about value n, which comes from witness, and returns what was known before.
func (s *Sender) learn(n int64, evidence fate, witness string) fate {
	var before fate
	if n > s.base {
		before = s.notes[n-s.base-1].fate()
		s.notes[n-s.base-1] |= note(evidence)
	} else if known, ok := s.unsettled[n]; ok {
		before = known
		s.unsettled[n] |= evidence
	} else {
		return told
	}
	if after := before | evidence; after.contradictory() && !before.contradictory() {
		rule, what := after.contradiction()
		s.checker.violate(rule, "value %d of %s %s, as shown by %s", n, s, what, witness)
	}
	return before
}

func (f fate) contradictory() bool { return f&present != 0 && f&absent != 0 }

func (f fate) contradiction() (Rule, string) {
	switch {
	case f&toldSaved != 0 && f&toldNever != 0:
		return Inconsistent, "was reported both saved and refused or lost"
	case f&toldSaved != 0:
		return Missing, "was saved, but an output went past it"
	case f&toldNever != 0:
		return Phantom, "was refused or lost, but arrived"
	}
	return Inconsistent, "reached one reader, but an output went past it"
}

// trim forgets the values about which nothing more can be learnt.
func (s *Sender) trim() {
	passed := s.sent()
	for _, l := range s.lanes {
		passed = min(passed, l.last)
	}
	done := 0
	for ; s.base < passed && s.notes[done].fate()&told != 0; done++ {
		s.base++
		if f := s.notes[done].fate(); f&told == toldUnknown && len(s.unsettled) < maxUnsettled {
			if s.unsettled == nil {
				s.unsettled = map[int64]fate{}
			}
			s.unsettled[s.base] = f
		}
	}
	s.notes = s.notes[:copy(s.notes, s.notes[done:])]
	s.trimAt = 2*len(s.notes) + 64
}

// owed counts the values that are known to be in the Body and have yet to come along the lane.
func (l *lane) owed() (count, first int64) {
	s := l.sender
	for n := s.sent(); n > l.last; n-- {
		if s.notes[n-s.base-1].fate()&present != 0 && l.route.Passes(n) {
			count, first = count+1, n
		}
	}
	return count, first
}

func (s *Sender) finish() {
	for _, l := range s.lanes {
		if count, first := l.owed(); count > 0 {
			s.checker.violate(Missing, "%s never delivered %d saved values of %s, from %d on", l.output.name, count, s, first)
		}
	}
}

// Outstanding counts the outcomes not yet told and the deliveries still owed.
func (c *Checker) Outstanding() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sum := c.summary
	total := sum.Sent - sum.Saved - sum.Refused - sum.Lost - sum.Unknown
	for _, s := range c.senders {
		for _, l := range s.lanes {
			count, _ := l.owed()
			total += count
		}
	}
	return total
}
