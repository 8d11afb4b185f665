package graph

import (
	"bytes"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// None stands for no stream or no component.
const None = -1

// ErrorStream is the position of the error stream in every Graph.
const ErrorStream = 0

// Graph numbers a program's streams and connections. It is immutable.
type Graph struct {
	// Program has neither Source nor Files, which only building needs. See Whole.
	*shape.Program
	Hash    ident.Hash
	Nodes   []Node
	Streams []Stream
	Edges   []Edge
	// UsesBroker is set if any component uses the Body's MQTT broker.
	UsesBroker bool
	// Kin has the outputs whose paths meet there.
	Kin shape.Kin
	// HearsErrors and HearsTroubles are nil unless the program reads that stream.
	HearsErrors, HearsTroubles *shape.Listener
	byName                     map[string]int
	// ports repeats what a step needs of Streams, and readers all their Readers, in few lines of cache.
	ports   []port
	readers []int32
	// branches, unless nil, has BranchOf each edge.
	branches []int
	// bypasses is nil unless some join is bypassed.
	bypasses []shape.Bypass
	// compared, unless nil, marks the components whose values are judged by those of others.
	compared []bool
	sorts    bool
}

// Node locates one component's streams and connections.
type Node struct {
	// Its Outs streams start at Out: the ports, then any outbox.
	Out, Outs int
	// Its Ins edges start at In: the links, then any inbox.
	In, Ins       int
	Inbox, Outbox int
}

// Stream is a port, an inbox or an outbox.
type Stream struct {
	Owner   int
	Type    string
	Readers []int // positions in Edges
}

type port struct {
	// The stream's edges are Graph.readers[first:end].
	owner, first, end int32
	inbox, outbox     bool
	notices, readings bool
	// effect and broker are those of the owner.
	effect, broker bool
}

// Edge connects a stream to one component that reads it.
type Edge struct{ Stream, Reader int }

// Empty is the Graph of a Body before its first deploy.
var Empty = &Graph{Program: &shape.Program{}, Streams: []Stream{{Owner: None}}, ports: []port{{owner: None}}}

func decodeGraph(hash ident.Hash, data []byte) (*Graph, error) {
	g := &Graph{Program: &shape.Program{}, Hash: hash, Streams: []Stream{{Owner: None}}}
	// To grow the list would leave three times its size as garbage.
	g.Components = slices.Grow(g.Components, min(bytes.Count(data, []byte(`"kind":`)), shape.MaxComponents))
	if err := json.Unmarshal(data, g.Program); err != nil {
		return nil, fmt.Errorf("unreadable program: %w", err)
	}
	if len(g.Components) > shape.MaxComponents {
		return nil, fmt.Errorf("a program has at most %d components", shape.MaxComponents)
	}
	g.Source, g.Files = "", nil
	g.Complete()
	g.Nodes = make([]Node, len(g.Components))
	g.byName = make(map[string]int, len(g.Components))
	types := map[string]string{}
	for c := range g.Components {
		if err := g.addStreams(c, types); err != nil {
			return nil, err
		}
	}
	for c := range g.Components {
		if err := g.addEdges(c); err != nil {
			return nil, err
		}
	}
	g.Streams, g.Edges = slices.Clone(g.Streams), slices.Clone(g.Edges) // without the room to grow in
	if err := g.numberBranches(); err != nil {
		return nil, err
	}
	g.listPorts()
	g.Kin = shape.FindKin(g.Components)
	g.findOrder()
	g.HearsErrors, g.HearsTroubles = g.Listeners()
	return g, nil
}

func (g *Graph) listPorts() {
	g.ports, g.readers = make([]port, len(g.Streams)), make([]int32, 0, len(g.Edges))
	for s, stream := range g.Streams {
		p := port{owner: int32(stream.Owner), first: int32(len(g.readers))}
		for _, edge := range stream.Readers {
			g.readers = append(g.readers, int32(edge))
		}
		if p.end = int32(len(g.readers)); stream.Owner != None {
			node, owner := &g.Nodes[stream.Owner], &g.Components[stream.Owner]
			p.inbox, p.outbox = s == node.Inbox, s == node.Outbox
			p.effect, p.broker = owner.Edge == shape.Effect, owner.Broker != nil
			p.notices, p.readings = p.inbox && owner.Notices, s == node.Out && node.Inbox != None && owner.Edge == shape.Source && len(owner.Ports) > 0
		}
		g.ports[s] = p
	}
}

// Owner returns the component that a stream belongs to, or None for the error stream.
func (g *Graph) Owner(stream int) int { return int(g.ports[stream].owner) }

// IsInbox reports whether a stream is filled from outside the graph.
func (g *Graph) IsInbox(stream int) bool { return g.ports[stream].inbox }

// ReadersOf returns the edges that read a stream, in order. The caller must not modify them.
func (g *Graph) ReadersOf(stream int) []int32 {
	return g.readers[g.ports[stream].first:g.ports[stream].end]
}

func (g *Graph) addStreams(c int, types map[string]string) error {
	component := &g.Components[c]
	if _, taken := g.byName[component.Name]; taken || component.Name == shape.Errors && !component.Hears {
		return fmt.Errorf("the name %q is taken", component.Name)
	}
	g.byName[component.Name] = c
	add := func(text *string) int {
		if *text == "" {
			return None
		}
		// Most streams repeat a few long type names; one copy of each keeps an idle Body small.
		if types[*text] == "" {
			types[*text] = *text
		}
		*text = types[*text]
		g.Streams = append(g.Streams, Stream{Owner: c, Type: *text})
		return len(g.Streams) - 1
	}
	node := &g.Nodes[c]
	node.Out = len(g.Streams)
	for p := range component.Ports {
		if add(&component.Ports[p].Type) == None {
			return fmt.Errorf("a port of %q has no type", component.Name)
		}
	}
	node.Outbox = add(&component.Outbox)
	node.Outs = len(g.Streams) - node.Out
	node.Inbox = add(&component.Inbox)

	takes := component.Hears || component.Edge == shape.Input || component.Edge == shape.Source
	gives := component.Edge == shape.Output || component.Edge == shape.Effect
	if takes && node.Inbox == None || gives != (node.Outbox != None) {
		return fmt.Errorf("%q lacks the inbox or outbox that its kind implies", component.Name)
	}
	if g.UsesBroker = g.UsesBroker || component.Broker != nil; !component.FitsBroker() {
		return fmt.Errorf("%q lacks the types of the MQTT broker that it uses", component.Name)
	}
	return nil
}

func (g *Graph) addEdges(c int) error {
	node := &g.Nodes[c]
	node.In = len(g.Edges)
	connect := func(stream int) {
		g.Streams[stream].Readers = append(g.Streams[stream].Readers, len(g.Edges))
		g.Edges = append(g.Edges, Edge{Stream: stream, Reader: c})
		node.Ins++
	}
	for _, link := range g.Components[c].From {
		if link.Component < 0 || link.Component >= len(g.Nodes) ||
			link.Port < 0 || link.Port >= len(g.Components[link.Component].Ports) {
			return fmt.Errorf("%q reads a port that does not exist", g.Components[c].Name)
		}
		connect(g.Nodes[link.Component].Out + link.Port)
	}
	if node.Inbox != None {
		connect(node.Inbox)
	}
	return nil
}

// Index returns the position of the component with this name.
func (g *Graph) Index(name string) (int, bool) {
	c, ok := g.byName[name]
	return c, ok
}

// Port returns the stream of a component's port, or None.
func (g *Graph) Port(component, port string) int {
	if c, ok := g.byName[component]; ok {
		for p := range g.Components[c].Ports {
			if g.Components[c].Ports[p].Name == port {
				return g.Nodes[c].Out + p
			}
		}
	}
	return None
}

// Outbox returns the stream of a component's outbox, or None.
func (g *Graph) Outbox(component string) int {
	if component == shape.Errors {
		return ErrorStream
	}
	if c, ok := g.byName[component]; ok {
		return g.Nodes[c].Outbox
	}
	return None
}

// IsOutbox reports whether a stream is read from outside the graph.
func (g *Graph) IsOutbox(stream int) bool {
	return stream == ErrorStream || g.ports[stream].outbox
}

// Upstream calls visit for component c and those whose values can reach it. It goes no further
// up from a component for which visit returns false.
func (g *Graph) Upstream(c int, visit func(c int) bool) {
	for queue := []int{c}; len(queue) > 0; queue = queue[1:] {
		if visit(queue[0]) {
			for _, link := range g.Components[queue[0]].From {
				queue = append(queue, link.Component)
			}
		}
	}
}

// TypeTag is the short form of a type that a send carries, so that values encoded for one
// program are not read by another.
func TypeTag(text string) uint32 { return crc32.ChecksumIEEE([]byte(text)) }

func (n Node) Edges(yield func(edge int) bool) {
	for edge := n.In; edge < n.In+n.Ins && yield(edge); edge++ {
	}
}

// TouchesWorld reports whether the program has a source or an effect.
func (g *Graph) TouchesWorld() bool {
	for c := range g.Components {
		if edge := g.Components[c].Edge; edge == shape.Source || edge == shape.Effect {
			return true
		}
	}
	return false
}

// HasOrigins reports whether anything goes by the origins of a stream's values.
func (g *Graph) HasOrigins(stream int) bool {
	return !g.IsOutbox(stream) || g.ports[stream].effect
}

// Prefetch brings what a step reads of the graph into the processor's cache.
func (g *Graph) Prefetch() {
	prefetch.Slice(g.ports)
	prefetch.Slice(g.readers)
	prefetch.Slice(g.Edges)
}

func (g *Graph) TypesRead(c int) (types []string) {
	for _, link := range g.Components[c].From {
		types = append(types, g.Components[link.Component].Ports[link.Port].Type)
	}
	return types
}

// HasReadings reports whether a stream is the main port of a source.
func (g *Graph) HasReadings(stream int) bool { return g.ports[stream].readings }

// IsEffects reports whether a stream belongs to an effect.
func (g *Graph) IsEffects(stream int) bool { return g.ports[stream].effect }

// TakesNotices reports whether a stream is the inbox of a source that sends notices among its readings.
func (g *Graph) TakesNotices(stream int) bool { return g.ports[stream].notices }

// IsBrokers reports whether there is such a stream, and its component uses the Body's MQTT broker.
func (g *Graph) IsBrokers(stream int) bool {
	return stream < len(g.ports) && g.ports[stream].broker
}
