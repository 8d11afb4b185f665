package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/runner"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/edge"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/order"
	"github.com/hearthnet/bodyline/internal/lab/workload"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// OrderStory runs a random program under faults, and has package order judge the log. No seed chooses it.
// SharedStory is the same, with programs in which other sources share a connection with one whose paths meet.
// In those of PausedStory, a full Body pauses one of the sources of some timers.
const (
	OrderStory  = "order"
	SharedStory = "shared-connection"
	PausedStory = "paused-source"
)

func runOrder(config Config) Result {
	o := &ordering{entries: map[logPosition]loggedEntry{}, delivered: map[string]map[uint64]int64{}}
	o.Sent, o.Steps, o.Lasting, config.MQTT = map[string][]int64{}, order.Steps{}, map[order.Pause]bool{}, false
	o.Returns = map[order.Return]bool{}
	switch config.Story {
	case SharedStory:
		o.tell = func() { o.tellOf(order.DrawShared) }
	case PausedStory:
		o.tell, o.fillsOften = func() { o.tellOf(order.DrawPaused) }, true
	case EditStory:
		o.tell = (&editing{ordering: o}).tell
	default:
		o.tell = func() { o.tellOf(order.Draw) }
	}
	result := runStory(config, func(w *world) story {
		o.world, w.order = w, o
		return story{name: config.Story}
	})
	if result.Failure != "" {
		result.Failure += "\n" + o.text
	}
	return result
}

// ordering is such a run.
type ordering struct {
	*world
	tell    func()
	program *order.Program
	// text is the program as it began, and deployed as it is now, or will be once deploying is over.
	text      string
	deployed  *shape.Program
	deploying bool
	// resources is nil unless the program has devices to reach.
	resources edge.Resources
	// limit is the one that the Body is to have, and fillsOften is set if half of the faults are to lower that.
	limit      int64
	fillsOften bool
	order.Run
	// founded is the first state, and entries has all that any disk has had of the log.
	founded table
	entries map[logPosition]loggedEntry
	inputs  []*orderInput
	// delivered has what has come out of each output and sink, by number.
	delivered map[string]map[uint64]int64
	published []int64
	// count is the last value that was sent. judging is set while the kinds serve the judge.
	count   int64
	judging bool
}

type loggedEntry struct {
	data []byte
	// before is the term of the entry before, or 0 if no disk has shown that.
	before uint64
}

func (o *ordering) tellOf(draw func(*rand.Rand, *component.Registry) (*order.Program, error)) {
	o.gatherKinds(sink{o})
	var err error
	o.program, err = draw(o.random, o.kinds)
	o.must(err)
	o.begin()
	o.every(pick(&o.timeline, 150*ms, 500*ms, 1500*ms), o.sendSome)
	o.misbehave()
	o.comeToRest()
	o.judge()
}

func (o *ordering) gatherKinds(sink component.Effect) {
	o.tuning.PieceBytes = pick(&o.timeline, 0, 64)
	o.kinds = kinds.Builtin()
	o.must(o.kinds.Add(o.slowKind(), sinkKind(sink)))
}

// begin founds a Body with the program, and starts its clients.
func (o *ordering) begin() {
	w := o.world
	for _, name := range slices.Concat(o.program.Outputs, o.program.Sinks) {
		o.delivered[name] = map[uint64]int64{}
	}
	o.text = o.program.String()
	w.trace("the program", "is\n"+o.text)
	w.first = o.compile()
	o.Program, o.deployed, o.Kinds = w.first, w.first, w.kinds
	var err error
	w.workload, err = workload.Generate(workload.Reference, 0, 4) // It is never deployed, so the checker judges only the members.
	w.must(err)
	w.checker = history.New(w.workload)
	w.every(50*ms, w.tendNetwork)
	w.every(400*ms, w.survey)
	w.build(o.drawOffers())
	o.startClients()
}

func (o *ordering) compile() *shape.Program {
	compiled, err := program.Compile("order.hcl", []byte(o.program.Source()), o.kinds, nil)
	o.must(err)
	return compiled
}

// drawOffers leaves most capabilities to one host, so that its loss is an absence.
func (o *ordering) drawOffers() [][]string {
	offers := make([][]string, pick(&o.timeline, 3, 3, 4, 5))
	for i := range offers[:3] {
		offers[i] = []string{view.Storage}
	}
	for _, capability := range order.Capabilities {
		for _, i := range o.random.Perm(len(offers))[:pick(&o.timeline, 1, 1, 1, 2)] {
			offers[i] = append(offers[i], capability)
		}
	}
	return offers
}

