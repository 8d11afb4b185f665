package hosts

import (
	"context"
	"sync"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// Waves is the public client as lab.Waves. The two clients may be the same.
type Waves struct {
	Senders, Readers *bodyline.Client
	// Timeout is the senders', or zero for the usual one.
	Timeout time.Duration
}

// Waves makes a Load send and receive Go values, many at once.
func (s Session) Waves() lab.Waves { return Waves{Senders: s.Client, Readers: s.Client} }

func (a apart) Waves() lab.Waves { return Waves{Senders: a.Client, Readers: a.readers.Client} }

// Sender implements lab.Waves.
func (w Waves) Sender(ctx context.Context, input string, told func(int64, int64, history.Outcome, string)) (func([]workload.Value), error) {
	sender, err := w.Senders.Sender(ctx, input, bodyline.SenderOptions{RefuseWhenFull: true, Timeout: w.Timeout, OnOutcomes: func(o bodyline.Outcomes) {
		told(int64(o.First), int64(o.Last), history.Outcome(o.Outcome), o.Reason)
	}})
	return func(values []workload.Value) { bodyline.Queue(sender, values) }, err
}

var decoded = sync.Pool{New: func() any { return new([]workload.Value) }}

// Receive implements lab.Waves.
func (w Waves) Receive(ctx context.Context, output string, got func(history.Deliveries, error)) error {
	_, err := w.Readers.Receiver(ctx, output, bodyline.ReceiverOptions{HandleAll: func(d bodyline.Deliveries) {
		values := decoded.Get().(*[]workload.Value)
		defer decoded.Put(values)
		var err error
		*values, err = bodyline.Decode((*values)[:0], d)
		got(history.Deliveries{First: d.First, Epoch: d.Epoch, Host: d.Host, Values: *values}, err)
	}})
	return err
}

// Dispatch implements lab.Waves.
func (w Waves) Dispatch() time.Duration { return w.Senders.Dispatch() }
