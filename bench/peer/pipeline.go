package peer

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// Shapes lists the programs that the peer runs: separate paths of one length, with small values.
var Shapes = []workload.Shape{workload.Reference, workload.Deep, workload.Wide}

// Layout says how a program is laid over streams. All its paths share them.
type Layout struct {
	// Hops is the number of streams that a value passes through, or zero for one before each step.
	Hops int
	// Packed puts all the values that are waiting for a stream into one message.
	Packed bool
	// Pace is the least time between a stream's bursts. It trades latency for CPU.
	Pace time.Duration
}

// backlog is how many values may be under way before more are refused. It lets the reference load
// ride out an election, and is about a second's work at the layout's peak.
func (l Layout) backlog() int64 {
	if l.Packed {
		return 1 << 20
	}
	return 1 << 16
}

// pipeline is a deployed program, and its lab.Session.
type pipeline struct {
	program *workload.Program
	layout  Layout
	paths   []*path
	writers []*writer
	// underWay counts the values that were accepted and are not yet delivered.
	underWay atomic.Int64
	text     []byte
}

// path runs from an input to an output.
type path struct {
	// stages are the checker's own steps, in compiled Go, with a separate copy of their state.
	stages []*workload.Stage
	told   func(n int64, outcome history.Outcome)
	got    func(lab.Delivery)
	seq    uint64
}

func newPipeline(program *workload.Program, layout Layout) (*pipeline, error) {
	if !slices.Contains(Shapes, workload.Shape(program.Name)) {
		return nil, fmt.Errorf("the peer runs only the shapes %v, not %s", Shapes, program.Name)
	}
	p := &pipeline{program: program, layout: layout}
	for _, output := range program.Outputs {
		p.paths = append(p.paths, &path{stages: program.Oracle(output).Routes[0].Stages})
	}
	if steps := len(p.paths[0].stages); layout.Hops == 0 || layout.Hops > steps {
		p.layout.Hops = steps
	}
	return p, nil
}

// handler returns the work of a hop's reader. The last one delivers, and those before it share
// the other steps evenly.
func (p *pipeline) handler(hop int) func(message []byte) {
	inner, others := len(p.paths[0].stages)-1, p.layout.Hops-1
	first := hop * inner / max(1, others)
	if hop == others {
		return func(message []byte) { p.deliver(message, first) }
	}
	return func(message []byte) { p.forward(message, first, (hop+1)*inner/others, p.writers[hop+1]) }
}

func (p *pipeline) forward(message []byte, first, end int, next *writer) {
	next.mutex.Lock()
	for r := range records(message) {
		for _, stage := range p.paths[r.path].stages[first:end] {
			stage.Apply(&r.Value)
		}
		next.add(r)
	}
	next.mutex.Unlock()
	next.flush()
}

func (p *pipeline) deliver(message []byte, first int) {
	count := int64(0)
	for r := range records(message) {
		path := p.paths[r.path]
		for _, stage := range path.stages[first:] {
			stage.Apply(&r.Value)
		}
		path.seq++
		p.text = r.AppendJSON(p.text[:0])
		path.got(lab.Delivery{Seq: path.seq, Value: p.text})
		count++
	}
	p.underWay.Add(-count)
}

// saved tells the senders that the first stream holds a message.
func (p *pipeline) saved(message []byte) {
	for r := range records(message) {
		p.paths[r.path].told(r.N, history.Saved)
	}
}

// pathOf finds the path that has the named component at one of these ends.
func (p *pipeline) pathOf(name string, ends []int) (int, error) {
	if at, ok := p.program.Index(name); ok && slices.Contains(ends, at) {
		return slices.Index(ends, at), nil
	}
	return 0, fmt.Errorf("no path has %s at that end", name)
}

// Sender implements lab.Session.
func (p *pipeline) Sender(_ context.Context, input string, told func(int64, history.Outcome)) (func([]byte), error) {
	path, err := p.pathOf(input, p.program.Inputs)
	if err != nil {
		return nil, err
	}
	p.paths[path].told = told
	first, n := p.writers[0], int64(0)
	return func(json []byte) {
		n++
		value, err := workload.ParseValue(json)
		if err != nil || p.underWay.Load() >= p.layout.backlog() {
			told(n, history.Refused)
			return
		}
		p.underWay.Add(1)
		first.mutex.Lock()
		first.add(&record{path, value})
		first.mutex.Unlock()
		first.flush()
	}, nil
}

// Receive implements lab.Session.
func (p *pipeline) Receive(_ context.Context, output string, got func(lab.Delivery)) error {
	path, err := p.pathOf(output, p.program.Outputs)
	if err == nil {
		p.paths[path].got = got
	}
	return err
}
