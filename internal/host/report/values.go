package report

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/runner"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// Values reports saved values and timers, and the traffic at that moment. It needs a majority, since an old value could pass for the present one.
func Values(ctx context.Context, b *host.Body, look ledger.Look) (*protocol.Values, *protocol.Traffic, error) {
	report, answer, _, err := valuesOf(ctx, b, look)
	if err != nil {
		return nil, nil, err
	}
	return report, trafficIn(answer), nil
}

func valuesOf(ctx context.Context, b *host.Body, look ledger.Look) (*protocol.Values, body.Answer, *body.Program, error) {
	answer, err := access.Ask(ctx, b, body.Question{Look: &look, Traffic: true, Current: true})
	if err != nil {
		return nil, answer, nil, err
	}
	report := &protocol.Values{Components: []protocol.Standing{}}
	if answer.LookedAt.IsZero() {
		return report, answer, nil, nil
	}
	waiting, cancel := context.WithTimeout(ctx, access.CatchUp)
	defer cancel()
	var program *body.Program
	if access.UntilBuilt(waiting, b, func() bool { program = b.Program(); return program != nil && program.Hash == answer.LookedAt }) != nil {
		return nil, answer, nil, protocol.Errorf(body.Unavailable, "the program is changing; ask again")
	}
	status, err := access.MemberStatus(ctx, b)
	if err != nil {
		return nil, answer, nil, err
	}
	if !status.Majority {
		return nil, answer, nil, protocol.Errorf(body.Unavailable, "%s", status.Reason)
	}
	now, err := access.BodyTime(ctx, b)
	if err != nil {
		return nil, answer, nil, err
	}
	report.Time = now.UTC()
	hindrances := hindrancesOf(status, b, program)
	for c := range program.Components {
		name := program.Components[c].Name
		if glance, looked := answer.Glances[name]; looked {
			standing := standingOf(program, c, glance, status.View.Clock)
			standing.Flow = protocol.Flow(answer.Traffic[name])
			standing.Why = whyValuesStop(standing, &program.Components[c], glance.Held, isShut(program.Instances[c], glance, now), hindrances[name], now)
			report.Components = append(report.Components, standing)
		}
	}
	if look.Component != "" && len(report.Components) == 0 {
		return nil, answer, nil, protocol.Errorf(body.Rejected, "the program has no component named %q", look.Component)
	}
	return report, answer, program, nil
}

var tooLarge = json.RawMessage(`"(too large to show)"`)

func standingOf(program *body.Program, c int, glance ledger.Glance, clock view.Clock) protocol.Standing {
	spec, instance := &program.Components[c], program.Instances[c]
	s := protocol.Standing{Name: spec.Name, Kind: spec.Kind, MoreKeys: glance.More}
	if last, typ := glance.Heard, instance.Inbox; typ != nil && last != nil {
		s.Value, _ = typ.ToJSON(nil, last) // What cannot be read is left out.
	}
	if last, typ := glance.Handed, instance.Outbox; typ != nil && last != nil {
		s.Value, _ = typ.ToJSON(nil, last)
	}
	for _, pair := range glance.State {
		state, present := readState(instance, glance.Layouts, pair.Value)
		if len(pair.Key) == 0 {
			if s.State = state; instance.Present != nil {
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
		s.Timers = append(s.Timers, protocol.Timer{Key: timer.Name, Due: time.Unix(0, due).UTC()})
	}
	slices.SortStableFunc(s.Timers, func(a, b protocol.Timer) int { return a.Due.Compare(b.Due) })
	return s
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
