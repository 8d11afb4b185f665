// Package story puts the chains of package trace into the form and words that people read.
//
// It says only what a chain records, or what follows from that by the rules of a kind.
package story

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/trace"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// text is a value's JSON, or the start of that if it is cut. The zero text is no value.
type text struct {
	json string
	cut  bool
}

func (t text) known() bool { return t != text{} }

func (t text) String() string {
	switch {
	case !t.cut:
		return t.json
	case t.json == "":
		return "a large value"
	}
	return t.json + "…"
}

func (t text) raw() json.RawMessage {
	switch {
	case !t.known():
		return nil
	case t.cut || !json.Valid([]byte(t.json)):
		return wire.MustJSON(t.json + "…")
	}
	return json.RawMessage(t.json)
}

// step is a hop, with what the next one knows of it.
type step struct {
	trace.Hop
	took, gave, held, variables text
	// by is the port by which its value went on. stopped is set if none did.
	by      string
	stopped bool
}

func stepsOf(chain trace.Chain) (steps []step) {
	for hop := range chain.Hops {
		is := hop.Facts.Has
		s := step{Hop: hop, took: text{string(hop.Took), is(trace.TookIsCut)}, held: text{string(hop.Held), is(trace.HeldIsCut)}, variables: text{string(hop.With), is(trace.WithIsCut)}}
		if last := len(steps) - 1; last >= 0 && is(trace.Linked) && !is(trace.Orphan) {
			before := &steps[last]
			before.gave, before.by = s.took, hop.Port
			if before.Kind == program.PairKind { // In the program's text the two are one block.
				s.Sides, s.Facts = slices.Concat(s.Sides, before.Sides), s.Facts|before.Facts&(trace.Orphan|trace.Began)
				steps = steps[:last]
			}
		}
		steps = append(steps, s)
	}
	return steps
}

// OfArrival tells what led to a value.
func OfArrival(arrival trace.Arrival) api.Trace {
	steps := stepsOf(arrival.Chain)
	first, last := steps[0], steps[len(steps)-1]
	value := cmp.Or(last.held, last.took)
	told := api.Trace{Time: at(last.Time), Seq: arrival.First, Count: arrival.Count, Value: value.raw(), Steps: tell(steps)}
	cause := first.beginning()
	if first.Facts.Has(trace.Orphan) {
		cause += ", for a reason that is not kept"
	}
	for _, s := range slices.Backward(steps[1:]) {
		if s.Facts.Has(trace.Resumed) {
			cause = s.beginning() + " after " + cause
			break
		}
	}
	told.Summary = cmp.Or(value.String(), "an action") + ", because " + cause
	return told
}

// OfStop tells how far a value came.
func OfStop(chain trace.Chain) api.Trace {
	steps := stepsOf(chain)
	last := &steps[len(steps)-1]
	last.stopped = true
	return api.Trace{Time: at(last.Time), Value: last.took.raw(), Summary: last.Name + " " + last.words(), Steps: tell(steps)}
}

func at(nanos int64) time.Time { return time.Unix(0, nanos).UTC() }

func tell(steps []step) (all []api.TraceStep) {
	for _, s := range steps {
		told := api.TraceStep{
			Time: at(s.Time), Component: s.Name, Kind: s.Kind, Host: s.Host, Cause: s.cause(), CauseNotKept: s.Facts.Has(trace.Orphan), Port: s.by, Error: string(s.Failure), Says: s.words(),
		}
		raw := func(name string, t text) json.RawMessage {
			if t.cut {
				told.Cut = append(told.Cut, name)
			}
			return t.raw()
		}
		told.Took, told.Gave, told.Held, told.Variables = raw("took", s.took), raw("gave", s.gave), raw("held", s.held), raw("variables", s.variables)
		if s.Due != 0 {
			told.Until = at(s.Due)
		}
		for _, side := range s.Sides {
			sideSteps := stepsOf(side.Chain)
			if last := len(sideSteps) - 1; last > 0 && !sideSteps[last].Facts.Has(trace.Orphan) { // That only fills the slot.
				sideSteps = sideSteps[:last]
			}
			told.Sides = append(told.Sides, api.TraceSide{Name: side.Slot, Steps: tell(sideSteps)})
		}
		all = append(all, told)
	}
	return all
}

func (s *step) cause() string {
	switch is := s.Facts.Has; {
	case is(trace.Began):
		return "deploy"
	case is(trace.Entered):
		return "outside"
	case is(trace.Rang):
		return "timer"
	case is(trace.Followed):
		return "variables"
	}
	return "value"
}
