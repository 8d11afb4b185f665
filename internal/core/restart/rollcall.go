package restart

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// rollCall holds what the other members have answered to this boot of a rebooted replica.
type rollCall struct {
	// first has the answers of all who have saved this boot's mark, and terms has the term that each was in when it first said so.
	first answers
	terms map[view.MemberID]uint64
	// newTerm is the term that the second round asks for, or 0 before that round. second has the answers of those who have saved it.
	newTerm uint64
	second  answers
}

func newRollCall() rollCall {
	return rollCall{first: answers{}, terms: map[view.MemberID]uint64{}, second: answers{}}
}

// hear takes a greeting which says that its sender has saved this boot's mark.
func (c *rollCall) hear(from view.MemberID, g *msg.Greeting) {
	if !c.first.has(from) {
		c.terms[from] = g.Term
	}
	c.first.note(from, g.Last)
	if c.newTerm != 0 && g.KeptTerm == c.newTerm {
		c.second.note(from, g.Last)
	}
}

// voteGuard returns the shortest log that is sure to hold all that a replica has helped to save, or may still be
// counted for, if either round shows one.
func (c *rollCall) voteGuard(v *view.View, own uint64) (voteGuard replica.Position, known bool) {
	voteGuard, known = c.first.shortest(func(answered hasAnswered) bool { return complete(v, own, answered) })
	if !c.termIsNew(v, own) {
		return voteGuard, known
	}
	second, found := c.second.shortest(func(answered hasAnswered) bool { return enough(v, own, answered) })
	if found && (!known || second.Before(voteGuard)) {
		return second, true
	}
	return voteGuard, known
}

// termIsNew reports whether the second round's term is above every term that was won before the first round.
// A change of holders can undo that.
func (c *rollCall) termIsNew(v *view.View, own uint64) bool {
	return c.newTerm != 0 && enough(v, own, func(id view.MemberID) bool { return c.first.has(id) && c.terms[id] < c.newTerm })
}

// gainsByNewTerm reports whether a second round can begin, and might let the replica count or lower its vote guard.
func (c *rollCall) gainsByNewTerm(v *view.View, own uint64) bool {
	if c.termIsNew(v, own) {
		return false
	}
	hoped, possible := c.first.shortest(func(answered hasAnswered) bool { return enough(v, own, answered) })
	voteGuard, known := c.voteGuard(v, own)
	return possible && (!known || hoped.Before(voteGuard))
}

// highestTerm is the highest that any member was in when it first answered.
func (c *rollCall) highestTerm() uint64 {
	return slices.Max(append(slices.Collect(maps.Values(c.terms)), 0))
}

// nameTerm begins the second round, with a term above the replica's own and those of all who have answered.
func (c *rollCall) nameTerm(own uint64) {
	c.newTerm = 1 + max(c.highestTerm(), own, c.newTerm)
	clear(c.second)
}

// awaits names the holders without which the replica cannot support a log that ends at longest.
// It leaves out those that are present, since they will answer.
func (c *rollCall) awaits(v *view.View, own uint64, longest replica.Position, present hasAnswered) []string {
	from := func(round answers) hasAnswered {
		return func(id view.MemberID) bool { return round.upTo(longest)(id) || present(id) }
	}
	if c.newTerm == 0 || complete(v, own, from(c.first)) {
		return awaited(v, own, from(c.first))
	}
	return awaited(v, own, from(c.second))
}

// answers has, for each member that has answered in one round, where its log then ended.
type answers map[view.MemberID]replica.Position

// note keeps a member's shortest answer. A log gets shorter only if its disk has been ruled out, and then
// the rebooted disk is not the bad one.
func (a answers) note(id view.MemberID, last replica.Position) {
	if end, known := a[id]; !known || last.Before(end) {
		a[id] = last
	}
}

func (a answers) has(id view.MemberID) bool {
	_, answered := a[id]
	return answered
}

// upTo tells which members have answered from a log that ends no later than last.
func (a answers) upTo(last replica.Position) hasAnswered {
	return func(id view.MemberID) bool {
		end, answered := a[id]
		return answered && !last.Before(end)
	}
}

// shortest returns the earliest position for which the answers from logs that end no later suffice, if there is one.
func (a answers) shortest(suffice func(hasAnswered) bool) (shortest replica.Position, found bool) {
	for _, end := range append(slices.Collect(maps.Values(a)), replica.Position{}) {
		if (!found || end.Before(shortest)) && suffice(a.upTo(end)) {
			shortest, found = end, true
		}
	}
	return shortest, found
}
