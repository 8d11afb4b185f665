package listener

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/broker"
	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

var errLinkEnded = &api.Error{Code: body.Unavailable, Reason: "this host lost touch with the broker", Unsure: true}

// Retain gives messages to the topics that have no retained one, and returns once that is saved.
func (l *Listener) Retain(ctx context.Context, messages []api.MQTTMessage) error {
	h, err := l.currentHub()
	if err != nil {
		return errLinkEnded
	}
	ch := h.open(func() {}, func() {}, func() bool { return false })
	defer ch.close()
	// A send fails only when the hub has ended, which the wait below notices.
	_ = ch.send(brokerlink.Connect, 0, wire.MustJSON(brokerlink.Hello{Client: "import-" + rand.Text(), User: broker.Owner, Clean: true, Version5: true}))
	defer func() { _ = ch.send(brokerlink.Close, 0, wire.MustJSON(brokerlink.Farewell{Orderly: true})) }()
	for _, m := range messages {
		if ctx.Err() == nil {
			_ = ch.send(brokerlink.Seed, 1, brokerlink.Message{Topic: m.Topic, QoS: 1, Retain: true, Lifetime: m.Expiry, Payload: m.Payload}.Encode())
		}
	}
	for answers := 0; answers <= len(messages); { // The first answers the Connect.
		select {
		case <-ch.stirred:
		case <-h.ctx.Done():
			return errLinkEnded
		case <-ctx.Done():
			return errors.Join(errLinkEnded, ctx.Err())
		}
		for _, order := range ch.takeOrders(nil) {
			if answers++; order.Code() >= brokerlink.FirstFailure {
				return api.Errorf(body.Rejected, "the broker has no room for more; `bodyline set limit` gives it some")
			}
		}
	}
	return nil
}
