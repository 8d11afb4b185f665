package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"
)

const oddClient = `<img src=x onerror=alert(1)> "shed" \`

// homeWithDevices has a lamp that is connected, and two messages that wait for a client that is not.
func homeWithDevices(t *testing.T) (h *brokerHost, lamp *wireClient) {
	h = openBrokerHosts(t, 1)[0]
	expect(t, 0, "Saved", "key\n", "mqtt", "user", "<b>lights</b>", "--dir", h.dir)
	away := connectWire(t, h.addr, lasting(oddClient))
	away.subscribe("news", 1)
	away.send(&packets.Disconnect{})
	away.expectClosed()
	lamp = connectWire(t, h.addr, as("<b>lights</b>", "key", "hall-lamp"))
	lamp.publish("news", "first", false)
	lamp.publish("news", "second", false)
	return h, lamp
}

func TestThePageShowsWhoIsConnectedAndWhatWaits(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	h, lamp := homeWithDevices(t)
	b.open(link(t, h.dir))
	b.sees("#devices-summary", "1 connected, 1 away, 2 messages waiting")
	b.sees("#devices li:first-child", oddClient)
	b.sees("#devices li:first-child", "2 waiting")
	b.sees("#devices li:last-child", "<b>lights</b>")
	b.look("broker")
	lamp.send(&packets.Disconnect{})
	b.sees("#devices-summary", "0 connected, 1 away")
}

func TestMetricsShowWhoIsConnectedAndWhatWaits(t *testing.T) {
	t.Parallel()
	h, _ := homeWithDevices(t)
	text := succeed(t, "metrics", "--dir", h.dir)
	if !regexp.MustCompile(`(?m)^bodyline_mqtt_away_sessions\{.*\} 1$`).MatchString(text) {
		t.Errorf("no session is away in:\n%s", text)
	}
	for _, want := range []string{`client="hall-lamp",user="<b>lights</b>"} 1`, `\"shed\" \\",user=""} 2`} {
		if !strings.Contains(text, want) {
			t.Errorf("%s is not in:\n%s", want, text)
		}
	}
}

func TestTheDemosBrokerDoesWhatItSuggests(t *testing.T) {
	t.Parallel()
	demo := start(t, "up", "--dir", t.TempDir(), "--hosts", "3")
	suggested := func(program string) (*wireClient, []string) {
		words := strings.Fields(demo.lineWith(program))
		return connectWire(t, words[2]+":"+words[4], as(words[6], words[8], "")), words[10:]
	}
	subscriber, _ := suggested("mosquitto_sub")
	publisher, message := suggested("mosquitto_pub")
	subscriber.subscribe("demo/notices", 0)
	publisher.publish(message[0], strings.Trim(message[2], "'"), false)
	for !strings.HasPrefix(string(nextPacket[*packets.Publish](subscriber).Payload), "attic averages 25.1") {
	}
}
