package limits

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/stall"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// trickle values may join a path in each half of a QueueTime while its reader is stuck on one value, so that
// a switch is not refused. Behind a reader that moves, senders take turns.
const trickle = 16

// Paths gives each input credit for what the components that it feeds can soon take. Its zero value is ready to use.
type Paths struct {
	// backlogs follow the edges of the program reviewed, and rooms its components.
	reviewed *graph.Graph
	backlogs []credit.Backlog
	rooms    []pathRoom
	// reviewedAt is the time of the last review, and trickledAt of the last that renewed the trickles.
	reviewedAt, trickledAt time.Duration
	draining               bool
}

// Traffic is what a review of the Paths goes by.
type Traffic struct {
	// Distance is the round trip to the farthest member.
	Now, Distance time.Duration
	// Crowded says that the leader's host is. Readers then take values in lumps, however much time they have.
	Crowded bool
	// Log includes the records that are not saved yet.
	Log *judge.Metadata
	// Paused and Waits are those of the Pauses.
	Paused map[string]string
	Waits  stall.Waits
}

// pathRoom is how many values a component may pass on until the next review, and the edge that limits it.
type pathRoom struct {
	values, trickled, edge int
	// drains is set while it works off an old backlog, which then only moves on to its readers, and drained if it was at the last review.
	drains, drained bool
}

// Slowed says why an input has no room for so many values now, or is empty.
func (p *Paths) Slowed(log *judge.Metadata, input, count int) string {
	if p.reviewed != log.Graph {
		return ""
	}
	room := p.rooms[input]
	if room.values > 0 || room.trickled+count <= trickle && p.backlogs[room.edge].Stuck() {
		return ""
	}
	host, _ := log.View.Plan.HostOf(p.reviewed.Edges[room.edge].Reader)
	return log.View.NameOf(host.Member) + " has more work than time"
}

// Admit takes so many values from the room of an input.
func (p *Paths) Admit(log *judge.Metadata, input, count int) {
	if p.reviewed != log.Graph {
		return
	}
	room := &p.rooms[input]
	if room.values <= 0 {
		room.trickled += count
	}
	room.values -= count
}

// Outdated reports whether a review is due even if no sends wait.
func (p *Paths) Outdated(program *graph.Graph, now time.Duration) bool {
	return p.reviewed != program || now-p.reviewedAt >= timing.QueueTime/4
}

// NextTrickle is when a review will next renew the trickles.
func (p *Paths) NextTrickle() time.Duration { return p.trickledAt + timing.QueueTime/2 }

// Review gives each input its room until the next one.
func (p *Paths) Review(f Traffic) {
	now, speculative, graph := f.Now, f.Log, f.Log.Graph
	if p.reviewed != graph {
		*p = Paths{reviewed: graph, backlogs: make([]credit.Backlog, len(speculative.Cursors)), rooms: make([]pathRoom, len(graph.Nodes)), reviewedAt: now}
		for i, edge := range graph.Edges {
			p.backlogs[i].Inherit(speculative.Flows[edge.Stream].Head, speculative.Cursors[i])
		}
	}
	elapsed, renew := now-p.reviewedAt, now-p.trickledAt >= timing.QueueTime/2
	if p.reviewedAt = now; renew {
		p.trickledAt = now
	}
	for c := range p.rooms {
		room := &p.rooms[c]
		if room.values, room.drains, room.drained = math.MaxInt, false, room.drains; renew {
			room.trickled = 0
		}
	}
	behind, old, trip := false, int64(0), f.Distance
	if f.Crowded {
		trip += timing.QueueTime
	}
	for i, edge := range graph.Edges {
		head, cursor, writer := speculative.Flows[edge.Stream].Head, speculative.Cursors[i], graph.Streams[edge.Stream].Owner
		held, most := int64(head-cursor), p.backlogs[i].Review(cursor, elapsed, trip)
		if p.rooms[writer].drains || held > 0 && p.backlogs[i].Drains() {
			if p.rooms[edge.Reader].drains = f.setsPace(edge.Reader); p.rooms[edge.Reader].drains && !f.Waits.Values[i].Begun {
				old += held
			}
		}
		// Further on, it is not known how many values one that enters will become.
		switch inbox := graph.Nodes[writer].Inbox == edge.Stream; {
		case !inbox && 2*held <= most:
		case f.setsPace(edge.Reader) && !f.Waits.Values[i].Begun && (inbox || !p.rooms[writer].drained):
			p.narrow(writer, int(min(most-held, math.MaxInt32)), i)
			behind = behind || !inbox
		default:
			p.backlogs[i].Inherit(head, cursor)
		}
	}
	p.draining = old > credit.OldBacklog
	for behind { // Readers come after their writers, except in loops.
		behind = false
		for _, edge := range slices.Backward(graph.Edges) {
			room := p.rooms[edge.Reader]
			behind = p.narrow(graph.Streams[edge.Stream].Owner, room.values, room.edge) || behind
		}
	}
}

// narrow gives a component less room, and reports whether it had more.
func (p *Paths) narrow(c, values, edge int) bool {
	room := &p.rooms[c]
	if values >= room.values {
		return false
	}
	room.values, room.edge = values, edge
	return true
}

// setsPace reports whether the inputs that feed a component wait for it.
func (f *Traffic) setsPace(c int) bool {
	plan, component := &f.Log.View.Plan, &f.Log.Graph.Components[c]
	_, placed := plan.HostOf(c)
	return placed && plan.Program == f.Log.Graph.Hash && f.Paused[component.Name] == "" && !takesItsTime(component)
}

// takesItsTime reports whether a component runs the owner's own code. That may be slow by design, so
// its values wait on disk, within the Body's limit, and the other paths from the same input go on.
func takesItsTime(c *shape.Component) bool {
	return c.Edge == shape.Inner && (c.Slow || slices.ContainsFunc(c.Needs, func(need string) bool { return strings.HasPrefix(need, "kind:") }))
}

// Draining reports whether a component is working off a backlog that built up while something was away.
func (p *Paths) Draining() bool { return p.draining }
