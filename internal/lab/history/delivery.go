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
	return r.checker.delivered(r.output, all.First, all.Values, now, sent)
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
	if times := c.delivered(o, d.Seq, []workload.Value{d.Value}, now, make([]time.Duration, 0, 1)); len(times) > 0 {
		return times[0], true
	}
	return 0, false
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

// runValues of one lane are calculated together, stage by stage, so that the processor need not wait for each step of one.
const runValues = 32

// delivered checks an output's values from number seq on, and appends when those that should have come were sent.
func (c *Checker) delivered(o *output, seq uint64, values []workload.Value, now time.Duration, sent []time.Duration) []time.Duration {
	var room [runValues]workload.Value
	for len(values) > 0 {
		l, count := o.laneOf(&values[0]), 1
		switch got := &values[0]; {
		case l == nil || !l.carries(got.N):
			c.violate(Phantom, "%s delivered %s at %d, which nobody sent that way", o.name, describe(got), seq)
		case got.N <= l.last:
			c.violate(Repeated, "%s delivered value %d of %s at %d, in epoch %d, after value %d",
				o.name, got.N, l.sender, seq, o.epoch, l.last)
		default:
			count = l.advance(values[:min(len(values), runValues)])
			run, want := values[:count], room[:count]
			c.replay(l, run, want)
			for i := range run {
				if run[i] != want[i] {
					c.violate(WrongResult, "%s delivered %s at %d, in epoch %d, not %s", o.name, describe(&run[i]), seq+uint64(i), o.epoch, describe(&want[i]))
				}
				sent = append(sent, l.sender.notes[run[i].N-l.sender.base-1].sent())
			}
			c.watch.delivered(l, run, now)
		}
		seq, values = seq+uint64(count), values[count:]
	}
	return sent
}

func (o *output) laneOf(v *workload.Value) *lane {
	if o.latest == nil || o.latestRoute != v.Route || o.latestSender != v.Sender {
		o.latest, o.latestSender, o.latestRoute = o.lanes[laneKey{o.oracle.Route(v.Route), v.Sender}], v.Sender, v.Route
	}
	return o.latest
}

// carries reports whether its sender has sent a value n that takes this route.
func (l *lane) carries(n int64) bool { return 1 <= n && n <= l.sender.sent() && l.route.Passes(n) }

// advance takes the first value, and those after it that may follow it along the lane. It returns how many that is.
func (l *lane) advance(values []workload.Value) (count int) {
	for ; count < len(values); count++ {
		v := &values[count]
		if v.Sender != values[0].Sender || v.Route != values[0].Route || v.N <= l.last || !l.carries(v.N) {
			break
		}
		for skipped := l.last + 1; skipped < v.N; skipped++ {
			if l.route.Passes(skipped) {
				l.sender.learn(skipped, passedOver, l.output.name)
			}
		}
		l.sender.learn(v.N, arrived, l.output.name)
		l.last = v.N
	}
	return count
}

// replay calculates what a run of the lane's values should be, and notes what each shared port must have carried for them.
func (c *Checker) replay(l *lane, run, want []workload.Value) {
	for i := range run {
		want[i].N = run[i].N
	}
	c.program.Fill(want, l.sender.input, l.sender.ID)
	for _, stage := range l.route.Stages {
		before := stage.Count
		if stage.ApplyAll(want); !c.anyPorts || c.ports[stage.Component] == nil || !stage.Whole {
			continue
		}
		p := c.ports[stage.Component]
		for i := range want {
			if stage.Skimmed {
				c.witnessSkimmed(p, &want[i], places{taken: before + uint64(i) + 1}, l.output.name)
				continue
			}
			mark := fingerprint(&want[i])
			c.witness(p, before+uint64(i)+1, mark, l.output.name)
			if digest, shared := p.digests[stage]; shared {
				p.digests[stage] = digest*0x100000001b3 + mark
			}
		}
	}
}

func describe(v *workload.Value) string {
	return fmt.Sprintf("{sender %d, n %d, route %d, hash %d, key %s, pad %.8q of %d}",
		v.Sender, v.N, v.Route, v.Hash, v.Key, v.Pad, len(v.Pad))
}
