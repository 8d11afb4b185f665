package broker

import (
	"regexp"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const oddClient = `<img src=x onerror=alert(1)> "shed" \`

// homeWithDevices has a lamp that is connected, and two messages that wait for a client that is not.
func homeWithDevices(t *testing.T) (h *BrokerHost, lamp *WireClient) {
	h = OpenBrokerHosts(t, 1)[0]
	Expect(t, 0, "Saved", "key\n", "mqtt", "user", "<b>lights</b>", "--dir", h.Dir)
	away := ConnectWire(t, h.Addr, Lasting(oddClient))
	away.Subscribe("news", 1)
	away.Send(&packets.Disconnect{})
	away.ExpectClosed()
	lamp = ConnectWire(t, h.Addr, As("<b>lights</b>", "key", "hall-lamp"))
	lamp.Publish("news", "first", false)
	lamp.Publish("news", "second", false)
	return h, lamp
}

func TestThePageShowsWhoIsConnectedAndWhatWaits(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	h, lamp := homeWithDevices(t)
	b.Open(Link(t, h.Dir))
	b.Sees("#devices-summary", "1 connected, 1 away, 2 messages waiting")
	b.Sees("#devices li:first-child", oddClient)
	b.Sees("#devices li:first-child", "2 waiting")
	b.Sees("#devices li:last-child", "<b>lights</b>")
	b.Look("broker")
	lamp.Send(&packets.Disconnect{})
	b.Sees("#devices-summary", "0 connected, 1 away")
}

func TestMetricsShowWhoIsConnectedAndWhatWaits(t *testing.T) {
	t.Parallel()
	h, _ := homeWithDevices(t)
	text := Succeed(t, "metrics", "--dir", h.Dir)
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
	testkit.Long(t)
	t.Parallel()
	demo := Start(t, "up", "--dir", t.TempDir(), "--hosts", "3")
	suggested := func(program string) (*WireClient, []string) {
		words := strings.Fields(demo.LineWith(program))
		return ConnectWire(t, words[2]+":"+words[4], As(words[6], words[8], "")), words[10:]
	}
	subscriber, _ := suggested("mosquitto_sub")
	publisher, message := suggested("mosquitto_pub")
	subscriber.Subscribe("demo/notices", 0)
	publisher.Publish(message[0], strings.Trim(message[2], "'"), false)
	for !strings.HasPrefix(string(NextPacket[*packets.Publish](subscriber).Payload), "attic averages 25.1") {
	}
}
