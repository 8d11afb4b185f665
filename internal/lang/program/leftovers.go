package program

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// An announcement clears its own retained topics, in line with its other messages. It cannot once it is gone, or is at
// another broker, so such a deploy asks. See journal/bugs/announced-value-absent-after-rename.md.

const announcementKind = "announcement"

// retainedTopic is one at the broker with this URL, which is "" for the Body's own.
type retainedTopic struct{ broker, topic string }

// Retains notes an announcement's topics. Once the program is built, announced says whether any has a topic at this one's broker.
func (b *builder) Retains(topics []string) (broker string, announced func(topic string) bool) {
	if t, outside := b.find("broker"); outside {
		v, of := b.constant(t, nil)
		if i, described := of.FieldIndex("url"); described {
			v = v.Index(i)
		}
		if v.Kind() == value.KindString {
			broker = v.Text()
		}
	}
	if b.retained == nil {
		b.retained = map[retainedTopic]bool{}
	}
	all := b.retained
	for _, topic := range topics {
		all[retainedTopic{broker, topic}] = true
	}
	return broker, func(topic string) bool { return all[retainedTopic{broker, topic}] }
}

// entity is what an announcement retains. One that is withdrawn has no topics.
type entity struct {
	// known is false for any other component.
	known  bool
	broker string
	topics []string
}

func entityOf(instance *component.Instance) (e entity) {
	processor := instance.Processor
	if outer, wraps := processor.(interface{ Inner() component.Processor }); wraps {
		processor = outer.Inner()
	}
	if announcer, is := processor.(interface{ Entity() (string, []string) }); is {
		e.known = true
		e.broker, e.topics = announcer.Entity()
	}
	return e
}

// servesEntity reports whether announce has added a component, to speak to the broker.
func (from Deployed) servesEntity(name string) bool {
	return slices.ContainsFunc(from.Components, func(c shape.Component) bool {
		block, added := strings.CutSuffix(c.Name, "."+announcementKind)
		return added && c.Kind == announcementKind && (name == block+".set" || name == block+".state")
	})
}

// leftovers lists what the deployed announcements may leave behind. was matches the next components to them.
func (from Deployed) leftovers(next []shape.Component, was []int, entityAt func(c int) entity) (list []shape.Leftover) {
	if !slices.ContainsFunc(from.Components, func(c shape.Component) bool { return c.Kind == announcementKind }) {
		return nil
	}
	heirs, owners, arrivals := map[int]entity{}, map[retainedTopic]int{}, map[string]bool{}
	for c := range next {
		if next[c].Kind != announcementKind {
			continue
		}
		e := entityAt(c)
		heirs[was[c]] = e
		arrivals[next[c].Name] = len(e.topics) > 0 && (was[c] == handover.None || from.Components[was[c]].Name != next[c].Name)
		for _, topic := range e.topics {
			owners[retainedTopic{e.broker, topic}] = c
		}
	}
	for old := range from.Components {
		before, after := entityOf(&from.Instances[old]), heirs[old]
		left := shape.Leftover{Component: from.Components[old].Name, Passing: len(before.topics) == 0}
		stays := after.known && after.broker == before.broker
		taken := slices.IndexFunc(before.topics, func(topic string) bool {
			c, owned := owners[retainedTopic{before.broker, topic}]
			return owned && was[c] != old
		})
		switch {
		case !before.known:
			continue
		case !stays:
			left.Risk = fmt.Sprintf("the means to withdraw its entity, which would stay at %s", cmp.Or(before.broker, "the Body's broker"))
			left.Remedy = "deploy once with announce = false"
			if before.broker != "" {
				left.Remedy = "deploy once with withdrawn = true beside that broker"
			}
		case taken >= 0:
			left.Risk = fmt.Sprintf("its hold on %s, where another block may then show this one's value", before.topics[taken])
			left.Remedy = "let the other block take that name in a later deploy"
		case arrivals[from.Components[old].RenamedFrom]:
			left.Risk, left.Passing = "perhaps the entity that takes its former name, since it has yet to withdraw that", true
		default:
			continue
		}
		if left.Passing {
			left.Remedy = "deploy once its broker has taken its messages"
		}
		list = append(list, left)
	}
	return list
}
