package report

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host"
)

// Why reports on a component and everything upstream of it.
func Why(ctx context.Context, b *host.Body, name string) (*protocol.Values, error) {
	report, _, program, err := valuesOf(ctx, b, ledger.Look{})
	if err != nil {
		return nil, err
	}
	c := slices.IndexFunc(report.Components, func(s protocol.Standing) bool { return s.Name == name })
	if c < 0 {
		return nil, protocol.Errorf(body.Rejected, "the program has no component named %q", name)
	}
	leads := map[string]bool{}
	program.Upstream(c, func(up int) bool {
		first := !leads[program.Components[up].Name]
		leads[program.Components[up].Name] = true
		return first
	})
	report.Components = slices.DeleteFunc(report.Components, func(s protocol.Standing) bool { return !leads[s.Name] })
	return report, nil
}

// hindrancesOf gives, by component, what the Body as a whole knows to be in its way.
func hindrancesOf(status body.Status, links dials, program *body.Program) map[string][]string {
	found := map[string][]string{}
	if status.View.Plan.Program == program.Hash {
		for c, reason := range refusals(&status.View.Plan) {
			found[program.Components[c].Name] = []string{"it does not run: " + reason}
		}
	}
	for _, trouble := range troubles(status, links, program) {
		if trouble.Component != "" && trouble.Kind != protocol.NotRunning {
			found[trouble.Component] = append(found[trouble.Component], trouble.Summary)
		}
	}
	return found
}

// holdsBack says why a kind passes on fewer values than it takes.
var holdsBack = map[string]string{
	"filter":     "its `when` was false",
	"changed":    "they equalled the one before",
	"threshold":  "they did not change its state",
	"debounce":   "a newer one came within its `for`",
	"delay":      "their time has not come",
	"rate_limit": "they were over its `count`",
	"gate":       "it was shut to them when they came",
}

// isShut reports whether a component would pass no value now.
func isShut(instance component.Instance, glance ledger.Glance, now time.Time) bool {
	shutter, ok := instance.Processor.(component.Shutter)
	if !ok {
		return false
	}
	if len(glance.State) == 0 {
		return shutter.Shut(now, component.Value{}, false)
	}
	state, ok := decodeState(instance, glance.Layouts, glance.State[0].Value)
	return ok && shutter.Shut(now, state, true)
}

// whyValuesStop works from counts and present state, since the Body keeps no trace of single values.
func whyValuesStop(s protocol.Standing, spec *shape.Component, held uint64, shut bool, hindrances []string, now time.Time) string {
	reasons, flow := hindrances, s.Flow
	add := func(format string, args ...any) { reasons = append(reasons, fmt.Sprintf(format, args...)) }
	values := func(n uint64) string { return english.Plural(int(n), "value", "") }
	switch {
	case flow.In+flow.Out+flow.Waiting == 0:
		add("no value has reached it")
	case shut && s.State == nil:
		add("it is shut, and its `by` has given no value yet")
	case shut:
		add("it is shut, because its `by` last gave %.80s", s.State)
	case s.Kind == "combine" && s.Value == nil:
		add("a source has given no value yet; it has %.200s", s.State)
	case held > 0 && s.Kind == "delay" && len(s.Timers) > 0 && now.Sub(s.Timers[0].Due) > time.Second:
		add("it holds %s, and the first was due %v ago", values(held), now.Sub(s.Timers[0].Due).Round(time.Second))
	case held > 0 && holdsBack[s.Kind] != "":
		add("it did not pass %s, because %s", values(held), holdsBack[s.Kind])
	case flow.Out == 0 && held > 0 && spec.Edge == shape.Inner:
		add("it has taken %s and passed none on", values(held))
	}
	if flow.Waiting > 0 {
		add("it has yet to take %s", values(flow.Waiting))
	}
	if flow.Unacknowledged > 0 && spec.Edge == shape.Effect {
		add("it has yet to act on %s", values(flow.Unacknowledged))
	}
	return strings.Join(reasons, "; ")
}
