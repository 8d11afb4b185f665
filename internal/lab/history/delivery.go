package history

import (
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// Delivery is one value as a reader got it.
type Delivery struct {
	Seq uint64
	// Epoch and Host say who wrote it. They are not checked if they are zero.
	Epoch uint64
	Host  string
	Value workload.Value
}

// Deliveries is consecutive values as a reader got them.
type Deliveries struct {
	First, Epoch uint64
	Host         string
	Values       []workload.Value
}

// Reader is the reader of one output.
type Reader struct {
	checker *Checker
	output  *output
}

// Reader returns the reader of the output with this name.
func (c *Checker) Reader(name string) Reader { return Reader{c, c.outputAt[c.position(name)]} }

// Delivered is Checker.Delivered for each value. It calls timed for those that should have come.
func (r Reader) Delivered(all Deliveries, now time.Duration, timed func(sent, now time.Duration)) {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	d := Delivery{Seq: all.First, Epoch: all.Epoch, Host: all.Host}
	for _, d.Value = range all.Values {
		if sent, ok := r.checker.delivered(r.output, &d, now); ok {
			timed(sent, now)
		}
		d.Seq++
	}
}

type output struct {
	at     int
	name   string
	oracle *workload.Oracle
	lanes  map[laneKey]*lane
	// latest is the lane of the last value, which came by latestRoute.
	latest      *lane
	latestRoute int64

	seq, epoch uint64
	host       string
	stalled    bool
}

type laneKey struct {
	route  *workload.Route
	sender int64
}

// Delivered records the next value that an output's reader got. A reader that reconnects resumes
// after the last one; whatever it is given again goes to a Tap on the output.
// It returns when the value was sent, unless the value should not have come.
func (c *Checker) Delivered(name string, d Delivery, now time.Duration) (sent time.Duration, ok bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.delivered(c.outputAt[c.position(name)], &d, now)
}

func (c *Checker) delivered(o *output, d *Delivery, now time.Duration) (sent time.Duration, ok bool) {
	name := o.name
	c.summary.Delivered++
	if d.Seq != o.seq+1 {
		c.violate(Sequence, "%s delivered number %d after %d", name, d.Seq, o.seq)
	}
	o.seq = d.Seq
	if d.Epoch != o.epoch || d.Host != o.host {
		c.changedWriter(o, d)
	}
	got := &d.Value
	l := o.laneOf(got)
	switch {
	case l == nil || got.N < 1 || got.N > l.sender.sent() || !l.route.Passes(got.N):
		c.violate(Phantom, "%s delivered %s at %d, which nobody sent that way", name, describe(got), d.Seq)
	case got.N <= l.last:
		c.violate(Repeated, "%s delivered value %d of %s at %d, in epoch %d, after value %d",
			name, got.N, l.sender, d.Seq, d.Epoch, l.last)
	default:
		l.advance(got.N)
		if want := c.replay(l, got.N); *got != want {
			c.violate(WrongResult, "%s delivered %s at %d, in epoch %d, not %s", name, describe(got), d.Seq, d.Epoch, describe(&want))
		}
		c.watch.delivered(l, got.N, now)
		return l.sender.times[got.N-l.sender.base-1], true
	}
	return 0, false
}

func (o *output) laneOf(v *workload.Value) *lane {
	if o.latest == nil || o.latestRoute != v.Route || o.latest.sender.ID != v.Sender {
		o.latest, o.latestRoute = o.lanes[laneKey{o.oracle.Route(v.Route), v.Sender}], v.Route
	}
	return o.latest
}

func (c *Checker) changedWriter(o *output, d *Delivery) {
	if d.Epoch < o.epoch {
		c.violate(EpochBack, "%s delivered number %d in epoch %d, after epoch %d", o.name, d.Seq, d.Epoch, o.epoch)
	}
	o.epoch, o.host = d.Epoch, d.Host
	if d.Host != "" {
		c.wrote(d.Epoch, o.at, d.Host)
	}
}

func (l *lane) advance(n int64) {
	for skipped := l.last + 1; skipped < n; skipped++ {
		if l.route.Passes(skipped) {
			l.sender.learn(skipped, passedOver, l.output.name)
		}
	}
	l.sender.learn(n, arrived, l.output.name)
	l.last = n
}

// replay calculates the lane's value n, and notes what each shared port must have carried for it.
func (c *Checker) replay(l *lane, n int64) workload.Value {
	v := l.sender.Value(n)
	for _, stage := range l.route.Stages {
		stage.Apply(&v)
		if !c.anyPorts {
			continue
		}
		if p := c.ports[stage.Component]; p != nil && stage.Whole {
			mark := fingerprint(&v)
			c.witness(p, stage.Count, mark, l.output.name)
			if digest, shared := p.digests[stage]; shared {
				p.digests[stage] = digest*0x100000001b3 + mark
			}
		}
	}
	return v
}

func describe(v *workload.Value) string {
	return fmt.Sprintf("{sender %d, n %d, route %d, hash %d, key %s, pad %.8q of %d}",
		v.Sender, v.N, v.Route, v.Hash, v.Key, v.Pad, len(v.Pad))
}
