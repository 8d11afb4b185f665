package main

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/internal/client/protocol"
)

// journal/bugs/broker-takeover-drops-last-words.md
func TestAMessageThatASlowHostHoldsOutlastsItsClientsNextConnection(t *testing.T) {
	t.Parallel()
	hosts := openBrokerHosts(t, 3)
	leader := awaitWhole(t, hosts)
	slow := hosts[(slices.Index(hosts, leader)+1)%3]
	watcher := connectWire(t, leader.addr, &packets.Connect{})
	watcher.subscribe("button", 0)

	button := connectWire(t, slow.addr, lasting("button"))
	slow.signal(syscall.SIGSTOP)
	time.Sleep(time.Second) // A signal takes a moment to stop every thread.
	button.send(&packets.Publish{Topic: "button", Payload: []byte("first")})
	button.send(&packets.Disconnect{Properties: &packets.Properties{}})
	button = connectWire(t, leader.addr, lasting("button"))
	slow.signal(syscall.SIGCONT)
	awaitWhole(t, hosts)

	button.publish("button", "second", false)
	watcher.expect("button", "first")
}

// journal/bugs/broker-output-overflows-subscriber.md
func TestAnOutputsBacklogWaitsForAConnectedSubscriber(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "set", "limit", "16MiB", "--dir", h.dir)
	succeed(t, "deploy", "--dir", h.dir, write(t, "panel.hcl", "input \"in\" { type = string }\nmqtt_out \"panel\" {\n from = in\n topic = \"panel\"\n}"))
	panel := connectWire(t, h.addr, lasting("panel"))
	panel.subscribe("panel", 1)

	const count = 800 // That is a quarter of the Body's limit.
	payload := func(n int) string { return fmt.Sprintf("%-5000d", n) }
	var lines strings.Builder
	for n := range count {
		fmt.Fprintf(&lines, "%q\n", payload(n))
	}
	expect(t, 0, "saved", lines.String(), "send", "in", "--dir", h.dir)
	time.Sleep(3 * time.Second) // The panel is busy for a moment.
	for n := range count {
		if panel.expect("panel", payload(n)); n == count/4 { // A further message shows a gap without a timeout.
			expect(t, 0, "saved", `"last"`, "send", "in", "--dir", h.dir)
		}
	}
}

// The output's host is away until its backlog has filled the Body. One subscriber then reads at once, and one only afterwards.
func TestABacklogThatFillsTheBodyReachesEveryReaderAndWaitsForNone(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "set", "limit", "8MiB", "--dir", h.dir)
	succeed(t, "deploy", "--dir", h.dir, write(t, "panel.hcl", "input \"in\" { type = string }\nmqtt_out \"panel\" {\n from = in\n topic = \"panel\"\n needs = [\"display\"]\n}"))
	succeed(t, "offer", "storage", "--dir", h.dir)
	quick, slow, gone := connectWire(t, h.addr, lasting("quick")), connectWire(t, h.addr, lasting("slow")), connectWire(t, h.addr, lasting("gone"))
	for _, c := range []*wireClient{quick, slow, gone} {
		c.subscribe("panel", 1)
	}
	gone.send(&packets.Disconnect{})

	const count = 1550 // That is 92% of the limit.
	payload := func(n int) string { return fmt.Sprintf("%-5000d", n) }
	var lines strings.Builder
	for n := range count {
		fmt.Fprintf(&lines, "%q\n", payload(n))
	}
	expect(t, 0, "saved", lines.String(), "send", "in", "--dir", h.dir)
	time.Sleep(time.Second) // Only values of that age count as a backlog.
	succeed(t, "offer", "storage,display", "--dir", h.dir)
	for _, c := range []*wireClient{quick, slow} {
		for n := range count {
			c.expect("panel", payload(n))
		}
	}
	expect(t, 0, `client \"gone\": dropped`, "", "recv", "errors", "--count", "1", "--json", "--dir", h.dir)
}

