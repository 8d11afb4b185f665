package runner

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/briefing"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/keepsake"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/tracer"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// memory is a disk.State without snapshots.
type memory struct {
	disk.State
	pairs map[string][]byte
}

func (m memory) Get(key []byte) ([]byte, error) { return bytes.Clone(m.pairs[string(key)]), nil }

func (m memory) between(lo, hi []byte) (keys []string) {
	for key := range m.pairs {
		if key >= string(lo) && key < string(hi) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func (m memory) Keys(lo, hi []byte, visit func(key []byte) bool) error {
	return m.Scan(lo, hi, func(key, _ []byte) bool { return visit(key) })
}

func (m memory) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	for _, key := range m.between(lo, hi) {
		if !visit([]byte(key), m.pairs[key]) {
			break
		}
	}
	return nil
}

func (m memory) Write(changes []disk.Change) error {
	for _, c := range changes {
		if delete(m.pairs, string(c.Key)); c.Value != nil {
			m.pairs[string(c.Key)] = bytes.Clone(c.Value)
		}
		if c.End != nil {
			for _, key := range m.between(c.Key, c.End) {
				delete(m.pairs, key)
			}
		}
	}
	return nil
}

// world is a leader with a real ledger and speculative state, a replica that lags, and runners on slow lines.
type world struct {
	// built builds an earlier program.
	built func(encoded []byte) handover.Built
	testing.TB
	random *rand.Rand
	config Config
	now    int64
	clock  time.Duration
	down   briefing.Span
	// trips counts the trips that runners have made to the leader for keys.
	trips int
	// outings counts their errands.
	outings int
	// far takes away their replicas, and has the leader give all the keys that they ask for.
	far bool
	// traced gives each runner a Tracer.
	traced bool
	// placement, unless nil, is that of the next plan.
	placement []byte
	// Each plan leaves out one component in away, unless that is zero. paused is what the leader holds in the present plan.
	away   int
	paused []int
	// lasting is set if those pauses will not end as backlogs are worked off.
	lasting bool
	// slowToHold is set while the leader has yet to notice that a paused component has gone on.
	slowToHold bool
	// frozen is set while a host of the plan is left out of sites. Others then ask about it again and again, so only time ends their pauses.
	frozen bool

	disk           memory
	saved, replica *ledger.Ledger
	speculative    *ledger.Speculative
	// log holds the record at each index from 2 on, saved or not.
	log        []proposal
	checkpoint *ledger.Checkpoint
	written    bool

	sender uint64
	sites  []*site
}

type proposal struct {
	record []byte
	time   int64
	// saved, unless nil, is called once the record is.
	saved func()
}

const term = 2

func newWorld(t testing.TB, seed uint64, config Config) *world {
	w := &world{TB: t, random: rand.New(rand.NewPCG(seed, 1)), config: config, disk: memory{pairs: map[string][]byte{}}}
	found := record.Found{Founder: view.Member{Name: "a", Offers: []string{view.Storage}, Newest: version.Newest}}
	var err error
	w.saved, err = ledger.New(w.disk, 0, found, 0)
	w.must(err)
	w.replica, err = ledger.New(memory{}, 0, found, 0)
	w.must(err)
	w.must(w.saved.BeginCheckpoint().Write(w.disk))
	w.restart()
	return w
}

func (w *world) must(err error) {
	if w.Helper(); err != nil {
		w.Fatal(err)
	}
}

func (w *world) propose(record []byte, saved func()) record.Result {
	w.speculative.Time = w.now
	before := w.takenByPaused()
	result, rejection := w.speculative.Apply(record)
	if w.Helper(); rejection != nil {
		w.Fatal(rejection)
	}
	w.log = append(w.log, proposal{record, w.now, saved})
	if w.takenByPaused() != before && !w.slowToHold {
		w.pause(w.paused...)
	}
	return result
}

func (w *world) takenByPaused() (taken uint64) {
	for e, edge := range w.speculative.Graph.Edges {
		if slices.Contains(w.paused, edge.Reader) {
			taken += w.speculative.Cursors[e] + w.speculative.Accounts[edge.Reader].Version
		}
	}
	return taken
}

func (w *world) command(c record.Command) record.Result {
	return w.propose(w.speculative.Encode(c), nil)
}

func (w *world) last() uint64 { return uint64(len(w.log)) + 1 }

// apply takes a ledger up to an index.
func (w *world) apply(l *ledger.Ledger, index uint64) {
	for l.Index < index {
		entry := wire.AppendBytes(record.BeginEntry(nil, w.log[l.Index-1].time, 0), w.log[l.Index-1].record)
		l.Apply(l.Index+1, term, entry, func(_ record.Result, rejection *record.Rejection) {
			if rejection != nil {
				w.Fatalf("the tip accepted what the log rejects: %v", rejection)
			}
		})
	}
	l.Tidy()
	w.must(l.Err())
}

func (w *world) save(index uint64) {
	for w.saved.Index < index {
		saved := w.log[w.saved.Index-1].saved
		if w.apply(w.saved, w.saved.Index+1); saved != nil {
			saved()
		}
	}
	w.speculative.Tidy()
}

// advanceCheckpoint begins, writes or ends one, so that other things happen in between.
func (w *world) advanceCheckpoint() {
	switch {
	case w.checkpoint == nil:
		w.checkpoint, w.written = w.saved.BeginCheckpoint(), false
	case !w.written:
		w.must(w.checkpoint.Write(w.disk))
		w.written = true
	default:
		w.saved.EndCheckpoint(w.checkpoint)
		w.checkpoint = nil
	}
}

// restart loses all that is unsaved or only in memory.
func (w *world) restart() {
	w.log, w.checkpoint = w.log[:w.saved.Index-1], nil
	var err error
	w.saved, err = ledger.Open(w.disk, 0)
	w.must(err)
	w.apply(w.saved, w.last())
	w.speculative = ledger.NewSpeculative(w.saved, term)
}

// deploy starts a program whose input is named "in".
func (w *world) deploy(program *shape.Program, instances []component.Instance, hosts int, discard ...string) {
	w.command(record.Command{Deploy: &record.Deploy{Program: program, Discard: discard}})
	w.config.Instances = instances
	w.sender = w.command(record.Command{OpenSender: &record.OpenSender{Input: "in"}}).Sender.ID
	w.replan(hosts)
}

// replan places the components at random. Steps that are still on their way are lost.
func (w *world) replan(hosts int) { w.correct(hosts, 0) }

// place is replan with a host for each component, counting from 1, or 0 for none.
func (w *world) place(hosts ...byte) {
	w.placement = hosts
	w.replan(int(slices.Max(hosts)))
}

// correct is replan with a step of the time.
func (w *world) correct(hosts int, by time.Duration) {
	w.now += int64(by)
	v := w.speculative.View
	plan := &view.Plan{Epoch: v.Plan.Epoch + 1, Term: term, Program: v.Program, Retiming: &view.Retiming{By: int64(by)}}
	for boot := range hosts {
		plan.Hosts = append(plan.Hosts, view.Host{Member: 1, Boot: uint64(boot + 1)})
	}
	for range w.speculative.Graph.Nodes {
		host := byte(1 + w.random.IntN(hosts))
		if w.away > 0 && len(plan.Placement) > 0 && w.random.IntN(w.away) == 0 {
			host = 0
		}
		plan.Placement = append(plan.Placement, host)
	}
	if w.placement != nil {
		plan.Placement, w.placement = w.placement, nil
	}
	w.command(record.Command{Plan: plan})
	w.save(w.last())
	estates, before := map[view.Host]Estate{}, map[view.Host]*site{}
	for _, s := range w.sites {
		estates[s.Host], before[s.Host] = s.Leave(), s
	}
	w.sites, w.paused = nil, nil
	back := w.returned()
	for _, host := range plan.Hosts {
		s := &site{world: w, stores: w.random.IntN(2) == 0 && !w.far, supplies: map[uint64]*supply{}}
		config := w.config
		config.Link, config.Graph, config.Plan, config.Host, config.Clock = s, w.saved.Graph, plan, host, w.saved.View.Clock
		start := briefing.AppendStart(nil, w.saved, &w.saved.View.Plan, host, w.random.IntN(3) == 0 && !w.far, w.now, w.down)
		config.Version = cmp.Or(config.Version, version.Newest)
		config.Earlier, config.Estate = map[int]handover.Built{}, estates[host]
		keepsakes := keepsake.Box{}
		if old := before[host]; old != nil {
			keepsakes, s.errands = old.Keepsakes, slices.DeleteFunc(old.errands, func(e *outing) bool { return e.then == nil })
		}
		for _, e := range s.errands {
			s.await(e)
		}
		if config.Keepsakes == nil {
			config.Keepsakes = keepsakes
		}
		config.Retries = config.Graph.Language != 0 // the components of a graph that was not compiled panic on purpose
		for picture, encoded := range briefing.EarlierPrograms(start) {
			config.Earlier[picture] = w.built(encoded)
		}
		if w.traced {
			config.Tracer = new(tracer.Tracer)
			config.Tracer.Begin(config.Graph, config.Instances, 1<<20)
		}
		var err error
		s.Runner, err = New(config, start)
		w.must(err)
		s.Returned = back
		w.sites = append(w.sites, s)
	}
}

// returned is the Return that a leader would tell of now.
func (w *world) returned() briefing.Return {
	return briefing.ReturnAt(w.now, w.speculative)
}

// pause has the leader hold some components, which each host hears of in its own time.
func (w *world) pause(components ...int) {
	if slices.ContainsFunc(w.paused, func(c int) bool { return !slices.Contains(components, c) }) {
		back := w.returned()
		for _, s := range w.sites {
			s.down = append(s.down, func() { s.Returned = back })
		}
	}
	w.paused = components
	for _, s := range w.sites {
		s.down = append(s.down, func() { s.Hold(components) })
	}
}

// send appends values to the input, in their binary form.
func (w *world) send(values ...[]byte) {
	c, _ := w.speculative.Graph.Index("in")
	send := record.Send{
		Sender: w.sender, TypeTag: graph.TypeTag(w.speculative.Graph.Components[c].Inbox), First: w.sent() + 1, Count: len(values),
	}
	for _, value := range values {
		send.Values = wire.AppendBytes(send.Values, value)
	}
	w.propose(send.Append(nil), nil)
}

func (w *world) sent() uint64 { return w.speculative.Senders[w.sender].Cursor }

// settle runs everything until nothing is left to do, timers included.
func (w *world) settle() { w.runUntil(math.MaxInt64) }

// runUntil is settle, but does not wait for timers that are due after a time.
func (w *world) runUntil(end int64) {
	for busy, idle := true, 0; busy; idle++ {
		if w.saved.Index < w.last() {
			idle = 0
		} else if idle > 1000 {
			w.Fatal("the runners are busy, but take no step")
		}
		busy = false
		w.now += 3
		w.save(w.last())
		for _, s := range w.sites {
			s.pump()
			s.hurry()
			due, timed := s.NextTimer()
			busy = busy || timed && due <= end || s.Ready(w.now) || len(s.up)+len(s.down)+len(s.aside) > 0
			pass(&s.down, len(s.down))
			s.Round(w.now)
			pass(&s.up, len(s.up))
		}
	}
}

// outbox returns all the values of an output, or of the error stream.
func (w *world) outbox(name string) (values [][]byte) {
	stream := w.saved.Graph.Outbox(name)
	for uint64(len(values)) < w.saved.Flows[stream].Head {
		chunks := w.saved.Read(stream, uint64(len(values))+1, 1<<10, nil)
		if len(chunks) == 0 || chunks[0].First != uint64(len(values))+1 {
			w.Fatalf("%s lacks value %d", name, len(values)+1)
		}
		values = slices.AppendSeq(values, wire.Each(chunks[0].Values))
	}
	return values
}

// site is one host: a Runner, and the Link that it has.
type site struct {
	*Runner
	world    *world
	stores   bool
	up, down []func()
	// aside holds the pieces that have yet to join up.
	aside      []func()
	supplies   map[uint64]*supply
	savedSteps uint64
	// errands go on when a plan ends their Runner.
	errands []*outing
}

// outing is an errand. Each of its functions is nil once it has been called.
type outing struct {
	work, then func()
	worked     bool
}

type supply struct {
	stream, credit int
	next           uint64
}

// pass delivers the first messages of one direction of a line.
func pass(queue *[]func(), count int) {
	for ; count > 0 && len(*queue) > 0; count-- {
		first := (*queue)[0]
		(*queue)[0], *queue = nil, (*queue)[1:]
		first()
	}
}

func (s *site) pump() {
	w := s.world
	if s.Defect() != nil {
		w.Fatal(s.Defect())
	}
	if len(s.aside) > 0 && w.random.IntN(2) == 0 {
		s.up, s.aside = append(s.up, s.aside[0]), s.aside[1:]
	}
	for _, id := range slices.Sorted(maps.Keys(s.supplies)) {
		for f := s.supplies[id]; f.credit > 0 && f.next <= w.speculative.Flows[f.stream].Head; {
			chunks := w.speculative.Read(f.stream, f.next, f.credit, nil)
			if len(chunks) == 0 {
				w.Fatalf("value %d of stream %d is gone", f.next, f.stream)
			}
			for _, chunk := range chunks {
				f.next, f.credit = chunk.Last()+1, f.credit-len(chunk.Values)
				s.down = append(s.down, func() { w.must(s.Feed(id, chunk)) })
			}
		}
	}
}

func (s *site) Open(feed uint64, stream int, next uint64, credit int) {
	s.up = append(s.up, func() { s.supplies[feed] = &supply{stream, credit, next} })
}

func (s *site) Credit(feed uint64, bytes int) {
	s.up = append(s.up, func() { s.supplies[feed].credit += bytes })
}

func (s *site) Close(feed uint64) { s.up = append(s.up, func() { delete(s.supplies, feed) }) }

func (s *site) Step(step *record.Step) int {
	record := step.Append(nil)
	s.up = append(s.up, func() {
		s.world.propose(record, func() {
			s.savedSteps++
			steps, index := s.savedSteps, s.world.saved.Index
			s.down = append(s.down, func() { s.Saved(steps, index) })
		})
	})
	return len(record)
}

// Ship sends each span as a piece, in its own time.
func (s *site) Ship(record []byte) {
	w := s.world
	s.aside = append(s.aside, func() {
		w.propose(record, func() {
			index := w.saved.Index
			s.down = append(s.down, func() { s.Shipped(index) })
		})
		s.down = append(s.down, s.Landed)
	})
}

func (s *site) Read(c int, key string, floor uint64) ([]byte, bool) {
	if replica := s.world.replica; s.stores && replica.Index >= floor {
		return replica.State(c, []byte(key)), true
	}
	return nil, false
}

// Fetch answers only some of the keys, as a leader does when they are large.
func (s *site) Fetch(c int, keys []string) {
	if s.world.trips++; !s.world.far {
		keys = keys[:1+s.world.random.IntN(len(keys))]
	}
	keys = slices.Clone(keys)
	s.up = append(s.up, func() {
		var asked, stored [][]byte
		for _, key := range keys {
			asked, stored = append(asked, []byte(key)), append(stored, s.world.saved.State(c, []byte(key)))
		}
		s.down = append(s.down, func() { s.Fetched(c, asked, stored) })
	})
}

func (s *site) Ask(question []byte) {
	s.up = append(s.up, func() {
		w := s.world
		source := briefing.Source{Saved: w.saved, Speculative: w.speculative, Host: s.Host, Held: w.paused, Now: w.speculative.LastTurn.Through(w.now)}
		if w.lasting {
			source.Lasting = w.paused
		}
		answer, ok := source.Answer(question)
		s.down = append(s.down, func() {
			if !ok || !s.Answered(answer) {
				w.Fatal("a question or its answer makes no sense")
			}
		})
	})
}

// hurry ends the pauses between questions, since the world's time hardly moves.
func (s *site) hurry() {
	for _, u := range s.inquirers {
		early := u.dueTimer() != nil && u.dueTimer().order > s.now // by leastTick, so only time can end its wait
		polls := u.waitMayEnd && len(u.waiting) == 0               // for as long as its wait lasts
		if u.blocked && !u.asking && u.askAt > s.now && !s.world.frozen && !early && !polls {
			u.askAt = 0
			u.setAlarm()
			s.wake(u)
		}
	}
}

// Apart takes as long as messages from the leader do, to start and again to end.
func (s *site) Apart(work, then func()) {
	e := &outing{work: work, then: then}
	s.world.outings++
	s.errands = append(slices.DeleteFunc(s.errands, func(e *outing) bool { return e.then == nil }), e)
	s.await(e)
}

func (s *site) await(e *outing) {
	s.down = append(s.down, func() {
		if work := e.work; work != nil {
			e.work = nil
			work()
			e.worked = true
		}
		s.down = append(s.down, func() {
			if then := e.then; then != nil && e.worked {
				e.then = nil
				then()
			}
		})
	})
}

// Now makes some turns look slow, so that readers of one stream drift apart.
func (s *site) Now() time.Duration {
	if s.world.random.IntN(4) == 0 {
		s.world.clock += time.Duration(s.world.random.IntN(int(errandTime)))
	}
	return s.world.clock
}
