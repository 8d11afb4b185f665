package history

import (
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/internal/core/prefetch"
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

// Delivered is Checker.Delivered for each value. It appends when those that should have come were sent.
func (r Reader) Delivered(all Deliveries, now time.Duration, sent []time.Duration) []time.Duration {
	r.checker.mutex.Lock()
	defer r.checker.mutex.Unlock()
	habit := &r.checker.replaying
	if r.checker.delivering.begins(&r.output.deliveredIn) {
		habit.Begin()
		r.checker.fetchSenders()
	}
	prefetch.Note(habit, r.output)
	r.checker.number(r.output, all.First, len(all.Values), all.Epoch, all.Host)
	if l := r.output.latest; l != nil {
		l.route.Prefetch(len(all.Values), habit)
	}
	for i := range all.Values {
		if at, ok := r.checker.delivered(r.output, all.First+uint64(i), &all.Values[i], now); ok {
			sent = append(sent, at)
		}
	}
	return sent
}

// output has first what each delivery needs, since a wave finds it in no cache.
type output struct {
	seq, epoch  uint64
	deliveredIn waves
	host        string
	// latest is the lane of the last value, which came from latestSender by latestRoute.
	latest                    *lane
	latestSender, latestRoute int64
	first                     lane

	name    string
	at      int
	oracle  *workload.Oracle
	lanes   map[laneKey]*lane
	stalled bool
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
	o := c.outputAt[c.position(name)]
	c.number(o, d.Seq, 1, d.Epoch, d.Host)
	return c.delivered(o, d.Seq, &d.Value, now)
}

// number checks what consecutive deliveries have in common.
func (c *Checker) number(o *output, first uint64, count int, epoch uint64, host string) {
	if count == 0 {
		return
	}
	c.summary.Delivered += int64(count)
	if first != o.seq+1 {
		c.violate(Sequence, "%s delivered number %d after %d", o.name, first, o.seq)
	}
	if o.seq = first + uint64(count) - 1; epoch == o.epoch && host == o.host {
		return
	}
	if epoch < o.epoch {
		c.violate(EpochBack, "%s delivered number %d in epoch %d, after epoch %d", o.name, first, epoch, o.epoch)
	}
	if o.epoch, o.host = epoch, host; host != "" {
		c.wrote(epoch, o.at, host)
	}
}

func (c *Checker) delivered(o *output, seq uint64, got *workload.Value, now time.Duration) (sent time.Duration, ok bool) {
	switch l := o.laneOf(got); {
	case l == nil || got.N < 1 || got.N > l.sender.sent() || !l.route.Passes(got.N):
		c.violate(Phantom, "%s delivered %s at %d, which nobody sent that way", o.name, describe(got), seq)
	case got.N <= l.last:
		c.violate(Repeated, "%s delivered value %d of %s at %d, in epoch %d, after value %d",
			o.name, got.N, l.sender, seq, o.epoch, l.last)
	default:
		l.advance(got.N)
		if want := c.replay(l, got.N); *got != want {
			c.violate(WrongResult, "%s delivered %s at %d, in epoch %d, not %s", o.name, describe(got), seq, o.epoch, describe(&want))
		}
		c.watch.delivered(l, got.N, now)
		return l.sender.notes[got.N-l.sender.base-1].sent(), true
	}
	return 0, false
}

func (o *output) laneOf(v *workload.Value) *lane {
	if o.latest == nil || o.latestRoute != v.Route || o.latestSender != v.Sender {
		o.latest, o.latestSender, o.latestRoute = o.lanes[laneKey{o.oracle.Route(v.Route), v.Sender}], v.Sender, v.Route
	}
	return o.latest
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
