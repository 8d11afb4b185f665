// Package planner decides where components run. It is a pure function.
//
// A component goes only where its needs are met, by its host or by a screen, and each that is refused has a reason. The caller passes at
// most 64 candidates, with only the offers that are real at present.
package planner

import "github.com/hearthnet/bodyline/internal/core/shape"

// Candidate is a live member.
type Candidate struct {
	Name string
	// Offers holds the capabilities that are real at present.
	Offers []string
	// Withdrawn and Unable give reasons, by capability and by component name.
	Withdrawn, Unable map[string]string
	// Capacity bounds the components placed here. Zero means no bound.
	Capacity int
	// Leader marks the member through which every value passes.
	Leader bool
	// Replica marks a member that has every component's state on its own disk.
	Replica bool
	// A candidate gets only what none of a better Rank can run.
	Rank Rank
	// Leaving marks a member that is about to stop. It gets nothing.
	Leaving bool
}

// Rank orders candidates by how likely they are to stay and to keep up, best first.
type Rank int

// The ranks.
const (
	Steady   Rank = iota
	JustBack      // it was lost a moment ago, as in a restart
	Slow          // its host does not keep up
	Sleeper       // it is away for hours at a time, as a laptop is
	Roaming       // it only dials out and offers no storage, as a phone does
	Flapping      // it keeps dropping out
	ranks
)

// Refused stands for no candidate.
const Refused = -1

// Input is everything that a placement depends on.
type Input struct {
	Components []shape.Component
	Candidates []Candidate
	// Silent members have not answered the leader. They only figure in reasons.
	Silent []Candidate
	// Previous has, for each component, the candidate that ran it last, or Refused.
	Previous []int
	// Showable lists, in order, the displays that a screen could show.
	Showable []int
}

// Placement has an entry for each component.
type Placement struct {
	// On is a position in Candidates, or Refused.
	On []int
	// Reasons says why a component is refused, and is empty for the others.
	Reasons []string
	// Relays lists those of the Showable that are on a candidate without their needs, since none has them.
	Relays []int
}