// The devices behave as Tasmota does: clean sessions, QoS 0, a retained will and a retained birth message.
func TestCommandsAndWillsOfCleanSessionsThroughTheLossOfTheLeader(t *testing.T) {
	t.Parallel()
	hosts := openBrokerHosts(t, 3)
	succeed(t, "deploy", "--dir", hosts[0].dir, write(t, "lamps.hcl", `mqtt_in "switch" { topic = "switch" }
		mqtt_out "lamps" {
		  from  = switch
		  topic = "cmnd/all"
		  qos   = 0
		}`))
	lost := awaitWhole(t, hosts)
	other := hosts[(slices.Index(hosts, lost)+1)%3]
	lamp := func(h *brokerHost, id, name string) *wireClient {
		c := connectWire(t, h.addr, &packets.Connect{ClientID: id, CleanStart: true, WillTopic: "lwt/" + name, WillMessage: []byte("Offline"), WillRetain: true})
		c.send(&packets.Publish{Topic: "lwt/" + name, Payload: []byte("Online"), Retain: true})
		c.subscribe("cmnd/#", 0)
		return c
	}
	lamp(lost, "quick", "quick")
	lamp(lost, "late", "late")
	lamp(lost, "", "nameless")
	watcher, wall := connectWire(t, other.addr, &packets.Connect{}), connectWire(t, other.addr, &packets.Connect{})
	watcher.send(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "lwt/+", RetainHandling: 2}}})
	nextPacket[*packets.Suback](watcher)

	lost.kill()
	wall.publish("switch", "ON", false)
	lamp(other, "quick", "quick").expect("cmnd/all", "ON")
	watcher.expect("lwt/quick", "Online")
	lamp(other, "", "nameless")
	watcher.expect("lwt/nameless", "Online")

	watcher.expect("lwt/late", "Offline")
	wall.publish("switch", "OFF", false)
	late := lamp(other, "late", "late")
	late.expect("cmnd/all", "ON")
	late.expect("cmnd/all", "OFF")
	watcher.expect("lwt/late", "Online")
	watcher.expectNoMore()
}

func TestAnOutputsExpiryHoldsInItsOutboxAndInQueues(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "deploy", "--dir", h.dir, write(t, "door.hcl", `input "in" { type = string }
		mqtt_out "door" {
		  from   = in
		  topic  = "door"
		  retain = true
		  expiry = "4s"
		  needs  = ["display"]
		}`))
	succeed(t, "offer", "storage,display", "--dir", h.dir)
	here, away := connectWire(t, h.addr, &packets.Connect{}), connectWire(t, h.addr, lasting("away"))
	here.subscribe("door", 1)
	away.subscribe("door", 1)
	away.send(&packets.Disconnect{})
	away.expectClosed()
	connectWire(t, h.addr, lasting("silent")).subscribe("door", 1) // It gets the message, and never answers.
	expect(t, 0, "saved", `"in time"`, "send", "in", "--dir", h.dir)
	here.expect("door", "in time")

	succeed(t, "offer", "storage", "--dir", h.dir)
	expect(t, 0, "saved", `"too late"`, "send", "in", "--dir", h.dir)
	sent := time.Now()
	expect(t, 0, "waited longer than their mqtt_out's expiry", "", "recv", "errors", "--count", "1", "--dir", h.dir)
	time.Sleep(time.Until(sent.Add(4100 * time.Millisecond)))
	succeed(t, "offer", "storage,display", "--dir", h.dir)
	expect(t, 0, "too late", "", "recv", "errors", "--count", "1", "--dir", h.dir)
	here.expectNoMore()
	connectWire(t, h.addr, lasting("silent")).expectNoMore()
	away = connectWire(t, h.addr, lasting("away"))
	away.expectNoMore()
	away.subscribe("door", 1)
	away.expect("door", "in time")
}

