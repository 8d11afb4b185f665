package broker

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestNobodyConnectsToTheBrokerUntilTheOwnerSaysSo(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := BrokerHosts(t, 1)[0]
	as := func(user, password string) *packets.Connect {
		return &packets.Connect{ClientID: "device", Username: user, Password: []byte(password)}
	}
	refused := func(connect *packets.Connect) {
		t.Helper()
		if code := NextPacket[*packets.Connack](DialWire(t, h.Addr, connect)).ReasonCode; code != NotAuthorized {
			t.Fatalf("user %q got %#x", connect.Username, code)
		}
	}
	refused(&packets.Connect{})
	refused(as("lamp", "glow"))
	Expect(t, 0, "Nobody may connect", "", "mqtt", "users", "--dir", h.Dir)
	Expect(t, 1, "not a topic filter", "glow\n", "mqtt", "user", "lamp", "--topic", "a/#/b", "--dir", h.Dir)
	Expect(t, 0, "every topic", "key\n", "mqtt", "user", "owner", "--dir", h.Dir)
	Expect(t, 0, "may read lamp/#, time", "glow\n", "mqtt", "user", "lamp", "--topic", "lamp/#", "--read", "time", "--dir", h.Dir)
	refused(as("lamp", "key"))
	refused(as("", "glow"))

	// Both have one client id, and neither takes over from the other.
	owner, lamp := ConnectWire(t, h.Addr, as("owner", "key")), ConnectWire(t, h.Addr, as("lamp", "glow"))
	owner.Publish("door/code", "1234", true)
	if denied, granted := lamp.Subscribe("door/+", 1), lamp.Subscribe("#", 1); denied != NotAuthorized || granted != 1 {
		t.Fatalf("the subscriptions got %#x and %#x", denied, granted)
	}
	owner.Publish("door/code", "5678", false)
	owner.Publish("time", "noon", false)
	lamp.Expect("time", "noon")
	if code := lamp.Publish("time", "midnight", false); code != NotAuthorized {
		t.Fatalf("a forbidden message got %#x", code)
	}
	lamp.ExpectNoMore()
	Expect(t, 0, "may not publish there", "", "recv", "errors", "--count", "1", "--dir", h.Dir)

	Expect(t, 0, "Saved", "dim\n", "mqtt", "user", "lamp", "--dir", h.Dir)
	lamp.ExpectDisconnect(NotAuthorized)
	refused(as("lamp", "glow"))
	Succeed(t, "mqtt", "remove", "owner", "--dir", h.Dir)
	owner.ExpectDisconnect(NotAuthorized)

	Succeed(t, "set", "mqtt-anonymous", "true", "--dir", h.Dir)
	stranger := ConnectWire(t, h.Addr, as("DVES_USER", "DVES_PASS"))
	refused(as("lamp", "glow"))
	Succeed(t, "set", "mqtt-anonymous", "false", "--dir", h.Dir)
	stranger.ExpectDisconnect(NotAuthorized)
}

func TestBodiesOnOneHostShareNoTopicsAndNoUsers(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "shared")
	ours := Fetch[struct{ Body string }](t, "init", "--dir", dir, "--listen", "127.0.0.1:0").Body
	theirs := Fetch[struct{ Body string }](t, "init", "--dir", dir, "--another").Body
	Expect(t, 1, "BODY=HOST:PORT", "", "run", "--dir", dir, "--mqtt", "127.0.0.1:0")
	host := Start(t, "run", "--dir", dir, "--json", "--tethered", "--mqtt", ours+"=127.0.0.1:0", "--mqtt", theirs+"=127.0.0.1:0")
	addrs := Decode[struct{ MQTT []string }](t, host.Line())[0].MQTT
	Expect(t, 0, "Saved", "key\n", "mqtt", "user", "owner", "--dir", dir, "--body", ours)
	Succeed(t, "set", "mqtt-anonymous", "true", "--dir", dir, "--body", theirs)

	neighbour := ConnectWire(t, addrs[1], &packets.Connect{})
	neighbour.Subscribe("#", 1)
	ConnectWire(t, addrs[0], &packets.Connect{Username: "owner", Password: []byte("key")}).Publish("door", "open", true)
	neighbour.Subscribe("door", 1)
	neighbour.ExpectNoMore()
	if code := NextPacket[*packets.Connack](DialWire(t, addrs[0], &packets.Connect{})).ReasonCode; code != NotAuthorized {
		t.Fatalf("a stranger got %#x", code)
	}
}

