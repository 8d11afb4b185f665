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
	filters  []string
	retained bool
}

func subscriptionOf(c *shape.Component, instance func() *component.Instance) (s subscription) {
	if c.Edge != shape.Source || c.Kind != "mqtt_in" {
		return s
	}
	if c.Broker != nil {
		return subscription{c.Broker.Filters, c.Broker.Retained}
	}
	if source, is := instance().Source.(interface{ Subscription() ([]string, bool) }); is {
		s.filters, s.retained = source.Subscription()
	}
	return s
}

func (s subscription) overlaps(filter string) bool {
	return slices.ContainsFunc(s.filters, func(own string) bool { return mqtttopic.Overlap(own, filter) })
}

// replays gives shape.Edit.Replays. build makes a component of the next program.
func (from Deployed) replays(next []shape.Component, was []int, edit *shape.Edit, back bool, build func(c int) *component.Instance) (replays []shape.Replay) {
	before := func(old int) subscription {
		return subscriptionOf(&from.Components[old], func() *component.Instance { return &from.Instances[old] })
	}
	var removed subscription
	for old := range from.Components {
		if filters := before(old).filters; len(filters) > 0 && !slices.Contains(was, old) {
			removed.filters = append(removed.filters, filters...)
		}
	}
	for c, old := range was {
		if old != handover.None && !handover.Edited(&from.Components[old], &next[c], edit) {
			continue
		}
		reads := subscriptionOf(&next[c], func() *component.Instance { return build(c) })
		if old != handover.None && next[c].Broker != nil && from.Components[old].Broker != nil {
			had := before(old).filters
			reads.filters = slices.DeleteFunc(slices.Clone(reads.filters), func(filter string) bool { return slices.Contains(had, filter) })
		}
		if reads.retained && len(reads.filters) > 0 {
			again := back && old == handover.None || slices.ContainsFunc(reads.filters, removed.overlaps)
			replays = append(replays, shape.Replay{Source: next[c].Name, Again: again})
		}
	}
	return replays
}
