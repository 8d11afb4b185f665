package mqtt

import (
	"context"
	"fmt"

	"github.com/hearthnet/bodyline/component"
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

// Probe is an input's, since this connection too must last beside the publisher's.
func (l lookout) Probe(site component.Site) error {
	return (&subscriber{broker: l.broker}).Probe(site)
}

func (l lookout) Run(ctx context.Context, site component.Site, offer func(component.Value, func(bool))) error {
	client, err := l.connect(ctx, site, guest())
	if err != nil {
		return err
	}
	defer client.Close()
	offer(component.Bool(true), nil)
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-client.Done():
		return fmt.Errorf("%s: %w", l.url, client.Err())
	}
}

// Repeats is true, since the next host's connection gives the same reading.
func (lookout) Repeats(component.Value) bool { return true }
