package lab

import (
	"context"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// Waves is a client that handles many values at once. Callbacks come in order and do not block.
type Waves interface {
	// Sender is as for a Session. Its function may keep values back until Dispatch.
	Sender(ctx context.Context, input string, told func(first, last int64, outcome history.Outcome, reason string)) (func([]workload.Value), error)
	// Receive is as for a Session. The values are good only during the call, and an error says that one was garbled.
	Receive(ctx context.Context, output string, got func(history.Deliveries, error)) error
	// Dispatch sends what was kept back. It returns how long the client would now hold further values.
	Dispatch() time.Duration
}

// wavesOf returns the session's own Waves if it has them.
func wavesOf(session Session) Waves {
	if able, ok := session.(interface{ Waves() Waves }); ok {
		return able.Waves()
	}
	return oneByOne{session}
}

type oneByOne struct{ session Session }

func (o oneByOne) Sender(ctx context.Context, input string, told func(int64, int64, history.Outcome, string)) (func([]workload.Value), error) {
	send, err := o.session.Sender(ctx, input, func(n int64, outcome history.Outcome) { told(n, n, outcome, "") })
	var text []byte
	return func(values []workload.Value) {
		for i := range values {
			text = values[i].AppendJSON(text[:0])
			send(text)
		}
	}, err
}

func (o oneByOne) Receive(ctx context.Context, output string, got func(history.Deliveries, error)) error {
	one := make([]workload.Value, 1)
	return o.session.Receive(ctx, output, func(d Delivery) {
		var err error
		one[0], err = workload.ViewValue(d.Value)
		got(history.Deliveries{First: d.Seq, Epoch: d.Epoch, Host: d.Host, Values: one}, err)
	})
}

func (oneByOne) Dispatch() time.Duration { return 0 }

// Tally takes the figures of a Traffic. Times of values are their places in the schedule.
type Tally interface {
	Now() time.Duration
	// Sent is told how many deliveries a value should lead to.
	Sent(due, now time.Duration, deliveries int)
	Told(count int64, outcome history.Outcome, reason string)
	Delivered(due, now time.Duration)
}

// Traffic sends one program's inputs, and has everything that comes back checked.
type Traffic struct {
	program *workload.Program
	checker *history.Checker
	tally   Tally
	client  Waves
	feeds   []*feed // by position in the program
}

// feed is one input's sender. Only one Burst uses it, so the checker and the system number its values alike.
type feed struct {
	sender *history.Sender
	send   func([]workload.Value)
	due    []time.Duration
}

// NewTraffic returns a Traffic on which every input and output has yet to be opened.
func NewTraffic(program *workload.Program, checker *history.Checker, client Waves, tally Tally) *Traffic {
	t := &Traffic{program, checker, tally, client, make([]*feed, len(program.Components))}
	feeds := make([]feed, len(program.Inputs))
	for i, at := range program.Inputs {
		feeds[i].sender, t.feeds[at] = checker.Sender(program.Components[at].Name, ""), &feeds[i]
	}
	return t
}

// Open opens the input or output at this position in the program.
func (t *Traffic) Open(ctx context.Context, at int) (err error) {
	name := t.program.Components[at].Name
	if f := t.feeds[at]; f != nil {
		f.send, err = t.client.Sender(ctx, name, func(first, last int64, outcome history.Outcome, reason string) {
			f.sender.Told(first, last, outcome)
			t.tally.Told(last-first+1, outcome, reason)
		})
		return err
	}
	reader, timed := t.checker.Reader(name), t.tally.Delivered
	return t.client.Receive(ctx, name, func(d history.Deliveries, garbled error) {
		if garbled != nil {
			t.checker.Report(history.WrongResult, "from number %d on, %s delivered %v", d.First, name, garbled)
		} else {
			reader.Delivered(d, t.tally.Now(), timed)
		}
	})
}

// Burst gathers the inputs that are due, by feed. It is for one goroutine.
type Burst struct {
	feeds  []*feed
	values []workload.Value
}

// Add schedules a value for the input at this position.
func (b *Burst) Add(t *Traffic, at int, due time.Duration) {
	f := t.feeds[at]
	if f.due = append(f.due, due); len(f.due) == 1 {
		b.feeds = append(b.feeds, f)
	}
}

// Send sends all that was added, and returns how long the client would now hold further values.
func (b *Burst) Send(t *Traffic) time.Duration {
	now := t.tally.Now()
	for _, f := range b.feeds {
		n := f.sender.Sending(f.due...)
		b.values = b.values[:0]
		for _, due := range f.due {
			b.values = append(b.values, f.sender.Value(n))
			t.tally.Sent(due, now, f.sender.Reach(n))
			n++
		}
		f.send(b.values)
		f.due = f.due[:0]
	}
	b.feeds = b.feeds[:0]
	return t.client.Dispatch()
}