func TestBackupsKeepSessionsQueuesAndRetainedMessagesAndTheOwnerCanEndOne(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	for _, id := range []string{"kept", "stale"} {
		c := connectWire(t, h.addr, lasting(id))
		c.subscribe("news/#", 1)
		c.send(&packets.Disconnect{})
		c.expectClosed()
	}
	large := strings.Repeat("x", 1<<20)
	source := connectWire(t, h.addr, &packets.Connect{})
	source.publish("news/small", "1", false)
	source.publish("news/large", large, true)

	heir := h.recovered(t)
	succeed(t, "mqtt", "forget", "stale", "--dir", heir.dir)
	heir.kill()
	heir.serve(t)
	expect(t, 1, "no such session", "", "mqtt", "forget", "stale", "--dir", heir.dir)
	expect(t, 1, "no such session", "", "mqtt", "forget", "kept", "--user", "another", "--dir", heir.dir)
	succeed(t, "release", "--yes", "--dir", heir.dir)
	connectWire(t, heir.addr, &packets.Connect{}).publish("news/new", "2", false)
	kept, stale := connectWire(t, heir.addr, lasting("kept")), connectWire(t, heir.addr, lasting("stale"))
	kept.expect("news/small", "1")
	kept.expect("news/large", large)
	kept.expect("news/new", "2")
	stale.subscribe("#", 1)
	stale.expect("news/large", large)
	stale.expectNoMore()
	succeed(t, "mqtt", "forget", "kept", "--dir", heir.dir)
	kept.expectDisconnect(0x98)
}

func TestADeployAsksBeforeItDiscardsWhatWaitsForAHeldInput(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	echoes(t, h, "in", `topic = "a"`)
	heir := h.recovered(t)
	connectWire(t, heir.addr, &packets.Connect{}).publish("a", "waits", false)
	replaced := write(t, "other.hcl", `mqtt_in "other" { topic = "a" }`+"\n"+`output "out" { from = other }`)
	if r := attempt(t, "", "deploy", replaced, "--dir", heir.dir); !strings.Contains(fmt.Sprint(r), "messages queued at the broker") {
		t.Fatalf("the deploy gave %+v", r)
	}
	watcher := connectWire(t, heir.addr, &packets.Connect{})
	watcher.subscribe("echo/#", 1)
	succeed(t, "release", "--yes", "--dir", heir.dir)
	watcher.expect("echo/a", "waits")
}

func TestAScriptThatRunsAgainAtOnceLosesNothingAtQoS0(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	watcher := connectWire(t, h.addr, &packets.Connect{})
	watcher.subscribe("#", 0)
	const runs, count = 3, 1500
	for run := range runs {
		script := connectWire(t, h.addr, &packets.Connect{ClientID: "script", CleanStart: true, WillTopic: "will"})
		for n := range count {
			script.send(&packets.Publish{Topic: "t", Payload: fmt.Appendf(nil, "%-100d", run*count+n)})
		}
		script.send(&packets.Disconnect{})
		must(t, script.conn.Close())
	}
	for n := range runs * count {
		watcher.expect("t", fmt.Sprintf("%-100d", n))
	}
	watcher.expectNoMore()
}

func TestAFloodIsHeldToThePaceOfASlowProgram(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "deploy", "--dir", h.dir, write(t, "slow.hcl", `mqtt_in "texts" { topic = "text" }
		mqtt_out "found" {
		  from    = texts
		  topic   = "found"
		  payload = matches("[A-Za-z0-9._+-]{1,64}@", value)
		}`))
	watcher, flooder := connectWire(t, h.addr, lasting("watcher")), connectWire(t, h.addr, &packets.Connect{})
	watcher.subscribe("found", 1)
	watcher.send(&packets.Disconnect{})
	go func() { // It ends with the connection.
		for err := error(nil); err == nil; {
			_, err = (&packets.Publish{PacketID: 1, QoS: 1, Topic: "text", Payload: []byte(strings.Repeat("a", 4000))}).WriteTo(flooder.conn)
		}
	}()
	const mostAhead = 1200
	sent := 0
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); sent++ {
		nextPacket[*packets.Puback](flooder)
	}
	clients := fetch[protocol.MQTTClients](t, "mqtt", "clients", "--dir", h.dir).Clients
	done := clients[slices.IndexFunc(clients, func(c protocol.MQTTClient) bool { return c.ID == "watcher" })].Waiting
	if sent-done > mostAhead {
		t.Fatalf("the broker took %d messages, and the program %d", sent, done)
	}
}
