package body

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func (m *Member) hello() msg.Hello {
	h := msg.Hello{Condition: m.local.Condition, Stores: m.local.Replica != nil, Shaky: m.election.Shaky(), Screens: m.gateway.OpenScreens()}
	if m.conditionSet {
		addrs := append([]string{}, m.local.Condition.Addrs...)
		h.Addrs = &addrs
	}
	add := func(reasons *map[string]string, name, reason string) {
		if *reasons == nil {
			*reasons = map[string]string{}
		}
		(*reasons)[name] = reason
	}
	c := &h.Condition
	c.Withdrawn, c.Unable = maps.Clone(c.Withdrawn), maps.Clone(c.Unable)
	if m.View().Version < msg.AllowedSince {
		c.Allowed = nil
	}
	switch {
	case m.local.Replica == nil && m.config.NoStorage != "":
		add(&c.Withdrawn, view.Storage, m.config.NoStorage)
	case m.local.Replica == nil && slices.Contains(m.View().Member(m.local.Self.Member).Offers, view.Storage):
		add(&c.Withdrawn, view.Storage, "its disk is not open")
	case m.streamClient.stalled:
		add(&c.Withdrawn, view.Storage, "its disk has stalled")
	}
	if m.local.Replica != nil && m.local.Replica.Standing() == replica.Sound {
		h.ReplicaID = m.local.Replica.ReplicaID()
	}
	for name, reason := range m.worker.Unable() {
		add(&c.Unable, name, reason)
	}
	if program := m.Program(); program != nil {
		for i, instance := range program.Instances {
			if instance.Err != nil {
				add(&c.Unable, program.Components[i].Name, instance.Err.Error())
			}
		}
	}
	return h
}