// slowKind passes values on, and takes up to a second and a half over some.
func (o *ordering) slowKind() component.Kind {
	return component.Kind{Name: "slow", Standard: true, Unbounded: true, Build: func(b component.Builder) component.Processor {
		b.Port("", b.From())
		return component.ProcessFunc(func(ctx component.Context, _ int, v component.Value) error {
			if !o.judging && o.oneIn(8) {
				o.dawdle(o.between(0, pick(&o.timeline, 30*ms, 300*ms, 1500*ms)))
			}
			ctx.Emit(0, v)
			return nil
		})
	}}
}

func sinkKind(sink component.Effect) component.Kind {
	return component.Kind{Name: "sink", Standard: true, Build: func(b component.Builder) component.Processor {
		b.Effect(sink, component.EffectSpec{Actions: b.From(), Repeatable: true})
		return component.Relay{}
	}}
}

type sink struct{ *ordering }

func (s sink) Act(_ context.Context, site component.Site, action component.Action) ([]component.Value, error) {
	s.deliver(site.Component(), action.Seq, action.Value)
	return nil, nil
}

func (o *ordering) deliver(name string, seq uint64, v component.Value) {
	if first, repeated := o.delivered[name][seq]; repeated && first != v.Int() {
		o.fail("order: %s gave both %d and %d as number %d", name, first, v.Int(), seq)
	}
	o.delivered[name][seq] = v.Int()
}

// Witness is what a worker asks for as it starts a runner.
func (p *process) Witness() runner.Witness {
	if p.order == nil {
		return nil
	}
	return p.order.Steps.Witness(p.member.Program().Graph)
}

// ToldLasting follows a leader's answer that counts these pauses as lasting.
func (p *process) ToldLasting(epoch uint64, components []int) {
	for _, c := range components {
		if p.order != nil {
			p.order.Lasting[order.Pause{Epoch: epoch, Component: c}] = true
		}
	}
}

// ToldReturn follows a leader's word that only some of the pauses remain.
func (p *process) ToldReturn(epoch uint64, at int64, paused, remaining []int) {
	for _, c := range paused {
		if p.order != nil && !slices.Contains(remaining, c) {
			p.order.Returns[order.Return{Pause: order.Pause{Epoch: epoch, Component: c}, At: at}] = true
		}
	}
}

// keep notes entries that a disk has just put after others.
func (o *ordering) keep(before, entries []disk.Entry) {
	term := uint64(0)
	if len(before) > 0 {
		term = before[len(before)-1].Term
	}
	for _, entry := range entries {
		at, data := logPosition{entry.Index, entry.Term}, entry.Data
		if pb.EntryType(entry.Type) == pb.EntryConfChangeV2 {
			var change pb.ConfChangeV2
			o.must(proto.Unmarshal(data, &change))
			data = change.Context
		}
		o.entries[at], term = loggedEntry{slices.Clone(data), max(term, o.entries[at].before)}, entry.Term
	}
}

// orderInput sends one input's values, a batch at a time.
type orderInput struct {
	*ordering
	name   string
	sender record.Sender
	saved  int
	busy   bool
}

func (o *ordering) startClients() {
	for _, name := range o.program.Inputs {
		o.openSender(name)
	}
	for _, name := range o.program.Outputs {
		o.startReader(name, func(seq uint64, _ record.Chunk, v component.Value) { o.deliver(name, seq, v) })
	}
	o.await("the senders to open", settleLimit, func() bool { return len(o.inputs) == len(o.program.Inputs) })
}

func (o *ordering) openSender(input string) {
	o.command(record.Command{OpenSender: &record.OpenSender{Input: input, Nonce: o.random.Uint64()}}, func(result record.Result) {
		o.inputs = append(o.inputs, &orderInput{ordering: o, name: order.FirstName(input), sender: *result.Sender})
	})
}

// sendSome often sends to several inputs at once, which gives them one time.
func (o *ordering) sendSome() {
	for range pick(&o.timeline, 1, 1, 1, 2, 5) {
		if in := pick(&o.timeline, o.inputs...); !o.draining && o.count < 250 {
			o.count++
			o.Sent[in.name] = append(o.Sent[in.name], o.count)
			o.after(0, in.flush)
		}
	}
}

