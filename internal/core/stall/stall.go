// Package stall works out what must wait because a component does not run.
//
// A component that has no host, or is paused, may have saved values or timers in front of it. Later values
// that depend on those must not overtake them, and values that have nothing to do with them must go on.
// A wait is always for something earlier, so none is circular.
// The answer is a pure function of the log. See journal/bugs/disarmed-alarm-fires.md.
package stall

import (
	"bytes"
	"math"
	"math/big"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Stops says which components of a program do not run.
type Stops struct {
	Graph *graph.Graph
	Plan  *view.Plan
	// Paused lists, in order, the components that wait for room, in the Body or in its error stream.
	Paused []int
	// Lasting lists, in order, those of them that the Body's working off its backlogs will not set going.
	Lasting []int
}

// Has reports whether a component does not run.
func (s Stops) Has(c int) bool {
	_, paused := slices.BinarySearch(s.Paused, c)
	return paused || !s.IsPlaced(c)
}

// IsPlaced reports whether a component has a host.
func (s Stops) IsPlaced(c int) bool {
	_, placed := s.Plan.HostOf(c)
	return placed
}

// holdsUp reports whether a component is stopped, and others may have to wait for it. Nothing waits for a device, a clock
// or a loop, whose values enter the order only as it emits them, or for a component that emits nothing.
// But the readings and answers that a device has saved, and the timers of the others, are waited for if their paths could change places otherwise.
func (s Stops) holdsUp(c int) bool {
	if !s.Has(c) {
		return false
	}
	spec := &s.Graph.Components[c]
	closesLoop := slices.ContainsFunc(spec.From, func(link shape.Link) bool { return link.Component >= c })
	isInput := spec.Edge == shape.Input || spec.Edge == shape.Source && spec.Broker != nil // The broker's messages enter the order as they are saved.
	isClock := spec.Edge == shape.Inner && (len(spec.From) == 0 || closesLoop || spec.FollowsOnly())
	bypass := s.Graph.Bypass(c)
	if exposed := bypass.Exposed && s.Graph.Language >= graph.ChoicesSince; spec.Inbox != "" && (bypass.Awaited || exposed) || isClock && exposed {
		return true
	}
	return isInput || spec.Edge == shape.Inner && len(spec.Ports) > 0 && !isClock
}

// Downstream marks the components that a stopped one may hold up. It returns nil if there are none.
func (s Stops) Downstream() []bool { return s.after(s.holdsUp) }

// after marks the components that are downstream of a stopped one that counts. It returns nil if there are none.
func (s Stops) after(counts func(c int) bool) (marked []bool) {
	if len(s.Paused) == 0 && bytes.IndexByte(s.Plan.Placement, 0) < 0 {
		return nil
	}
	for c := range s.Graph.Nodes {
		for from := range s.Graph.Before(c) {
			if marked != nil && marked[from] || counts(from) {
				if marked == nil {
					marked = make([]bool, len(s.Graph.Nodes))
				}
				marked[c] = true
			}
		}
	}
	return marked
}

// Wait says that nothing later than an origin may be taken until a component runs again.
type Wait struct {
	After record.Origin
	For   int
	// Begun is set if the first value on the edge, or the component's first timer, is later.
	Begun bool
	// MayEnd is set if another source's value can end the wait sooner. Whoever waits must then ask again.
	MayEnd bool
}

// Waits has the waits of values and of withheld present values, by edge, and of timers, by component.
type Waits struct {
	Values, Presents, Timers map[int]Wait
	// Resumes has, by component, the first turn in which anything that is stuck can come out of it.
	Resumes map[int]record.Turn
}

// stuck is a value or timer that cannot go on until the component cause runs again.
type stuck struct {
	origin record.Origin
	cause  int
	// It stems from one of the sources of the component behind. That is None in the inbox of an input that has no host,
	// which must not silence the watchdog of the device that it stands for.
	behind int
	// edge is the one by which it will reach the component in hand.
	edge int
	// passable is set from a join on that was told to let others pass it, and for what waits for such a one.
	// unguarded is set for those of them that may have come through that join themselves.
	passable, unguarded bool
	// unwatched is set once it has left an input without a host, for a join where all sources wait. Only a value that
	// does wait there, and so is stuck itself, must keep a watchdog from firing.
	unwatched bool
	standing  standing
	// mayGo is set for a value whose own wait MayEnd.
	mayGo bool
}

// search goes through a program's components, each after those that it reads.
type search struct {
	Stops
	Waits
	log *ledger.Speculative
	// sources has, for each component, a bit for each source that its values may stem from.
	sources    []big.Int
	reaches    []reach
	leeways    []leeway
	joinsLater []bool
	// freeDelays is nil unless a pause is lasting, and guarded unless there is any.
	freeDelays, guarded []bool
	funnels, ways       []shape.Funnel
	// owed has, for each component, what is stuck and will come out of it.
	owed [][]stuck
	// stuckRivals has the first that is known of each component.
	stuckRivals map[int]stuck
}

// Find returns the waits as the log stands.
func (s Stops) Find(log *ledger.Speculative) Waits {
	downstream := s.Owed()
	if downstream == nil {
		return Waits{}
	}
	g, n := s.Graph, len(s.Graph.Nodes)
	f := search{
		Stops: s, log: log, sources: make([]big.Int, n), reaches: make([]reach, n), leeways: make([]leeway, n), stuckRivals: map[int]stuck{},
		joinsLater: beforeJoins(g), funnels: shape.Funnels(g.Components), ways: shape.Ways(g.Components),
	}
	if len(s.Paused) > 0 {
		f.guarded = g.Guarded()
	}
	if len(s.Lasting) > 0 {
		f.freeDelays = g.FreeDelays()
	}
	for c := range n {
		f.findSources(c)
		f.findReach(c)
		f.findLeeway(c)
	}
	for again := true; again; again = f.findRivals() {
		f.Waits, f.owed = Waits{map[int]Wait{}, map[int]Wait{}, map[int]Wait{}, map[int]record.Turn{}}, make([][]stuck, n)
		for c := range n {
			if downstream[c] || s.Has(c) {
				f.visit(c)
			}
		}
	}
	return f.Waits
}

// findSources counts an effect as the source of its answers. No value stems from a setting.
func (f *search) findSources(c int) {
	sources := &f.sources[c]
	if spec := &f.Graph.Components[c]; spec.Edge != shape.Effect {
		for input, link := range spec.From {
			if link.Component < c && !spec.IsSetting(input) {
				sources.Or(sources, &f.sources[link.Component])
			}
		}
	}
	if sources.Sign() == 0 {
		sources.SetBit(sources, c, 1)
	}
}

func (f *search) visit(c int) {
	spec, edges := &f.Graph.Components[c], f.links(c)
	if spec.Edge == shape.Effect && f.Has(c) { // Only its answers go on.
		edges = nil
	}
	var all, own []stuck
	for _, edge := range edges {
		for _, s := range f.owed[f.writer(edge)] {
			s.edge = edge
			all = append(all, s)
		}
	}
	switch {
	case f.holdsUp(c):
		own = f.stuckAt(c, edges)
		all = append(all, own...)
	case f.Has(c): // Nothing waits for it, but timers go ahead of what it will bring.
		f.findResume(c, edges, f.stuckAt(c, edges))
		return
	default:
		all = f.holdValues(c, edges, all)
		f.holdPresents(edges, all)
		f.holdTimers(c, all)
		all = f.awaitRival(c, all)
	}
	if spec.Edge != shape.Effect || f.Has(c) {
		f.findResume(c, edges, own)
		f.passOn(c, all)
	}
}

// links returns the edges by which a component reads others, except round a loop.
func (f *search) links(c int) (edges []int) {
	for input := range f.Graph.Components[c].From {
		if edge := f.Graph.Nodes[c].In + input; !f.Graph.ClosesLoop(edge) {
			edges = append(edges, edge)
		}
	}
	return edges
}

func (f *search) writer(edge int) int { return f.Graph.Streams[f.Graph.Edges[edge].Stream].Owner }

// stuckAt returns what is in front of a stopped component, and the start value that it has yet to give, if that has paths to keep in order.
// A gate needs no more than the deploy has told it.
func (f *search) stuckAt(c int, edges []int) (found []stuck) {
	for _, edge := range edges {
		if origin, waits := f.log.Waiting(edge); waits {
			found = append(found, stuck{origin: origin, cause: c, behind: f.writer(edge)})
		}
	}
	if node := f.Graph.Nodes[c]; node.Inbox != graph.None && (f.IsPlaced(c) || !Reenters(f.Graph, c)) {
		if origin, waits := f.log.Waiting(node.In + node.Ins - 1); waits {
			behind := graph.None
			if f.IsPlaced(c) {
				behind = c
			}
			found = append(found, stuck{origin: origin, cause: c, behind: behind})
		}
	}
	if origin, known := BeforeTimers(f.log, c); known {
		found = append(found, stuck{origin: origin, cause: c, behind: c})
	}
	account := &f.log.Accounts[c]
	owesStart := f.Graph.Components[c].Begins && !account.Begun && account.Version == 0
	if owesStart && f.Graph.Bypass(c).Tied && f.Graph.Language >= graph.ChoicesSince {
		found = append(found, stuck{origin: record.Origin{Time: f.log.Beginning(c), Seq: record.BeginSeq}, cause: c, behind: c})
	}
	return found
}

// BeforeTimers returns the last origin that is sure to go before all of a component's timers, if it has any.
func BeforeTimers(log *ledger.Speculative, c int) (origin record.Origin, known bool) {
	due, known := EarliestDue(&log.Metadata, c)
	origin = record.Through(max(due, math.MinInt64+1) - 1)
	// One that was overdue when it was set goes after all that stems from the call that set it.
	if account := &log.Accounts[c]; account.Last.Seq != 0 {
		last := account.Last.Origin().Corrected(&log.View.Clock, account.ClockEpoch)
		if last.Depth = math.MaxUint64; last.Compare(&origin) > 0 {
			origin = last
		}
	}
	return origin, known
}

// holdValues finds the waits of a running component's edges, and adds the values that wait to what is stuck.
// Each of those can hold up further edges in turn.
func (f *search) holdValues(c int, edges []int, all []stuck) []stuck {
	if node := f.Graph.Nodes[c]; node.Inbox != graph.None && (f.funnels[c] != shape.NoFunnel || f.guarded != nil && f.guarded[c]) {
		edges = append(edges, node.In+node.Ins-1)
	}
	for known := 0; known < len(all); {
		known = len(all)
		slices.SortStableFunc(all, earliestFirst)
		for _, edge := range edges {
			first := slices.IndexFunc(all[:known], func(s stuck) bool {
				return s.edge != edge && (f.holdsAll(c, s) || f.writer(edge) != c && f.holdsEdge(edge, s))
			})
			if first < 0 || f.Values[edge].Begun {
				continue
			}
			wait := Wait{After: all[first].origin, For: all[first].cause, MayEnd: f.mayEnd(c, all[first])}
			if origin, waits := f.waitingFor(edge, &wait.After); waits && origin.Compare(&wait.After) > 0 {
				wait.Begun, all = true, append(all, stuck{origin: origin, cause: wait.For, behind: f.writer(edge), edge: edge, passable: all[first].passable, mayGo: wait.MayEnd,
					unguarded: all[first].unguarded && f.leeways[f.writer(edge)].released.Sign() != 0})
			}
			f.Values[edge] = wait
		}
	}
	return all
}

// holdsEdge reports whether an edge must wait for what is stuck on another, so that a source's paths keep their order.
func (f *search) holdsEdge(edge int, s stuck) bool {
	keepsItsPlace := s.standing != overtaken || f.keepsOrder(f.Graph.Edges[edge].Reader)
	return keepsItsPlace && f.mayFollow(f.asSeenBy(edge, s), edge) && !f.goesOn(edge, s)
}

func earliestFirst(a, b stuck) int { return a.origin.Compare(&b.origin) }

func (f *search) shareASource(a, b int) bool {
	return a != graph.None && new(big.Int).And(&f.sources[a], &f.sources[b]).Sign() != 0
}

// holdTimers has a component's timers wait for the earliest of what is stuck, which may move or cancel them. They go on if
// the component has other sources to serve, leads to no comparison and is not guarded. Those of a free delay
// also do in a lasting pause, since they may be what makes room. See journal/bugs/timer-passes-its-cancel.md.
func (f *search) holdTimers(c int, all []stuck) {
	insists := f.freeDelays == nil || !f.freeDelays[c]
	first := slices.IndexFunc(all, func(s stuck) bool {
		if s.unwatched && f.ways[c] == shape.WatchedFunnel && f.Graph.Components[c].Kind == "watchdog" {
			return false
		}
		return (insists || !f.lasts(s)) && (waitsAt(f.ways[c], s) || f.guards(c, s) || s.behind != graph.None && f.sources[s.behind].Cmp(&f.sources[c]) == 0)
	})
	if first >= 0 {
		_, begun := f.timersAfter(c, all[first].origin)
		f.Timers[c] = Wait{After: all[first].origin, For: all[first].cause, Begun: begun, MayEnd: all[first].mayGo}
	}
}

// timersAfter is BeforeTimers, if a component's first timer goes after an origin. It may be due at that origin's very time.
func (f *search) timersAfter(c int, after record.Origin) (origin record.Origin, are bool) {
	origin, known := BeforeTimers(f.log, c)
	if !known || origin.Compare(&after) >= 0 {
		return origin, known
	}
	own, _ := firstTimer(f.log, c)
	return after, own.Compare(&after) > 0
}

// firstTimer returns the place that a component's first timer has by when it is due.
func firstTimer(log *ledger.Speculative, c int) (origin record.Origin, known bool) {
	due, known := log.FirstDue(c)
	return record.Origin{Time: due, Seq: record.TimerSeq, Tie: uint64(c) << 32}, known
}

// lasts reports whether something is stuck because of a lasting pause.
func (f *search) lasts(s stuck) bool {
	_, lasting := slices.BinarySearch(f.Lasting, s.cause)
	return lasting && f.IsPlaced(s.cause)
}

// isCutOff reports whether a component's only source is the input without a host in which something is stuck.
// Only settings can then wait there, so its silence is that input's own.
func (f *search) isCutOff(c int, s stuck) bool {
	return !f.IsPlaced(s.cause) && len(f.Graph.Components[s.cause].From) == 0 && f.sources[c].Cmp(&f.sources[s.cause]) == 0
}

// passOn notes what a component's readers may have to wait for. Of those that would hold up the same, the earliest is enough.
func (f *search) passOn(c int, all []stuck) {
	type likeness struct {
		behind                                int
		lasting, guarded, passable, unwatched bool
		standing                              standing
	}
	seen := map[likeness]bool{}
	slices.SortStableFunc(all, earliestFirst)
	for _, s := range all {
		if s.standing = f.standingAfter(c, s); f.isCutOff(c, s) {
			s.behind = graph.None
		} else if f.holdsAll(c, s) { // all of its sources now wait
			s.behind, s.unwatched = c, s.unwatched || s.behind == graph.None
		}
		if f.Graph.Components[c].IfStuck == shape.Pass {
			s.passable, s.unguarded = true, true
		}
		if like := (likeness{s.behind, f.lasts(s), f.guards(c, s), s.passable, s.unwatched, s.standing}); !seen[like] {
			seen[like], f.owed[c] = true, append(f.owed[c], s)
		}
	}
}
