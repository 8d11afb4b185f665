package shape

import (
	"math/big"
	"slices"
)

// IfStuck is what a join does with the values of other sources while those of one are stuck in front of it.
type IfStuck string

// The choices. A join without one lets others pass, unless it is a Funnel.
const (
	Wait IfStuck = "wait"
	Pass IfStuck = "pass"
)

// Dilemma is a join that must either hold up its other sources while one is stuck, or let that one's paths change places.
// See journal/join-choice.md.
type Dilemma struct {
	// Two paths of Source meet at Meeting, and only one of them passes Join. A Meeting past the last component is the Body's broker.
	Join, Source, Meeting int
}

// Undecided lists the joins that are in a Dilemma, and have no IfStuck.
func Undecided(components []Component) (joins []int) {
	funnels, w := Funnels(components), traceWays(components)
	for c, bypass := range Bypasses(components) {
		if bypass.Strict && funnels[c] != PlainFunnel && !w.hasCommonSource(c) && components[c].IfStuck == "" {
			joins = append(joins, c)
		}
	}
	return joins
}

// hasCommonSource reports whether one source reaches a join by all its inputs, which then wait for each other as at any meeting.
func (w *ways) hasCommonSource(c int) bool {
	common := big.NewInt(-1)
	for from := range w.into(c) {
		common.And(common, &w.sources[from])
	}
	return common.Sign() > 0 && w.components[c].Inbox == ""
}

// Dilemmas explains some of the joins that Undecided has listed.
func Dilemmas(components []Component, joins []int) (found []Dilemma) {
	w := traceWays(withBroker(components))
	for _, join := range joins {
		found = append(found, w.dilemmaOf(join))
	}
	return found
}

// dilemmaOf finds the first meeting of a path that comes out of a bypassed join with one that has gone round it.
func (w *ways) dilemmaOf(join int) Dilemma {
	// passed marks the components that have the join's values, and source has one of its sources for those that have such values at all.
	const none = -1
	passed, source := make([]bool, len(w.components)), slices.Repeat([]int{none}, len(w.components))
	for c := range w.components {
		if overlap(&w.own[c], &w.sources[join]) {
			source[c] = c
		}
		reached, round := false, none
		for from := range w.into(c) {
			if reached = reached || passed[from]; !passed[from] && round == none {
				round = source[from]
			}
		}
		if reached && round != none {
			return Dilemma{join, round, c}
		}
		if passed[c] = c == join || reached && w.components[c].Edge != Effect; source[c] == none && w.components[c].Edge != Effect {
			source[c] = round
		}
	}
	panic("a join is bypassed, but no path goes round it")
}