func TestTheBrokersStateSurvivesDeploysAPowerCutAndARecovery(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "offer", "storage,sensor,display", "--dir", h.Dir)
	Expect(t, 0, "Saved", "key\n", "mqtt", "user", "owner", "--dir", h.Dir)
	sleeper := ConnectWire(t, h.Addr, Lasting("sleeper"))
	sleeper.Subscribe("news", 1)
	sleeper.Send(&packets.Disconnect{})
	sleeper.ExpectClosed()
	publisher, picture := ConnectWire(t, h.Addr, &packets.Connect{}), strings.Repeat("0123456789", 200_000)
	publisher.Publish("camera", picture, true)
	publisher.Publish("news", "first", false)
	Succeed(t, "deploy", Sums, "--dir", h.Dir)
	Succeed(t, "deploy", Write(t, "edited.hcl", Read(t, Sums)+"\n# edited\n"), "--dir", h.Dir)
	Succeed(t, "rollback", "--dir", h.Dir)
	publisher.Publish("news", "second", false)

	h.Kill()
	h.Serve(t)
	heir := h.Recovered(t)
	Succeed(t, "release", "--yes", "--dir", heir.Dir)

	for _, addr := range []string{h.Addr, heir.Addr} {
		sleeper = ConnectWire(t, addr, Lasting("sleeper"))
		sleeper.Expect("news", "first")
		sleeper.Expect("news", "second")
		owner := ConnectWire(t, addr, &packets.Connect{Username: "owner", Password: []byte("key")})
		owner.Subscribe("#", 0)
		owner.Expect("camera", picture)
	}
}

func TestConnectionsThatRaceForOneIdAreAllAnswered(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	var twins []*WireClient
	for range 20 {
		twins = append(twins, DialWire(t, h.Addr, Lasting("twin")))
	}
	for _, twin := range twins {
		if code := NextPacket[*packets.Connack](twin).ReasonCode; code != 0 {
			t.Fatalf("one was refused with %#x", code)
		}
	}
}

func TestVersion5PropertiesReachTheSubscriber(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	subscriber := ConnectWire(t, h.Addr, &packets.Connect{ClientID: "small", Properties: &packets.Properties{MaximumPacketSize: new(uint32(200))}})
	subscriber.Send(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "ask", QoS: 1}}, Properties: &packets.Properties{SubscriptionIdentifier: new(300)}})
	NextPacket[*packets.Suback](subscriber)

	publisher, user := ConnectWire(t, h.Addr, &packets.Connect{}), []packets.User{{Key: "unit", Value: "°C"}, {Key: "unit", Value: "K"}}
	publisher.Send(&packets.Publish{Topic: "ask", Payload: []byte("warm?"), Properties: &packets.Properties{
		TopicAlias: new(uint16(3)), MessageExpiry: new(uint32(600)), ContentType: "text/plain", ResponseTopic: "answer", CorrelationData: []byte{0, 1}, User: user,
	}})
	p := subscriber.Expect("ask", "warm?").Properties
	if p.ContentType != "text/plain" || p.ResponseTopic != "answer" || string(p.CorrelationData) != "\x00\x01" || !slices.Equal(p.User, user) ||
		p.TopicAlias != nil || *p.SubscriptionIdentifier != 300 || *p.MessageExpiry != 600 {
		t.Fatalf("got the properties %v", p)
	}
	publisher.Publish("ask", strings.Repeat("x", 200), false)
	publisher.Send(&packets.Publish{Payload: []byte("by alias"), Properties: &packets.Properties{TopicAlias: new(uint16(3))}})
	subscriber.Expect("ask", "by alias")
	Expect(t, 0, "accepts no packet that large", "", "recv", "errors", "--count", "1", "--dir", h.Dir)

	publisher.Send(&packets.Publish{Topic: "ask/#"})
	publisher.ExpectDisconnect(0x82)
}

