package mosquitto

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
)

const (
	// quiet is how long a broker must have sent no retained message before it is taken to have none left. MQTT marks no end.
	quiet     = 300 * time.Millisecond
	maxPasses = 5
)

// Retained reads a running broker's retained messages that match some filters, in order of topic. It takes the Dial and the login from broker.
//
// Mosquitto drops the end of an answer that outgrows its queue, and says nothing. So once a topic is known, all are asked
// for again with that one after them. The answer is whole if that came twice.
func Retained(ctx context.Context, broker mqttclient.Options, wanted ...string) (messages []api.MQTTMessage, whole bool, _ error) {
	found, filters := map[string]api.MQTTMessage{}, wanted
	for pass := 0; pass < maxPasses && !whole; pass++ {
		first, lasts := "", 0
		err := read(ctx, broker, filters, func(m *mqttclient.Message) {
			message := api.MQTTMessage{Topic: m.Topic, Payload: m.Payload}
			if m.Properties != nil && m.Properties.MessageExpiry != nil {
				message.Expiry = *m.Properties.MessageExpiry
			}
			if found[m.Topic] = message; first == "" {
				first = m.Topic
			}
			if m.Topic == filters[len(filters)-1] {
				lasts++
			}
		})
		if err != nil && !errors.Is(err, mqttclient.ErrDropped) {
			return nil, false, err
		}
		if whole = err == nil && (first == "" || lasts > 1); first != "" {
			filters = append(slices.Clip(wanted), first)
		}
	}
	return slices.SortedFunc(maps.Values(found), func(a, b api.MQTTMessage) int { return strings.Compare(a.Topic, b.Topic) }), whole, nil
}

// read passes on the retained messages that one subscription brings. At QoS 1, Mosquitto would never send more than its queue holds.
func read(ctx context.Context, options mqttclient.Options, filters []string, take func(*mqttclient.Message)) error {
	heard := make(chan struct{}, 1)
	options.ID, options.Lossy, options.MaxPayload = "bodyline"+rand.Text()[:12], true, api.MaxMQTTPayloadBytes
	dial := options.Dial
	options.Dial = func(ctx context.Context) (net.Conn, error) {
		conn, err := dial(ctx)
		if err != nil {
			return nil, err
		}
		return readEagerly(conn), nil
	}
	options.Receive = func(m *mqttclient.Message, _ func()) {
		if m.Retain {
			take(m)
			select {
			case heard <- struct{}{}:
			default:
			}
		}
	}
	client, err := mqttclient.Connect(ctx, options)
	if err != nil {
		return err
	}
	defer client.Drain()
	defer client.Close()
	for err = client.Subscribe(ctx, mqttclient.Subscription{}, filters...); err == nil; {
		select {
		case <-heard:
		case <-time.After(quiet):
			if err = client.Ping(ctx); len(heard) == 0 { // The answer follows whatever was only slow.
				return err
			}
		}
	}
	return err
}
