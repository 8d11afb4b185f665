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
	// said, unless empty, stands for it in words.
	said string
}

// Voice has the words for a component, and for one of its values. The zero Voice uses the program's names, and JSON.
type Voice struct {
	Name  func(component string) string
	Value func(component, json string) string
}

func (v Voice) name(component string) string {
	if v.Name == nil {
		return component
	}
	return v.Name(component)
}

func (v Voice) text(component string, json []byte, cut bool) text {
	t := text{json: string(json), cut: cut}
	if v.Value != nil && t.json != "" && !cut {
		t.said = v.Value(component, t.json)
	}
	return t
}

func (t text) known() bool { return t != text{} }

func (t text) String() string {
	switch {
	case !t.cut:
		return cmp.Or(t.said, t.json)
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
	// called is its component's name in words.
	called string
}

func (v Voice) stepsOf(chain trace.Chain) (steps []step) {
	for hop := range chain.Hops {
		is, giver := hop.Facts.Has, hop.Name
		if is(trace.Linked) {
			if giver = ""; len(steps) > 0 && !is(trace.Orphan) {
				giver = steps[len(steps)-1].Name
			}
		}
		s := step{
			Hop: hop, called: v.name(hop.Name),
			took: v.text(giver, hop.Took, is(trace.TookIsCut)), held: v.text(hop.Name, hop.Held, is(trace.HeldIsCut)), variables: v.text("", hop.With, is(trace.WithIsCut)),
		}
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
func (v Voice) OfArrival(arrival trace.Arrival) api.Trace {
	steps := v.stepsOf(arrival.Chain)
	first, last := steps[0], steps[len(steps)-1]
	value := cmp.Or(last.held, last.took)
	told := api.Trace{Time: at(last.Time), Seq: arrival.First, Count: arrival.Count, Value: value.raw(), Steps: v.tell(steps)}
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
func (v Voice) OfStop(chain trace.Chain) api.Trace {
	steps := v.stepsOf(chain)
	last := &steps[len(steps)-1]
	last.stopped = true
	return api.Trace{Time: at(last.Time), Value: last.took.raw(), Summary: last.called + " " + last.words(), Steps: v.tell(steps)}
}

func at(nanos int64) time.Time { return time.Unix(0, nanos).UTC() }

func (v Voice) tell(steps []step) (all []api.TraceStep) {
	for _, s := range steps {
		told := api.TraceStep{
			Time: at(s.Time), Component: s.Name, Kind: s.Kind, Host: s.Host, Cause: s.cause(), CauseNotKept: s.Facts.Has(trace.Orphan), Port: s.by, Error: string(s.Failure), Says: s.words(), By: string(s.By),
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
			sideSteps := v.stepsOf(side.Chain)
			if last := len(sideSteps) - 1; last > 0 && !sideSteps[last].Facts.Has(trace.Orphan) { // That only fills the slot.
				sideSteps = sideSteps[:last]
			}
			told.Sides = append(told.Sides, api.TraceSide{Name: side.Slot, Steps: v.tell(sideSteps)})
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