func TestASilentDeviceGetsItsWillAndAnOrderlyOneDoesNot(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	watcher := ConnectWire(t, h.Addr, &packets.Connect{})
	watcher.Subscribe("state/+", 0)
	orderly := ConnectWire(t, h.Addr, &packets.Connect{WillTopic: "state/orderly", WillMessage: []byte("offline")})
	orderly.Send(&packets.Disconnect{})
	orderly.ExpectClosed()
	silent := ConnectWire(t, h.Addr, &packets.Connect{KeepAlive: 1, WillTopic: "state/silent"})
	watcher.Expect("state/silent", "")
	silent.ExpectDisconnect(0x8d)
}

func TestASubscriberThatReadsNothingHoldsUpNobodyAndItsDropsAreReported(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "set", "limit", "32MiB", "--dir", h.Dir)
	deaf, reader, publisher := ConnectWire(t, h.Addr, Lasting("deaf")), ConnectWire(t, h.Addr, Lasting("reader")), ConnectWire(t, h.Addr, Lasting("publisher"))
	deaf.Subscribe("#", 1)
	reader.Subscribe("#", 1)
	const count = 330 // That is more than the Body can lend it.
	payload := func(n int) string { return fmt.Sprint(n, strings.Repeat(".", 100<<10)) }
	for n := range count {
		publisher.Publish("camera", payload(n), false)
		reader.Expect("camera", payload(n))
	}
	s := Fetch[api.MQTTClients](t, "mqtt", "clients", "--dir", h.Dir).Clients[0]
	if s.ID != "deaf" || s.Host != h.Name || s.Dropped == 0 || s.InFlight+s.Waiting+int(s.Dropped) != count {
		t.Fatalf("the deaf subscriber is listed as %+v", s)
	}
	Await(t, h.Dir, "the drops", func(s bodyline.Status) bool { return strings.Contains(fmt.Sprint(s.Troubles), "its queue is full") })
	for n := range s.InFlight + s.Waiting {
		deaf.Expect("camera", payload(n))
	}
	deaf.ExpectDisconnect(0x97)
}

func TestMosquittosClientsWorkThroughTheLossOfEachHost(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("mosquitto_sub"); err != nil {
		t.Skip("mosquitto-clients is not installed")
	}
	hosts := BrokerHosts(t, 3)
	Expect(t, 0, "Saved", "key\n", "mqtt", "user", "owner", "--dir", hosts[0].Dir)
	for i, version := range []string{"mqttv31", "mqttv311", "mqttv5"} {
		run := func(h *BrokerHost, stdin, program string, args ...string) string {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), Patience)
			defer cancel()
			ip, port, _ := net.SplitHostPort(h.Addr)
			cmd := exec.CommandContext(ctx, program, append(args, "-h", ip, "-p", port, "-V", version, "-u", "owner", "-P", "key", "-q", "2", "-t", version)...)
			cmd.Stdin = strings.NewReader(stdin)
			output, err := cmd.CombinedOutput()
			if err != nil {
				t.Fatalf("%v: %v\n%s", cmd, err, output)
			}
			return string(output)
		}
		lost, second, third := hosts[i], hosts[(i+1)%3], hosts[(i+2)%3]
		run(lost, "", "mosquitto_sub", "-c", "-i", version, "-E")
		run(lost, Numbers(1, 10), "mosquitto_pub", "-l")
		lost.Kill()
		run(second, Numbers(11, 20), "mosquitto_pub", "-l")
		if got := run(third, "", "mosquitto_sub", "-c", "-i", version, "-C", "20"); got != Numbers(1, 20) {
			t.Fatalf("with %s, got %q", version, got)
		}
		lost.Serve(t)
		AwaitWhole(t, hosts)
	}
}
