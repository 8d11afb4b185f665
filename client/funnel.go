package client

import (
	"context"
	"sync"

	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Funnel is a sender that many callers share, each of whom waits for the outcome of its own value.
type Funnel struct {
	sender *Sender
	// sending keeps waiting in the order of the values.
	sending sync.Mutex
	mu      sync.Mutex
	waiting []chan<- Outcome
}

// OpenFunnel opens one on an input. That takes a majority.
func OpenFunnel(ctx context.Context, c *Client, input string) (f *Funnel, err error) {
	c.mu.Lock()
	c.funnelled = true
	c.mu.Unlock()
	f = &Funnel{}
	f.sender, err = c.Sender(ctx, input, SenderOptions{OnOutcome: func(o Outcome) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.waiting[0] <- o
		f.waiting[0], f.waiting = nil, f.waiting[1:]
	}})
	return f, err
}

// Send sends the JSON that read gives for the input's type. read is called at the value's turn, and its error refuses the value.
func (f *Funnel) Send(read func(*value.Type) ([]byte, error)) Outcome {
	outcome := make(chan Outcome, 1)
	f.sending.Lock()
	f.mu.Lock()
	f.waiting = append(f.waiting, outcome)
	f.mu.Unlock()
	var text []byte
	f.sender.send(1, true, func(typ *value.Type, dst []byte, _ int) (_ []byte, err error) {
		if text, err = read(typ); err != nil {
			return dst, err
		}
		return fromJSON(typ, dst, text)
	}, func(int) ([]byte, error) { return text, nil })
	f.sending.Unlock()
	return <-outcome
}

// Close is that of a Sender. Later values are refused.
func (f *Funnel) Close(ctx context.Context) error { return f.sender.Close(ctx) }
