package mqtt

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
)

// lookout is a source that gives true each time that it connects. Until then the broker may have lost its retained
// messages, or have had them from a Body that this one was recovered from.
type lookout struct{ broker }

// BuildLookout reads the block by which an announcement learns that it must be made again.
func BuildLookout(b component.Builder) component.Processor {
	b.Source(lookout{newBroker(b)}, component.BoolType)
	b.Port("", component.BoolType)
	return component.Forward{}
}

func (l lookout) Probe(site component.Site) error {
	client, err := l.connect(context.Background(), site, guest())
	if err == nil {
		client.Close()
	}
	return soonAgain(err)
}

func (l lookout) Run(ctx context.Context, site component.Site, offer func(component.Value, func(bool))) error {
	known, _ := watches.LoadOrStore((&publisher{broker: l.broker}).account(site), &watch{turn: semaphore.NewWeighted(1)})
	shared := known.(*watch)
	client, err := shared.join(ctx, func() (*mqttclient.Client, error) { return l.lasting(ctx, site) })
	if err != nil {
		return err
	}
	defer func() { go shared.leave() }() // Another lookout may be connecting.
	offer(component.Bool(true), nil)
	if client == nil {
		<-ctx.Done()
		return ctx.Err()
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-client.Done():
		return fmt.Errorf("%s: %w", l.url, client.Err())
	}
}

// lasting returns a connection that outlives a second one, or nil if the broker gives a login only one, which the publisher needs.
func (l lookout) lasting(ctx context.Context, site component.Site) (*mqttclient.Client, error) {
	client, err := l.connect(ctx, site, guest())
	if err != nil {
		return nil, err
	}
	second, err := l.connect(ctx, site, guest())
	if err == nil {
		defer second.Close()
		if client.Ping(ctx) == nil {
			return client, nil
		}
	}
	client.Close()
	if _, refused := errors.AsType[mqttclient.Refusal](err); refused || err == nil {
		return nil, ctx.Err()
	}
	return nil, err
}

// watches has a *watch for each account.
var watches sync.Map

// watch is the one connection that an account's lookouts share.
type watch struct {
	// turn guards the rest.
	turn     *semaphore.Weighted
	lookouts int
	// client is nil at a broker that has none to spare.
	client *mqttclient.Client
}

func (w *watch) join(ctx context.Context, connect func() (*mqttclient.Client, error)) (*mqttclient.Client, error) {
	if err := w.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer w.turn.Release(1)
	if w.lookouts == 0 || w.client != nil && w.client.Err() != nil {
		client, err := connect()
		if err != nil {
			return nil, err
		}
		w.client = client
	}
	w.lookouts++
	return w.client, nil
}

func (w *watch) leave() {
	_ = w.turn.Acquire(context.Background(), 1) // which fails only if its context ends
	defer w.turn.Release(1)
	if w.lookouts--; w.lookouts == 0 && w.client != nil {
		w.client.Close()
	}
}

// Repeats is true, since the next host's connection gives the same reading.
func (lookout) Repeats(component.Value) bool { return true }
