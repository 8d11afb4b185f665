package history

import (
	"hash/maphash"
	"slices"

	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// portWindow is how far apart two readers may be and still be compared value by value.
const portWindow = 1 << 14

// port remembers what a component recently emitted, according to whoever saw it first.
type port struct {
	name   string
	recent []sighting // by sequence number, modulo portWindow
	// digests sums up all that each output implies about the port, for readers that are further apart.
	digests map[*workload.Stage]uint64
	// skimmed is nil unless outputs may take its values in another order than taps see them.
	skimmed *skimmedPort
}

type sighting struct{ seq, mark uint64 }

// shareCommonPorts starts a port for each component with several readers, if more than one
// output can vouch for all that it emits.
func (c *Checker) shareCommonPorts() {
	readers := make([]int, len(c.program.Components))
	for _, component := range c.program.Components {
		for _, from := range component.From {
			readers[from]++
		}
	}
	witnesses := map[int][]*workload.Stage{}
	for _, o := range c.outputs {
		for _, route := range o.oracle.Routes {
			for _, stage := range route.Stages {
				at := stage.Component
				if stage.Whole && readers[at] > 1 && !slices.Contains(witnesses[at], stage) {
					witnesses[at] = append(witnesses[at], stage)
				}
			}
		}
	}
	for at, stages := range witnesses {
		for _, stage := range stages {
			if len(stages) > 1 {
				c.port(at).digests[stage] = 0
			}
		}
	}
}

func (c *Checker) port(at int) *port {
	if c.anyPorts = true; c.ports[at] == nil {
		c.ports[at] = &port{name: c.program.Components[at].Name, digests: map[*workload.Stage]uint64{}}
		if c.isSkimmed(at) {
			c.ports[at].skimmed = &skimmedPort{matched: map[int]places{}}
		}
	}
	return c.ports[at]
}

func (c *Checker) witness(p *port, seq, mark uint64, who string) {
	slot := int(seq % portWindow)
	if slot >= len(p.recent) {
		p.recent = append(p.recent, make([]sighting, slot+1-len(p.recent))...)
	}
	switch seen := &p.recent[slot]; {
	case seen.seq < seq:
		*seen = sighting{seq, mark}
	case seen.seq == seq:
		c.summary.Compared++
		if seen.mark != mark {
			c.violate(Disagreement, "%s and an earlier reader disagree on number %d of %s", who, seq, p.name)
		}
	}
}

func (c *Checker) finishPorts() {
	for _, p := range c.ports {
		if p != nil && !p.agreed() {
			c.violate(Disagreement, "the readers of %s saw its values in different orders", p.name)
		}
	}
}

func (p *port) agreed() bool {
	byCount := map[uint64]uint64{}
	for stage, digest := range p.digests {
		if other, ok := byCount[stage.Count]; ok && other != digest {
			return false
		}
		byCount[stage.Count] = digest
	}
	return true
}

var fingerprintSeed = maphash.MakeSeed()

func fingerprint(v *workload.Value) uint64 { return maphash.Comparable(fingerprintSeed, *v) }

// Tap is one watcher of what a component emits. It may miss values, but must agree with every
// other reader, and with the calculation, on those that it sees.
type Tap struct {
	checker    *Checker
	port       *port
	seq, epoch uint64
}

// Tap starts a watcher of the component with this name. A watcher that starts over is a new Tap.
func (c *Checker) Tap(from string) *Tap {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &Tap{checker: c, port: c.port(c.position(from))}
}

// Saw records the next value that the tap saw.
func (t *Tap) Saw(d Delivery) {
	c := t.checker
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.summary.Tapped++
	if d.Seq <= t.seq {
		c.violate(Sequence, "a tap on %s saw number %d after %d", t.port.name, d.Seq, t.seq)
	}
	if d.Epoch < t.epoch {
		c.violate(EpochBack, "a tap on %s saw epoch %d after %d", t.port.name, d.Epoch, t.epoch)
	}
	t.seq, t.epoch = d.Seq, d.Epoch
	v := &d.Value
	if v.Sender < 0 || v.Sender >= int64(len(c.senders)) || v.N < 1 || v.N > c.senders[v.Sender].sent() {
		c.violate(Phantom, "a tap on %s saw %s, which nobody sent", t.port.name, describe(v))
		return
	}
	c.senders[v.Sender].learn(v.N, arrived, "a tap")
	if c.witness(t.port, d.Seq, fingerprint(v), "a tap"); t.port.skimmed != nil {
		c.witnessSkimmed(t.port, v, places{tapped: d.Seq}, "a tap")
	}
}
