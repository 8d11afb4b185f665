package mosquitto

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	mqtt "github.com/eclipse/paho.mqtt.golang"

	"github.com/hearthnet/bodyline/internal/client/protocol"
)

// quiet is how long a broker must have sent no retained message before it is taken to have none left. MQTT marks no end.
const quiet = time.Second

// Retained reads a running broker's retained messages, in order of topic. The URL may hold a user and a password.
func Retained(ctx context.Context, broker *url.URL, secure *tls.Config) ([]protocol.MQTTMessage, error) {
	lost, heard := make(chan error, 1), make(chan struct{}, 1)
	client := mqtt.NewClient(mqtt.NewClientOptions().AddBroker(broker.String()).SetClientID("bodyline" + rand.Text()[:12]).
		SetTLSConfig(secure).SetAutoReconnect(false).SetConnectionLostHandler(func(_ mqtt.Client, err error) { lost <- err }))
	await := func(token mqtt.Token) error {
		select {
		case <-token.Done():
			return token.Error()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if err := await(client.Connect()); err != nil {
		return nil, err
	}
	defer client.Disconnect(100)

	var mu sync.Mutex
	found := map[string]protocol.MQTTMessage{}
	// At QoS 1, Mosquitto would drop what is past its queue of a thousand.
	subscription := client.Subscribe("#", 0, func(_ mqtt.Client, m mqtt.Message) {
		if !m.Retained() {
			return
		}
		mu.Lock()
		defer mu.Unlock()
		found[m.Topic()] = protocol.MQTTMessage{Topic: m.Topic(), Payload: m.Payload()}
		select {
		case heard <- struct{}{}:
		default:
		}
	})
	if err := await(subscription); err != nil {
		return nil, err
	}
	if subscription.(*mqtt.SubscribeToken).Result()["#"] > 2 {
		return nil, errors.New("the broker refuses a subscription to #")
	}
	for {
		select {
		case <-heard:
			continue
		case err := <-lost:
			return nil, err
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(quiet):
		}
		// The answer follows whatever was only slow.
		if err := await(client.Unsubscribe("$none")); err != nil {
			return nil, err
		}
		if len(heard) == 0 {
			mu.Lock()
			defer mu.Unlock()
			return slices.SortedFunc(maps.Values(found), func(a, b protocol.MQTTMessage) int { return strings.Compare(a.Topic, b.Topic) }), nil
		}
	}
}
