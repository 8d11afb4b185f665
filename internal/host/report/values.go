package report

import (
	"cmp"
	"context"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// Values reports saved values and timers, and the traffic at that moment. It needs a majority, since an old value could pass for the present one.
func Values(ctx context.Context, b *host.Body, look ledger.Look) (*api.Values, *api.Traffic, error) {
	report, answer, err := valuesOf(ctx, b, look, "")
	if err != nil {
		return nil, nil, err
	}
	return report, trafficIn(answer), nil
}

// valuesOf reports on the components that look selects and that lead to goal, if that is not empty.
func valuesOf(ctx context.Context, b *host.Body, look ledger.Look, goal string) (*api.Values, body.Answer, error) {
	answer, err := access.Ask(ctx, b, body.Question{Look: &look, Traffic: true, Current: true})
	if err != nil {
		return nil, answer, err
	}
	report := &api.Values{Components: []api.Standing{}}
	if answer.LookedAt.IsZero() {
		return report, answer, nil
	}
	waiting, cancel := context.WithTimeout(ctx, access.CatchUp)
	defer cancel()
	var program *body.Program
	if access.UntilBuilt(waiting, b, func() bool { program = b.Program(); return program != nil && program.Hash == answer.LookedAt }) != nil {
		return nil, answer, api.Errorf(body.Unavailable, "the program is changing; ask again")
	}
	status, err := access.MemberStatus(ctx, b)
	if err != nil {
		return nil, answer, err
	}
	if !status.Majority {
		return nil, answer, api.Errorf(body.Unavailable, "%s", status.Reason)
	}
	now, err := access.BodyTime(ctx, b)
	if err != nil {
		return nil, answer, err
	}
	report.Time = now.UTC()
	hindrances, ways := hindrancesOf(status, b, program), waysTo(program, goal)
	for c := range program.Components {
		spec := &program.Components[c]
		if glance, looked := answer.Glances[spec.Name]; looked && ways.components[c] {
			if look.Whole {
				if glance.State, err = wholeStates(ctx, b, glance.State); err != nil {
					return nil, answer, err
				}
			}
			standing := standingOf(program, c, glance, status.View.Clock)
			standing.Flow = WithoutNotices(spec, api.Flow(answer.Traffic[spec.Name]))
			standing.Remark = remarkOn(standing, spec)
			reasons, held := ways.turnings(c, spec, glance)
			if spec.Edge == shape.Source {
				standing.Stopped = status.View.Held || status.View.Plan.Program == program.Hash && status.View.Plan.Reason(c) != ""
				if standing.Flow.Out == 0 {
					reasons = append(reasons, silence(spec, glance, standing.Flow))
				}
			}
			instance := program.Instances[c]
			standing.Why = whyValuesStop(standing, spec, held, whyHeldBack(spec, instance), isShut(instance, glance, now), append(hindrances[spec.Name], reasons...), now)
			report.Components = append(report.Components, standing)
		}
	}
	if named := cmp.Or(look.Component, goal); named != "" && len(report.Components) == 0 {
		return nil, answer, api.Errorf(body.Rejected, "the program has no component named %q", named)
	}
	return report, answer, nil
}

// WithoutNotices counts as a component's input only what it has emitted or failed on, if it also sends itself notices.
func WithoutNotices(spec *shape.Component, flow api.Flow) api.Flow {
	if spec.Notices {
		flow.In = min(flow.In, flow.Out+flow.Failed)
	}
	return flow
}
