package leader

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// trickle values may join a path in each half of a QueueTime while its reader is stuck on one value, so that
// a switch is not refused. Behind a reader that moves, senders take turns.
const trickle = 16

// paths gives each input credit for what the components that it feeds can soon take.
type paths struct {
	// backlogs follow the edges of the program reviewed, and rooms its components.
	reviewed *graph.Graph
	backlogs []credit.Backlog
	rooms    []pathRoom
	// pathsAt is the time of the last review, and trickledAt of the last that renewed the trickles.
	pathsAt, trickledAt time.Duration
}

// pathRoom is how many values a component may pass on until the next review, and the edge that limits it.
type pathRoom struct {
	values, trickled, edge int
	// drains is set while it works off an old backlog, which then only moves on to its readers, and drained if it was at the last review.
	drains, drained bool
}

// slowed says why an input has no room for so many values now, or is empty.
func (l *Leader) slowed(input, count int) string {
	if l.reviewed != l.speculative.Graph {
		return ""
	}
	room := l.rooms[input]
	if room.values > 0 || room.trickled+count <= trickle && l.backlogs[room.edge].Stuck() {
		return ""
	}
	host, _ := l.speculative.View.Plan.HostOf(l.reviewed.Edges[room.edge].Reader)
	return l.speculative.View.NameOf(host.Member) + " has more work than time"
}

func (l *Leader) admit(input, count int) {
	if l.reviewed != l.speculative.Graph {
		return
	}
	room := &l.rooms[input]
	if room.values <= 0 {
		room.trickled += count
	}
	room.values -= count
}

// pollPaths sets a timer only while sends wait. Otherwise it rides with the rounds that values bring.
func (l *Leader) pollPaths() {
	m, speculative := l.member, l.speculative
	if l.reviewed != speculative.Graph {
		l.paths = paths{reviewed: speculative.Graph, backlogs: make([]credit.Backlog, len(speculative.Cursors)), rooms: make([]pathRoom, len(speculative.Graph.Nodes)), pathsAt: m.Now}
		for i, edge := range speculative.Graph.Edges {
			l.backlogs[i].Inherit(speculative.Flows[edge.Stream].Head, speculative.Cursors[i])
		}
	} else if len(l.waiting) == 0 && m.Now-l.pathsAt < timing.QueueTime/4 {
		return
	}
	if l.reviewPaths(); len(l.waiting) > 0 {
		m.WakeAt(l.trickledAt + timing.QueueTime/2)
	}
}

func (l *Leader) reviewPaths() {
	now, speculative, graph := l.member.Now, l.speculative, l.speculative.Graph
	elapsed, renew := now-l.pathsAt, now-l.trickledAt >= timing.QueueTime/2
	if l.pathsAt = now; renew {
		l.trickledAt = now
	}
	for c := range l.rooms {
		room := &l.rooms[c]
		if room.values, room.drains, room.drained = math.MaxInt, false, room.drains; renew {
			room.trickled = 0
		}
	}
	behind, distance, stalls := false, l.peers.Distance(), l.stalls(l.overflow.held)
	for i, edge := range graph.Edges {
		head, cursor, writer := speculative.Flows[edge.Stream].Head, speculative.Cursors[i], graph.Streams[edge.Stream].Owner
		held, most := int64(head-cursor), l.backlogs[i].Review(cursor, elapsed, distance)
		if l.rooms[writer].drains || held > 0 && l.backlogs[i].Drains() {
			l.rooms[edge.Reader].drains = l.setsPace(edge.Reader)
		}
		// Further on, it is not known how many values one that enters will become.
		switch inbox := graph.Nodes[writer].Inbox == edge.Stream; {
		case !inbox && 2*held <= most:
		case l.setsPace(edge.Reader) && !stalls.Values[i].Begun && (inbox || !l.rooms[writer].drained):
			l.narrow(writer, int(min(most-held, math.MaxInt32)), i)
			behind = behind || !inbox
		default:
			l.backlogs[i].Inherit(head, cursor)
		}
	}
	for behind { // Readers come after their writers, except in loops.
		behind = false
		for _, edge := range slices.Backward(graph.Edges) {
			room := l.rooms[edge.Reader]
			behind = l.narrow(graph.Streams[edge.Stream].Owner, room.values, room.edge) || behind
		}
	}
}

// narrow gives a component less room, and reports whether it had more.
func (p *paths) narrow(c, values, edge int) bool {
	room := &p.rooms[c]
	if values >= room.values {
		return false
	}
	room.values, room.edge = values, edge
	return true
}

// setsPace reports whether the inputs that feed a component wait for it.
func (l *Leader) setsPace(c int) bool {
	plan, component := &l.speculative.View.Plan, &l.speculative.Graph.Components[c]
	_, placed := plan.HostOf(c)
	return placed && plan.Program == l.speculative.Graph.Hash && l.paused[component.Name] == "" && !takesItsTime(component)
}

// takesItsTime reports whether a component runs the owner's own code. That may be slow by design, so
// its values wait on disk, within the Body's limit, and the other paths from the same input go on.
func takesItsTime(c *shape.Component) bool {
	return c.Edge == shape.Inner && (c.Slow || slices.ContainsFunc(c.Needs, func(need string) bool { return strings.HasPrefix(need, "kind:") }))
}
