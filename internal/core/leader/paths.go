package leader

import (
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// trickle values may join a path in each review however far behind it is, so a flood does not shut out a switch.
const trickle = 8

// paths slows the inputs that feed a component whose host is falling behind, and no others.
type paths struct {
	// backlogs follow the edges of the program that the epoch reviewed runs.
	backlogs []credit.Backlog
	reviewed uint64
	pathsAt  time.Duration
	// slow holds the components, inputs among them, that feed one which is behind.
	slow map[int]*slowPath
}

// slowPath is how many values an input may take until the next review.
type slowPath struct {
	room, trickle int
	reason        string
}

// slowed says why an input has no room for so many values now, or is empty.
func (p *paths) slowed(input, count int) string {
	if path := p.slow[input]; path != nil && path.room <= 0 && path.trickle < count {
		return path.reason
	}
	return ""
}

func (p *paths) admit(input, count int) {
	switch path := p.slow[input]; {
	case path == nil:
	case path.trickle >= count:
		path.trickle -= count
	default:
		path.room -= count
	}
}

// pollPaths sets a timer only while sends wait. Otherwise it rides with the rounds that values bring.
func (l *Leader) pollPaths() {
	m, speculative := l.member, l.speculative
	if l.reviewed != l.running {
		l.paths = paths{backlogs: l.backlogs[:0], reviewed: l.running, pathsAt: m.Now}
		for edge, cursor := range speculative.Cursors {
			l.backlogs = append(l.backlogs, credit.NewBacklog(speculative.Flows[speculative.Graph.Edges[edge].Stream].Head, cursor))
		}
	}
	if elapsed := m.Now - l.pathsAt; l.running != 0 && elapsed >= timing.BacklogInterval {
		l.reviewPaths(elapsed)
	}
	if len(l.waiting) > 0 && len(l.slow) > 0 {
		m.WakeAt(l.pathsAt + timing.BacklogInterval)
	}
}

func (l *Leader) reviewPaths(elapsed time.Duration) {
	graph := l.speculative.Graph
	l.pathsAt, l.slow = l.member.Now, nil
	var farthest time.Duration // values on their way to a runner and back are no queue
	for _, link := range l.servers {
		farthest = max(farthest, link.Peer.RoundTrip(l.member.Now))
	}
	for i, edge := range graph.Edges {
		room, limited := l.backlogs[i].Review(l.speculative.Flows[edge.Stream].Head, l.speculative.Cursors[i], elapsed, timing.BacklogTime+farthest)
		if !limited {
			continue
		}
		reader := &graph.Components[edge.Reader]
		if host, placed := l.speculative.View.Plan.HostOf(edge.Reader); placed && l.paused[reader.Name] == "" && !takesItsTime(reader) {
			l.slowDown(graph, graph.Streams[edge.Stream].Owner, slowPath{room, trickle, l.speculative.View.NameOf(host.Member) + " has more work than time"})
		}
	}
}

func (l *Leader) slowDown(graph *ledger.Graph, from int, limit slowPath) {
	if l.slow == nil {
		l.slow = map[int]*slowPath{}
	}
	graph.Upstream(from, func(c int) bool {
		tighter := l.slow[c] == nil || limit.room < l.slow[c].room
		if tighter {
			l.slow[c] = new(limit)
		}
		return tighter
	})
}

// takesItsTime reports whether a component runs the owner's own code. That may be slow by design, so
// its values wait on disk, within the Body's limit, and the other paths from the same input go on.
func takesItsTime(c *shape.Component) bool {
	return c.Edge == shape.Inner && (c.Kind == "script" || c.Kind == "wasm" ||
		slices.ContainsFunc(c.Needs, func(need string) bool { return strings.HasPrefix(need, "kind:") }))
}
