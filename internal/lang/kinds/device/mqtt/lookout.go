package mqtt

import (
	"context"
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

func (l lookout) Probe(site component.Site) error { return l.probeTwoConnections(site) }

// probeTwoConnections fails unless the broker lets one login have two.
func (m broker) probeTwoConnections(site component.Site) error {
	ctx := context.Background()
	first, err := m.connect(ctx, site, guest())
	if err != nil {
		return soonAgain(err)
	}
	defer first.Close()
	second, err := m.connect(ctx, site, guest())
	if err != nil {
		return soonAgain(fmt.Errorf("it needs a second connection: %w", err))
	}
	defer second.Close()
	if first.Ping(ctx) != nil && second.Ping(ctx) == nil {
		return fmt.Errorf("%s ends a connection when another has the same login, and this needs two (in Mosquitto, turn off use_username_as_clientid)", m.url)
	}
	return first.Err()
}

func (l lookout) Run(ctx context.Context, site component.Site, offer func(component.Value, func(bool))) error {
	known, _ := watches.LoadOrStore((&publisher{broker: l.broker}).account(site), &watch{turn: semaphore.NewWeighted(1)})
	shared := known.(*watch)
	client, err := shared.join(ctx, func() (*mqttclient.Client, error) { return l.connect(ctx, site, guest()) })
	if err != nil {
		return err
	}
	defer func() { go shared.leave() }() // Another lookout may be connecting.
	offer(component.Bool(true), nil)
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-client.Done():
		return fmt.Errorf("%s: %w", l.url, client.Err())
	}
}

// watches has a *watch for each account.
var watches sync.Map

// watch is the one connection that an account's lookouts share.
type watch struct {
	// turn guards the rest.
	turn     *semaphore.Weighted
	lookouts int
	client   *mqttclient.Client
}

func (w *watch) join(ctx context.Context, connect func() (*mqttclient.Client, error)) (*mqttclient.Client, error) {
	if err := w.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer w.turn.Release(1)
	if w.lookouts == 0 || w.client.Err() != nil {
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
	if w.lookouts--; w.lookouts == 0 {
		w.client.Close()
	}
}

// Repeats is true, since the next host's connection gives the same reading.
func (lookout) Repeats(component.Value) bool { return true }
