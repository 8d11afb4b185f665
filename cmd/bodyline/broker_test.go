package main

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
	"github.com/hearthnet/bodyline/internal/client/protocol"
)

const notAuthorized = 0x87

func TestNobodyConnectsToTheBrokerUntilTheOwnerSaysSo(t *testing.T) {
	t.Parallel()
	h := brokerHosts(t, 1)[0]
	as := func(user, password string) *packets.Connect {
		return &packets.Connect{ClientID: "device", Username: user, Password: []byte(password)}
	}
	refused := func(connect *packets.Connect) {
		t.Helper()
		if code := nextPacket[*packets.Connack](dialWire(t, h.addr, connect)).ReasonCode; code != notAuthorized {
			t.Fatalf("user %q got %#x", connect.Username, code)
		}
	}
	refused(&packets.Connect{})
	refused(as("lamp", "glow"))
	expect(t, 0, "Nobody may connect", "", "mqtt", "users", "--dir", h.dir)
	expect(t, 1, "not a topic filter", "glow\n", "mqtt", "user", "lamp", "--topic", "a/#/b", "--dir", h.dir)
	expect(t, 0, "every topic", "key\n", "mqtt", "user", "owner", "--dir", h.dir)
	expect(t, 0, "may read lamp/#, time", "glow\n", "mqtt", "user", "lamp", "--topic", "lamp/#", "--read", "time", "--dir", h.dir)
	refused(as("lamp", "key"))
	refused(as("", "glow"))

	// Both have one client id, and neither takes over from the other.
	owner, lamp := connectWire(t, h.addr, as("owner", "key")), connectWire(t, h.addr, as("lamp", "glow"))
	owner.publish("door/code", "1234", true)
	if denied, granted := lamp.subscribe("door/+", 1), lamp.subscribe("#", 1); denied != notAuthorized || granted != 1 {
		t.Fatalf("the subscriptions got %#x and %#x", denied, granted)
	}
	owner.publish("door/code", "5678", false)
	owner.publish("time", "noon", false)
	lamp.expect("time", "noon")
	if code := lamp.publish("time", "midnight", false); code != notAuthorized {
		t.Fatalf("a forbidden message got %#x", code)
	}
	lamp.expectNoMore()
	expect(t, 0, "may not publish there", "", "recv", "errors", "--count", "1", "--dir", h.dir)

	expect(t, 0, "Saved", "dim\n", "mqtt", "user", "lamp", "--dir", h.dir)
	lamp.expectDisconnect(notAuthorized)
	refused(as("lamp", "glow"))
	succeed(t, "mqtt", "remove", "owner", "--dir", h.dir)
	owner.expectDisconnect(notAuthorized)

	succeed(t, "set", "mqtt-anonymous", "true", "--dir", h.dir)
	stranger := connectWire(t, h.addr, as("DVES_USER", "DVES_PASS"))
	refused(as("lamp", "glow"))
	succeed(t, "set", "mqtt-anonymous", "false", "--dir", h.dir)
	stranger.expectDisconnect(notAuthorized)
}

func TestBodiesOnOneHostShareNoTopicsAndNoUsers(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "shared")
	ours := fetch[struct{ Body string }](t, "init", "--dir", dir, "--listen", "127.0.0.1:0").Body
	theirs := fetch[struct{ Body string }](t, "init", "--dir", dir, "--another").Body
	expect(t, 1, "BODY=HOST:PORT", "", "run", "--dir", dir, "--mqtt", "127.0.0.1:0")
	host := start(t, "run", "--dir", dir, "--json", "--tethered", "--mqtt", ours+"=127.0.0.1:0", "--mqtt", theirs+"=127.0.0.1:0")
	addrs := decode[struct{ MQTT []string }](t, host.line())[0].MQTT
	expect(t, 0, "Saved", "key\n", "mqtt", "user", "owner", "--dir", dir, "--body", ours)
	succeed(t, "set", "mqtt-anonymous", "true", "--dir", dir, "--body", theirs)

	neighbour := connectWire(t, addrs[1], &packets.Connect{})
	neighbour.subscribe("#", 1)
	connectWire(t, addrs[0], &packets.Connect{Username: "owner", Password: []byte("key")}).publish("door", "open", true)
	neighbour.subscribe("door", 1)
	neighbour.expectNoMore()
	if code := nextPacket[*packets.Connack](dialWire(t, addrs[0], &packets.Connect{})).ReasonCode; code != notAuthorized {
		t.Fatalf("a stranger got %#x", code)
	}
}

func TestTheBrokersStateSurvivesDeploysAPowerCutAndARecovery(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "offer", "storage,sensor,display", "--dir", h.dir)
	expect(t, 0, "Saved", "key\n", "mqtt", "user", "owner", "--dir", h.dir)
	sleeper := connectWire(t, h.addr, lasting("sleeper"))
	sleeper.subscribe("news", 1)
	sleeper.send(&packets.Disconnect{})
	sleeper.expectClosed()
	publisher, picture := connectWire(t, h.addr, &packets.Connect{}), strings.Repeat("0123456789", 200_000)
	publisher.publish("camera", picture, true)
	publisher.publish("news", "first", false)
	succeed(t, "deploy", sums, "--dir", h.dir)
	succeed(t, "deploy", write(t, "edited.hcl", read(t, sums)+"\n# edited\n"), "--dir", h.dir)
	succeed(t, "rollback", "--dir", h.dir)
	publisher.publish("news", "second", false)

	h.kill()
	h.serve(t)
	heir := h.recovered(t)
	succeed(t, "release", "--yes", "--dir", heir.dir)

	for _, addr := range []string{h.addr, heir.addr} {
		sleeper = connectWire(t, addr, lasting("sleeper"))
		sleeper.expect("news", "first")
		sleeper.expect("news", "second")
		owner := connectWire(t, addr, &packets.Connect{Username: "owner", Password: []byte("key")})
		owner.subscribe("#", 0)
		owner.expect("camera", picture)
	}
}

