package lab

import (
	"context"
	"slices"
	"sync"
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
	// Sent is told how many deliveries each value should lead to.
	Sent(due []time.Duration, deliveries []int, now time.Duration)
	Told(count int64, outcome history.Outcome, reason string)
	Delivered(due []time.Duration, now time.Duration)
}

// Traffic sends one program's inputs, and has everything that comes back checked.
type Traffic struct {
	program *workload.Program
	checker *history.Checker
	tally   Tally
	client  Waves
	feeds   []feed // as Program.Inputs
}

// feed is one input's sender. Only one Burst uses it, so the checker and the system number its values alike.
type feed struct {
	sender *history.Sender
	send   func([]workload.Value)
}

// NewTraffic returns a Traffic on which every input and output has yet to be opened.
func NewTraffic(program *workload.Program, checker *history.Checker, client Waves, tally Tally) *Traffic {
	t := &Traffic{program, checker, tally, client, make([]feed, len(program.Inputs))}
	for i, at := range program.Inputs {
		t.feeds[i].sender = checker.Sender(program.Components[at].Name, "")
	}
	return t
}

// Open opens the input or output at this position in the program.
func (t *Traffic) Open(ctx context.Context, at int) (err error) {
	name := t.program.Components[at].Name
	if input := slices.Index(t.program.Inputs, at); input >= 0 {
		sender := t.feeds[input].sender
		t.feeds[input].send, err = t.client.Sender(ctx, name, func(first, last int64, outcome history.Outcome, reason string) {
			sender.Told(first, last, outcome)
			t.tally.Told(last-first+1, outcome, reason)
		})
		return err
	}
	reader := t.checker.Reader(name)
	return t.client.Receive(ctx, name, func(d history.Deliveries, garbled error) {
		if garbled != nil {
			t.checker.Report(history.WrongResult, "from number %d on, %s delivered %v", d.First, name, garbled)
			return
		}
		due, now := times.Get().(*[]time.Duration), t.tally.Now()
		*due = reader.Delivered(d, now, (*due)[:0])
		t.tally.Delivered(*due, now)
		times.Put(due)
	})
}

var times = sync.Pool{New: func() any { return new([]time.Duration) }}

// Burst gathers the values that are due for one Traffic after another. It is for one goroutine.
type Burst struct {
	// due is by input, and inputs lists those that have any.
	due        [][]time.Duration
	inputs     []int
	values     []workload.Value
	deliveries []int
}

// Add schedules a value for the input at this place in Program.Inputs.
func (b *Burst) Add(input int, due time.Duration) {
	if input >= len(b.due) {
		b.due = append(b.due, make([][]time.Duration, input+1-len(b.due))...)
	}
	if b.due[input] = append(b.due[input], due); len(b.due[input]) == 1 {
		b.inputs = append(b.inputs, input)
	}
}

// Send sends all that was added, and returns how long the client would now hold further values.
func (b *Burst) Send(t *Traffic) time.Duration {
	now := t.tally.Now()
	for _, input := range b.inputs {
		f, due := t.feeds[input], b.due[input]
		first := f.sender.Sending(due...)
		b.values, b.deliveries = slices.Grow(b.values[:0], len(due))[:len(due)], b.deliveries[:0]
		f.sender.Values(b.values, first)
		for n := first; n < first+int64(len(due)); n++ {
			b.deliveries = append(b.deliveries, f.sender.Reach(n))
		}
		t.tally.Sent(due, b.deliveries, now)
		f.send(b.values)
		b.due[input] = due[:0]
	}
	b.inputs = b.inputs[:0]
	return t.client.Dispatch()
}