func (in *orderInput) flush() {
	values := in.Sent[in.name][in.saved:]
	if in.busy || len(values) == 0 {
		return
	}
	of := in.instance(in.program.Inputs[0]).Inbox // All have one type.
	batch := record.Send{Sender: in.sender.ID, TypeTag: graph.TypeTag(of.String()), First: uint64(in.saved + 1), Count: len(values)}
	for _, v := range values {
		batch.Values = wire.AppendBytes(batch.Values, of.Append(nil, component.Int(v)))
	}
	in.busy = true
	in.insist(func(p *process, done func() bool) {
		p.send(batch, true, func(receipt body.Receipt) {
			if receipt.Err == nil && done() {
				in.saved, in.busy = in.saved+len(values), false
				in.after(0, in.flush)
			}
		})
	})
}

// longestDrain allows for a slow component behind blocks that multiply their values, whose pace the senders must keep.
const longestDrain = 20 * time.Minute

// comeToRest waits until all that was sent has had its consequences, which waits in a row can put off.
func (o *ordering) comeToRest() {
	o.draining = true
	o.settle()
	o.await("the sends to be saved", longestDrain, func() bool {
		return !slices.ContainsFunc(o.inputs, func(in *orderInput) bool { return in.saved < len(o.Sent[in.name]) })
	})
	for quiet, deadline := 0, o.now+longestDrain; quiet < 2; quiet++ {
		o.wait(700 * ms)
		traffic := o.ask(body.Question{Traffic: true}).Traffic
		for c, ticks := range o.ticking() {
			if flow := traffic[o.deployed.Components[c].Name]; flow.Waiting > 0 || flow.Unacknowledged > 0 && o.deployed.Components[c].Edge == shape.Effect || flow.Timers > 0 && !ticks {
				quiet = -1
			}
		}
		if o.now > deadline {
			o.fail("stuck: the traffic is %+v", traffic)
		}
	}
}

// ticking marks the components whose timers an interval can keep setting.
func (o *ordering) ticking() (marked []bool) {
	g, err := graph.Decode(graph.EncodeProgram(o.deployed))
	o.must(err)
	for _, c := range g.Components {
		marked = append(marked, c.Kind == "interval")
	}
	g.Spread(marked)
	return marked
}

// savedLog returns the Body's first state and the leader's log, last entry first, once that is all saved.
func (o *ordering) savedLog() (*ledger.Ledger, []logPosition) {
	input := slices.IndexFunc(o.deployed.Components, func(c shape.Component) bool { return c.Kind == "input" })
	o.chores++
	o.command(record.Command{OpenSender: &record.OpenSender{Input: o.deployed.Components[input].Name, Nonce: 1}}, func(record.Result) { o.chores-- })
	o.await("a last entry", settleLimit, func() bool { return o.chores == 0 })
	kept := o.leader().drive.entries
	last := logPosition{kept[len(kept)-1].Index, kept[len(kept)-1].Term}
	o.wait(3 * time.Second)

	var log []logPosition
	for at := last; at.index > 1; at.index-- {
		log = append(log, at)
		if before := o.entries[at].before; before != 0 {
			at.term = before
			continue
		}
		for at.term > 0 && at.index > 2 && !o.hasEntry(logPosition{at.index - 1, at.term}) {
			at.term--
		}
	}
	founded, err := ledger.Open(snapshot{o.founded, new(drive)}, 0)
	o.must(err)
	return founded, log
}

func (o *ordering) judge() {
	founded, log := o.savedLog()
	o.judging, o.Trace = true, func(what ...any) { o.trace("the judge", what...) }
	judge, err := order.NewJudge(o.Run, founded)
	o.must(err)
	o.result.Order = judge.Tally
	for _, at := range slices.Backward(log) {
		if err := judge.Apply(at.term, o.entries[at].data); err != nil {
			o.must(fmt.Errorf("order: %w", err))
		}
	}
	// The broker may still have a long queue for the subscriber, which must then keep moving.
	for had := 0; o.program.Publishes && had < len(o.published) && len(o.published) < len(judge.Handed("say0"))+len(judge.Handed("say1")); {
		had = len(o.published)
		o.wait(time.Second)
	}
	if err := judge.Finish(o.delivered, o.published); err != nil {
		o.must(fmt.Errorf("order: %w", err))
	}
}

func (o *ordering) hasEntry(at logPosition) bool {
	_, has := o.entries[at]
	return has
}
