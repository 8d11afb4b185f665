package broker

import (
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// subscription is one filter of one session. It is stored as JSON.
type subscription struct {
	brokerlink.Filter
	// Replay is the id of the last item in the session's queue that has stood for its retained messages, or 0.
	Replay  uint64 `json:"replay,omitempty" since:"6"`
	session *session
}

// group holds the subscriptions that share one filter. Each message goes to one of them.
type group struct {
	text    string
	members []*subscription
	// turn is where the search for the next receiver starts.
	turn int
}

// node is one level in the tree of all filters. The tree is only in memory, and each leader builds it from the stored subscriptions.
type node struct {
	children      map[string]*node
	subscriptions []*subscription
	groups        []*group
}

// routeBytes is about the most memory that a subscription takes, which is mainly a node for each level.
func routeBytes(filter string) int { return len(filter) + 128*(2+strings.Count(filter, "/")) }

func levelsOf(filter string) []string { return strings.Split(mqtttopic.Unshared(filter), "/") }

func (n *node) add(sub *subscription) {
	if sub.session != nil && mqtttopic.Shared(sub.Text) {
		sub.session.hasGroups = true
	}
	for _, level := range levelsOf(sub.Text) {
		if n.children == nil {
			n.children = map[string]*node{}
		}
		if n.children[level] == nil {
			n.children[level] = &node{}
		}
		n = n.children[level]
	}
	switch at := n.groupOf(sub.Text); {
	case at >= 0:
		n.groups[at].members = append(n.groups[at].members, sub)
	case mqtttopic.Shared(sub.Text):
		n.groups = append(n.groups, &group{text: sub.Text, members: []*subscription{sub}})
	default:
		n.subscriptions = append(n.subscriptions, sub)
	}
}

// group returns the one that a shared subscription names, or nil.
func (n *node) group(text string) *group {
	for _, level := range levelsOf(text) {
		if n = n.children[level]; n == nil {
			return nil
		}
	}
	if at := n.groupOf(text); at >= 0 {
		return n.groups[at]
	}
	return nil
}

func (n *node) groupOf(text string) int {
	return slices.IndexFunc(n.groups, func(g *group) bool { return g.text == text })
}

// remove takes a subscription from the node so many levels down, and reports whether this one is then empty.
func (n *node) remove(sub *subscription, levels []string) (empty bool) {
	is := func(other *subscription) bool { return other == sub }
	if len(levels) > 0 {
		if n.children[levels[0]].remove(sub, levels[1:]) {
			delete(n.children, levels[0])
		}
	} else if at := n.groupOf(sub.Text); at < 0 {
		n.subscriptions = slices.DeleteFunc(n.subscriptions, is)
	} else if g := n.groups[at]; len(g.members) > 1 {
		g.members = slices.DeleteFunc(g.members, is)
	} else {
		n.groups = slices.Delete(n.groups, at, at+1)
	}
	return len(n.children)+len(n.subscriptions)+len(n.groups) == 0
}

// match visits the nodes whose filters match a topic. A wildcard does not stand for a first level that starts with $.
func (n *node) match(topic string, visit func(*node)) {
	n.matchLevels(topic, !strings.HasPrefix(topic, "$"), visit)
}

func (n *node) matchLevels(topic string, wild bool, visit func(*node)) {
	level, rest, more := strings.Cut(topic, "/")
	next := [2]*node{n.children[level]}
	if wild {
		next[1] = n.children["+"]
		n.visitRest(visit)
	}
	for _, child := range next {
		switch {
		case child == nil:
		case more:
			child.matchLevels(rest, true, visit)
		default:
			visit(child)
			child.visitRest(visit)
		}
	}
}

func (n *node) visitRest(visit func(*node)) {
	if rest := n.children["#"]; rest != nil {
		visit(rest)
	}
}
