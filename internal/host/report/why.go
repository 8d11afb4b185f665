package report

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host"
)

// Why reports on a component and everything upstream of it.
func Why(ctx context.Context, b *host.Body, name string) (*api.Values, error) {
	report, _, err := valuesOf(ctx, b, ledger.Look{}, name)
	return report, err
}

// ways is the part of a program that a report is about: all that leads to one component, or else the whole.
type ways struct {
	// goal names that component, and is empty for the whole.
	goal string
	// components has those of the part, and read has the ports that they read.
	components []bool
	read       map[port]bool
}

type port struct{ component, number int }

func waysTo(program *body.Program, goal string) ways {
	w := ways{goal, make([]bool, len(program.Components)), map[port]bool{}}
	last, found := program.Index(goal)
	if found {
		program.Upstream(last, func(up int) bool {
			first := !w.components[up]
			w.components[up] = true
			return first
		})
	}
	for c := range program.Components {
		w.components[c] = w.components[c] || goal == ""
		for _, link := range program.Components[c].From {
			if w.components[c] || found && link.Component == last {
				w.read[port{link.Component, link.Port}] = true
			}
		}
	}
	return w
}

// turnings says which values a component has sent off these ways by one of several ports.
// It also returns how many it has held back, which leaves out those that went on by a side port.
func (w ways) turnings(c int, spec *shape.Component, glance ledger.Glance) (reasons []string, held uint64) {
	bySide := false
	for number := 1; number < len(glance.Emitted); number++ {
		bySide = bySide || w.read[port{c, number}]
	}
	end := "nothing reads"
	if w.goal != "" && w.goal != spec.Name {
		end = "does not lead to " + w.goal
	}
	for number, count := range glance.Emitted {
		values, name := english.Plural(int(count), "value", ""), spec.Ports[number].Name
		switch {
		case count == 0 || w.read[port{c, number}]:
		case name == "" && bySide:
			reasons = append(reasons, fmt.Sprintf("it sent %s to its main port, which %s", values, end))
		case name != "" && holdsBack[spec.Kind] == "": // which says it better
			reasons = append(reasons, fmt.Sprintf("it sent %s to its port `%s`, which %s", values, name, end))
		}
	}
	if bySide {
		return reasons, 0
	}
	return reasons, glance.Held
}

// silence says why a source has emitted nothing.
func silence(spec *shape.Component, glance ledger.Glance, flow api.Flow) string {
	switch {
	case glance.Heard != nil || flow.In > 0:
		return "nothing that has come to it gave a reading"
	case spec.Notices:
		return "no message has come"
	}
	return "it has read nothing yet"
}

// hindrancesOf gives, by component, what the Body as a whole knows to be in its way.
func hindrancesOf(status body.Status, links dials, program *body.Program) map[string][]string {
	found := map[string][]string{}
	if status.View.Plan.Program == program.Hash {
		_, reasons := Places(status, program)
		for c, reason := range reasons {
			found[program.Components[c].Name] = []string{"it does not run: " + reason}
		}
	}
	for _, trouble := range troubles(status, links, program) {
		if trouble.Component != "" && trouble.Kind != api.NotRunning {
			found[trouble.Component] = append(found[trouble.Component], trouble.Summary)
		}
	}
	return found
}

// holdsBack says why a kind passes on fewer values than it takes.
var holdsBack = map[string]string{
	"filter":     "its `when` was false",
	"threshold":  "they did not change its state",
	"debounce":   "a newer one came within its `for`",
	"delay":      "their time has not come",
	"sequence":   "they started no run, or one that has emitted nothing",
	"rate_limit": "they were over its `count`",
	"during":     "they came outside its hours",
	"gate":       "it was shut to them when they came",
}

// whyHeldBack asks the component itself, if the reason depends on its attributes.
func whyHeldBack(spec *shape.Component, instance component.Instance) string {
	if own, ok := instance.Processor.(interface{ HoldsBack() string }); ok {
		return own.HoldsBack()
	}
	return holdsBack[spec.Kind]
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

// whyValuesStop works from counts and present state, so it covers the values that were not traced too.
func whyValuesStop(s api.Standing, spec *shape.Component, held uint64, because string, shut bool, hindrances []string, now time.Time) string {
	reasons, flow := hindrances, s.Flow
	add := func(format string, args ...any) { reasons = append(reasons, fmt.Sprintf(format, args...)) }
	values := func(n uint64) string { return english.Plural(int(n), "value", "") }
	switch {
	case spec.Edge == shape.Source: // silence speaks for it
	case flow.In+flow.Out+flow.Waiting == 0:
		add("no value has reached it")
	case shut && s.State == nil:
		add("it is shut, and its `by` has given no value yet")
	case shut:
		add("it is shut, because its `by` last gave %.80s", s.State)
	case s.Kind == "combine" && s.Value == nil && (flow.Out == 0 || !bytes.Equal(s.State, tooLarge)):
		add("a source has given no value yet; it has %.200s", s.State)
	case held > 0 && (s.Kind == "delay" || s.Kind == "debounce") && len(s.Timers) > 0 && now.Sub(s.Timers[0].Due) > time.Second:
		if s.Kind == "debounce" {
			held = uint64(flow.Timers)
		}
		add("it holds %s, and the first was due %v ago", values(held), now.Sub(s.Timers[0].Due).Round(time.Second))
	case held > 0 && because != "":
		switch pending := min(held, uint64(flow.Timers)); { // These kinds have a timer for each value that may yet pass.
		case pending > 0 && s.Kind == "debounce":
			add("it holds %s until its `for` is over", values(pending))
			held -= pending
		case pending > 0 && s.Kind == "sequence":
			add("it waits between its steps")
			held -= pending
		}
		if held > 0 {
			add("it did not pass %s, because %s", values(held), because)
		}
	case flow.Out == 0 && held > 0 && spec.Edge == shape.Inner && !spec.History:
		add("it has taken %s and passed none on", values(held))
	}
	if flow.Waiting > 0 {
		add("it has yet to take %s", values(flow.Waiting))
	}
	if flow.Unacknowledged > 0 && spec.Edge == shape.Effect {
		add("it has yet to act on %s", values(flow.Unacknowledged))
	}
	if flow.Unacknowledged > 0 && spec.IsDisplay() {
		add("it keeps %s for a screen or a reader", values(flow.Unacknowledged))
	}
	return strings.Join(reasons, "; ")
}