func TestConnectionsThatRaceForOneIdAreAllAnswered(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	var twins []*wireClient
	for range 20 {
		twins = append(twins, dialWire(t, h.addr, lasting("twin")))
	}
	for _, twin := range twins {
		if code := nextPacket[*packets.Connack](twin).ReasonCode; code != 0 {
			t.Fatalf("one was refused with %#x", code)
		}
	}
}

func TestVersion5PropertiesReachTheSubscriber(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	subscriber := connectWire(t, h.addr, &packets.Connect{ClientID: "small", Properties: &packets.Properties{MaximumPacketSize: new(uint32(200))}})
	subscriber.send(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "ask", QoS: 1}}, Properties: &packets.Properties{SubscriptionIdentifier: new(300)}})
	nextPacket[*packets.Suback](subscriber)

	publisher, user := connectWire(t, h.addr, &packets.Connect{}), []packets.User{{Key: "unit", Value: "°C"}, {Key: "unit", Value: "K"}}
	publisher.send(&packets.Publish{Topic: "ask", Payload: []byte("warm?"), Properties: &packets.Properties{
		TopicAlias: new(uint16(3)), MessageExpiry: new(uint32(600)), ContentType: "text/plain", ResponseTopic: "answer", CorrelationData: []byte{0, 1}, User: user,
	}})
	p := subscriber.expect("ask", "warm?").Properties
	if p.ContentType != "text/plain" || p.ResponseTopic != "answer" || string(p.CorrelationData) != "\x00\x01" || !slices.Equal(p.User, user) ||
		p.TopicAlias != nil || *p.SubscriptionIdentifier != 300 || *p.MessageExpiry != 600 {
		t.Fatalf("got the properties %v", p)
	}
	publisher.publish("ask", strings.Repeat("x", 200), false)
	publisher.send(&packets.Publish{Payload: []byte("by alias"), Properties: &packets.Properties{TopicAlias: new(uint16(3))}})
	subscriber.expect("ask", "by alias")
	expect(t, 0, "accepts no packet that large", "", "recv", "errors", "--count", "1", "--dir", h.dir)

	publisher.send(&packets.Publish{Topic: "ask/#"})
	publisher.expectDisconnect(0x82)
}

func TestASilentDeviceGetsItsWillAndAnOrderlyOneDoesNot(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	watcher := connectWire(t, h.addr, &packets.Connect{})
	watcher.subscribe("state/+", 0)
	orderly := connectWire(t, h.addr, &packets.Connect{WillTopic: "state/orderly", WillMessage: []byte("offline")})
	orderly.send(&packets.Disconnect{})
	orderly.expectClosed()
	silent := connectWire(t, h.addr, &packets.Connect{KeepAlive: 1, WillTopic: "state/silent"})
	watcher.expect("state/silent", "")
	silent.expectDisconnect(0x8d)
}

func TestASubscriberThatReadsNothingHoldsUpNobodyAndItsDropsAreReported(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "set", "limit", "32MiB", "--dir", h.dir)
	deaf, reader, publisher := connectWire(t, h.addr, lasting("deaf")), connectWire(t, h.addr, lasting("reader")), connectWire(t, h.addr, lasting("publisher"))
	deaf.subscribe("#", 1)
	reader.subscribe("#", 1)
	const count = 330 // That is more than the Body can lend it.
	payload := func(n int) string { return fmt.Sprint(n, strings.Repeat(".", 100<<10)) }
	for n := range count {
		publisher.publish("camera", payload(n), false)
		reader.expect("camera", payload(n))
	}
	s := fetch[protocol.MQTTClients](t, "mqtt", "clients", "--dir", h.dir).Clients[0]
	if s.ID != "deaf" || s.Host != h.name || s.Dropped == 0 || s.InFlight+s.Waiting+int(s.Dropped) != count {
		t.Fatalf("the deaf subscriber is listed as %+v", s)
	}
	await(t, h.dir, "the drops", func(s bodyline.Status) bool { return strings.Contains(fmt.Sprint(s.Troubles), "its queue is full") })
	for n := range s.InFlight + s.Waiting {
		deaf.expect("camera", payload(n))
	}
	deaf.expectDisconnect(0x97)
}

func TestMosquittosClientsWorkThroughTheLossOfEachHost(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("mosquitto_sub"); err != nil {
		t.Skip("mosquitto-clients is not installed")
	}
	hosts := brokerHosts(t, 3)
	expect(t, 0, "Saved", "key\n", "mqtt", "user", "owner", "--dir", hosts[0].dir)
	for i, version := range []string{"mqttv31", "mqttv311", "mqttv5"} {
		run := func(h *brokerHost, stdin, program string, args ...string) string {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			ip, port, _ := net.SplitHostPort(h.addr)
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
		run(lost, numbers(1, 10), "mosquitto_pub", "-l")
		lost.kill()
		run(second, numbers(11, 20), "mosquitto_pub", "-l")
		if got := run(third, "", "mosquitto_sub", "-c", "-i", version, "-C", "20"); got != numbers(1, 20) {
			t.Fatalf("with %s, got %q", version, got)
		}
		lost.serve(t)
		awaitWhole(t, hosts)
	}
}
