package program

import (
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// A new MQTT input reads what its broker has retained, and so can set an effect off. See journal/bugs/rollback-repeats-a-retained-press.md.

// subscription is what an MQTT input reads. It is empty for any other component.
type subscription struct {
	// broker is empty for the Body's own.
	broker   string
	filters  []string
	retained bool
}

func subscriptionOf(c *shape.Component, instance func() *component.Instance) (s subscription) {
	if c.Edge != shape.Source || c.Kind != "mqtt_in" {
		return s
	}
	if c.Broker != nil {
		return subscription{filters: c.Broker.Filters, retained: c.Broker.Retained}
	}
	if source, is := instance().Source.(interface {
		Subscription() (string, []string, bool)
	}); is {
		s.broker, s.filters, s.retained = source.Subscription()
	}
	return s
}

func (s subscription) overlaps(filter string) bool {
	return slices.ContainsFunc(s.filters, func(own string) bool { return mqtttopic.Overlap(own, filter) })
}

// without lists the filters that another subscription lacks.
func (s subscription) without(other subscription) []string {
	return slices.DeleteFunc(slices.Clone(s.filters), func(filter string) bool { return slices.Contains(other.filters, filter) })
}

// replays gives shape.Edit.Replays. build makes a component of the next program.
func (from Deployed) replays(next []shape.Component, was []int, edit *shape.Edit, back bool, build func(c int) *component.Instance) (replays []shape.Replay) {
	// By old position: what each input read, and what of that it gives up.
	before, dropped := make([]subscription, len(from.Components)), map[int]subscription{}
	for old := range before {
		if before[old] = subscriptionOf(&from.Components[old], func() *component.Instance { return &from.Instances[old] }); len(before[old].filters) > 0 {
			dropped[old] = before[old]
		}
	}
	after := make([]subscription, len(next))
	for c, old := range was {
		if old != handover.None && !handover.Edited(&from.Components[old], &next[c], edit) {
			delete(dropped, old)
			continue
		}
		after[c] = subscriptionOf(&next[c], func() *component.Instance { return build(c) })
		if had, is := dropped[old]; is {
			dropped[old] = subscription{filters: had.without(after[c])}
		}
	}
	for c, old := range was {
		reads, gained := after[c], after[c].filters
		if old != handover.None && before[old].broker == reads.broker && (reads.broker == "" || before[old].retained && handover.KeepsState(&from.Components[old], &next[c], edit)) {
			gained = reads.without(before[old])
		}
		if !reads.retained || reads.broker == "" && len(gained) == 0 {
			continue
		}
		// The Body's broker remembers what an input has had, also under topics that it has since given up.
		remembered := old != handover.None && reads.broker == "" && from.Components[old].Broker != nil && from.Components[old].Edge == shape.Source
		again := back && len(gained) > 0 && !remembered
		for other, lost := range dropped {
			again = again || other != old && slices.ContainsFunc(gained, lost.overlaps)
		}
		replays = append(replays, shape.Replay{Source: next[c].Name, Again: again})
	}
	return replays
}
