package broker

import (
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/unpack"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// twoOutputs is a program whose one input leads to a log and a siren.
type twoOutputs struct {
	noProgram
	// outboxes has a chunk for each value, by stream.
	outboxes map[int][]record.Chunk
}

const logOutput, sirenOutput = 1, 2

func newTwoOutputs(r *rig) twoOutputs {
	output := func(name string) shape.Component {
		return shape.Component{
			Name: name, Kind: "mqtt_out", Edge: shape.Effect, From: []shape.Link{{}}, Outbox: shape.BrokerOutbox, Broker: &shape.BrokerUse{},
		}
	}
	input := shape.Component{Name: "in", Kind: "input", Edge: shape.Input, Inbox: "int", Ports: []shape.Port{{Type: "int"}}}
	return twoOutputs{r.deploy(input, output("log"), output("siren")), map[int][]record.Chunk{}}
}

func (twoOutputs) Readable(int) bool { return true }
func (twoOutputs) Underway(int) iter.Seq2[int, record.Origin] {
	return func(func(int, record.Origin) bool) {}
}
func (twoOutputs) NewQueue(r unpack.Reader) *unpack.Queue { return new(unpack.Set).NewQueue(r) }

func (p twoOutputs) Read(outbox int, seq uint64, _ int) []record.Chunk {
	return p.outboxes[outbox][seq-1 : seq]
}

// put gives an output a value that is later than all before it.
func (p twoOutputs) put(output int, topic, payload string) {
	p.rig.tick(1)
	value := wire.AppendBytes(wire.AppendBool(nil, false), []byte(payload))
	value = wire.AppendBytes(wire.AppendBool(wire.AppendInt(value, 1), false), []byte(topic))
	outbox := p.meta.Graph.Nodes[output].Outbox
	p.meta.Flows[outbox].Head++
	chunk := record.Chunk{First: p.meta.Flows[outbox].Head, Count: 1, Time: p.rig.facts.Time, Values: wire.AppendBytes(nil, value)}
	p.outboxes[outbox] = append(p.outboxes[outbox], chunk)
}

// stepsUntilTheSiren puts a backlog in the log's outbox, and then one value in the siren's. It counts the steps until each is empty.
func stepsUntilTheSiren(t *testing.T, sirenTopic string) (siren, log int) {
	r := newRig(t)
	p := newTwoOutputs(r)
	for range 400 {
		p.put(logOutput, "out/log", strings.Repeat("x", 20_000))
	}
	p.put(sirenOutput, sirenTopic, "ON")
	r.broker = New(&r.saved, p, r.facts)
	waits := func(output int) bool {
		flow := &p.meta.Flows[p.meta.Graph.Nodes[output].Outbox]
		return flow.Acked < flow.Head
	}
	for steps := 1; slices.ContainsFunc([]int{logOutput, sirenOutput}, waits); steps++ {
		if waits(sirenOutput) {
			siren = steps
		}
		if waits(logOutput) {
			log = steps
		}
		if !r.step() || len(r.unsaved) == 0 {
			t.Fatal("the broker rests while an output has values")
		}
		for _, take := range r.nextStep().Takes {
			p.meta.Flows[take.Outbox].Acked = take.Through
		}
		r.commit()
	}
	return siren, log
}

// journal/bugs/broker-outputs-swap.md
func TestABacklogHoldsUpOnlyTheOutputsThatShareItsTopic(t *testing.T) {
	if siren, log := stepsUntilTheSiren(t, "out/siren"); siren > 2 || log < 10 {
		t.Errorf("on a topic of its own, the siren took %d steps, and the log %d", siren, log)
	}
	if siren, log := stepsUntilTheSiren(t, "out/log"); siren < log {
		t.Errorf("on the log's topic, the siren took %d steps, and the log %d", siren, log)
	}
}

// deploy returns a program of these components, with empty streams.
func (r *rig) deploy(components ...shape.Component) noProgram {
	g, err := graph.Decode(graph.EncodeProgram(&shape.Program{Components: components}))
	if err != nil {
		r.t.Fatal(err)
	}
	meta := &judge.Metadata{View: r.facts.View, Graph: g, Flows: make([]judge.StreamProgress, len(g.Streams))}
	for i := range meta.Flows {
		meta.Flows[i].ID = uint64(i)
	}
	return noProgram{rig: r, meta: meta}
}

// nextStep returns the oldest that is unsaved.
func (r *rig) nextStep() record.BrokerStep {
	reader := wire.NewReader(r.unsaved[0].Record[1:])
	step, _ := record.ReadBrokerStep(&reader)
	return step
}

// journal/bugs/broker-turn-after-an-outage.md
func TestAnOutputWaitsForAShorterPathOfItsTurnThatAnotherEpochNoted(t *testing.T) {
	r := newRig(t)
	ports, fromFork := []shape.Port{{Type: "int"}}, []shape.Link{{Component: 1}}
	output := func(name string) shape.Component {
		return shape.Component{Name: name, Kind: "mqtt_out", Edge: shape.Effect, From: fromFork, Outbox: shape.BrokerOutbox, Broker: &shape.BrokerUse{Topics: []shape.Topic{{Start: "hall"}}}}
	}
	input := shape.Component{Name: "in", Kind: "input", Edge: shape.Input, Inbox: "int", Ports: ports}
	program := r.deploy(input, shape.Component{Name: "fork", Kind: "map", From: []shape.Link{{}}, Ports: ports}, output("lamp"), output("log"))
	r.broker = New(&r.saved, twoOutputs{program, nil}, r.facts)

	turn := record.Origin{Time: r.facts.Time, Now: r.facts.Time, Seq: 1}
	longer, shorter := record.SavedOrigin{Origin: turn.Step(0).Step(0)}, turn.Step(1)
	shorter.Carried = record.Carried{Epoch: 1}
	lamp := &port{component: 2, chunks: []record.Chunk{{First: 1, Count: 1, Time: turn.Time, Origins: longer.AppendRun(nil, 1)}}}
	if _, waits := r.broker.olderThanNext(lamp, []underway{{origin: shorter, at: 1}}); !waits {
		t.Error("the longer path goes first")
	}
}
