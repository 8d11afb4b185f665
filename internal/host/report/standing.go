package report

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/runner"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lang/resident"
	"github.com/hearthnet/bodyline/internal/lang/shown"
)

var (
	tooLarge    = json.RawMessage(`"(too large to show)"`)
	mayBeSecret = json.RawMessage(`"(not shown, since it may hold a secret)"`)
)

func standingOf(program *body.Program, c int, glance ledger.Glance, clock view.Clock) api.Standing {
	spec, instance := &program.Components[c], program.Instances[c]
	s := api.Standing{Name: spec.Name, Kind: spec.Kind, MoreKeys: glance.More}
	switch {
	case spec.Edge == shape.Source:
		showReading(&s, instance, glance, clock)
	case spec.Edge == shape.Effect:
		s.Value = lastTaken(instance, glance.Handed)
	case instance.Outbox != nil && glance.Handed != nil:
		s.Value, _ = instance.Outbox.ToJSON(nil, glance.Handed) // What cannot be read is left out.
	case instance.Inbox != nil && glance.Heard != nil:
		s.Value, _ = instance.Inbox.ToJSON(nil, glance.Heard)
	}
	if spec.Notices { // Its state is its record of the session.
		glance.State, s.MoreKeys = nil, false
	}
	if spec.History { // Only a query makes sense of it.
		glance.State, glance.Timers, s.MoreKeys = nil, nil, false
	}
	if s.MoreKeys {
		s.LastKey = new(string(glance.State[len(glance.State)-1].Key))
	}
	// A variable stands at a value from when that is saved, even if its host has yet to take it.
	set := spec.Edge == shape.Input && glance.Untaken
	if set && instance.Present != nil && s.Value == nil {
		s.Value = tooLarge
	}
	for _, pair := range glance.State {
		state, present := readState(instance, glance.Layouts, pair.Value)
		if worker := resident.Of(&instance); worker != nil && worker.HasSecrets() {
			state = mayBeSecret
		}
		if len(pair.Key) == 0 {
			if s.State = state; instance.Present != nil && !set {
				s.Value = present
			}
			continue
		}
		if s.Keys == nil {
			s.Keys = map[string]json.RawMessage{}
		}
		s.Keys[string(pair.Key)] = state
	}
	for _, timer := range glance.Timers {
		due := runner.TimerDue(instance.Processor, clock, timer.Due, timer.Epoch)
		s.Timers = append(s.Timers, api.Timer{Key: timer.Name, Due: time.Unix(0, due).UTC()})
	}
	slices.SortStableFunc(s.Timers, func(a, b api.Timer) int { return a.Due.Compare(b.Due) })
	return s
}

// showReading gives a source the value that it last emitted. What it was sent is in a form of its own.
func showReading(s *api.Standing, instance component.Instance, glance ledger.Glance, clock view.Clock) {
	if glance.Read != nil && len(instance.Ports) > 0 {
		s.Value, _ = instance.Ports[0].ToJSON(nil, glance.Read)
		s.ReadAt = time.Unix(0, clock.Corrected(glance.Reading.Time, glance.Reading.Epoch)).UTC()
	}
}

// lastTaken returns the value that asked for an effect's last action, or else the action itself.
func lastTaken(instance component.Instance, action []byte) json.RawMessage {
	if instance.Outbox == nil || action == nil {
		return nil
	}
	typ, data := shown.Action(&instance, action)
	text, _ := typ.ToJSON(nil, data)
	var order struct{ Request json.RawMessage }
	if typ != instance.Outbox && json.Unmarshal(text, &order) == nil && order.Request != nil {
		return order.Request
	}
	return text
}

// remarkOn speaks for a source without a reading, and for the kinds whose state is bookkeeping.
func remarkOn(s api.Standing, spec *shape.Component) string {
	switch {
	case spec.Edge == shape.Source && s.Flow.Out == 0:
		return "no reading yet"
	case spec.Edge == shape.Source && s.Value == nil:
		return "its last reading is not kept"
	case s.Flow.StateBytes == 0:
	case spec.History:
		return "keeps " + humanize.IBytes(uint64(s.Flow.StateBytes)) + ", which `bodyline query` reads"
	case s.Kind == "delay" && s.Flow.Out < s.Flow.In, s.Kind == "window":
		return "holds values"
	case s.Kind == "delay":
		return "holds no value"
	case s.Kind == "rate_limit":
		var period struct {
			Passed  int
			Waiting []json.RawMessage
		}
		if json.Unmarshal(s.State, &period) != nil { // It has a key.
			break
		}
		remark := "passed " + english.Plural(period.Passed, "value", "") + " in this period"
		if len(period.Waiting) > 0 {
			remark += fmt.Sprintf("; %.80s waits", period.Waiting[0])
		}
		return remark
	}
	return ""
}

// readState returns stored state as JSON, and the present value that it stands for.
func readState(instance component.Instance, layouts []handover.Layout, stored []byte) (state, present json.RawMessage) {
	if _, large := blob.Read(stored); large || len(stored) == 0 {
		return tooLarge, nil
	}
	v, ok := decodeState(instance, layouts, stored)
	if !ok {
		return nil, nil
	}
	if instance.Present != nil {
		if now, presence := instance.Present("", v); presence != component.Absent {
			present = instance.Ports[0].AppendJSON(nil, now)
		}
	}
	return instance.State.AppendJSON(nil, v), present
}

func decodeState(instance component.Instance, layouts []handover.Layout, stored []byte) (v component.Value, ok bool) {
	if _, large := blob.Read(stored); large || len(stored) == 0 || instance.State == nil {
		return v, false
	}
	converter, err := handover.NewConverter(layouts, instance.State)
	layout, data := handover.Unmark(stored)
	if err != nil || layout < 0 || layout > len(layouts) {
		return v, false
	}
	v, err = converter.Decode(layout, data)
	return v, err == nil
}
