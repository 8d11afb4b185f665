package broker

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/broker-takeover-drops-last-words.md
func TestAMessageThatASlowHostHoldsOutlastsItsClientsNextConnection(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	leader := AwaitWhole(t, hosts)
	slow := hosts[(slices.Index(hosts, leader)+1)%3]
	watcher := ConnectWire(t, leader.Addr, &packets.Connect{})
	watcher.Subscribe("button", 0)

	button := ConnectWire(t, slow.Addr, Lasting("button"))
	slow.Signal(syscall.SIGSTOP)
	time.Sleep(time.Second) // A signal takes a moment to stop every thread.
	button.Send(&packets.Publish{Topic: "button", Payload: []byte("first")})
	button.Send(&packets.Disconnect{Properties: &packets.Properties{}})
	button = ConnectWire(t, leader.Addr, Lasting("button"))
	slow.Signal(syscall.SIGCONT)
	AwaitWhole(t, hosts)

	button.Publish("button", "second", false)
	watcher.Expect("button", "first")
}

// journal/bugs/broker-output-overflows-subscriber.md
func TestAnOutputsBacklogWaitsForAConnectedSubscriber(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "set", "limit", "16MiB", "--dir", h.Dir)
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "panel.hcl", "input \"in\" { type = string }\nmqtt_out \"panel\" {\n from = in\n topic = \"panel\"\n}"))
	panel := ConnectWire(t, h.Addr, Lasting("panel"))
	panel.Subscribe("panel", 1)

	const count = 800 // That is a quarter of the Body's limit.
	payload := func(n int) string { return fmt.Sprintf("%-5000d", n) }
	var lines strings.Builder
	for n := range count {
		fmt.Fprintf(&lines, "%q\n", payload(n))
	}
	Expect(t, 0, "saved", lines.String(), "send", "in", "--dir", h.Dir)
	time.Sleep(3 * time.Second) // The panel is busy for a moment.
	for n := range count {
		if panel.Expect("panel", payload(n)); n == count/4 { // A further message shows a gap without a timeout.
			Expect(t, 0, "saved", `"last"`, "send", "in", "--dir", h.Dir)
		}
	}
}

// The output's host is away until its backlog has filled the Body. One subscriber then reads at once, and one only afterwards.
func TestABacklogThatFillsTheBodyReachesEveryReaderAndWaitsForNone(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "set", "limit", "8MiB", "--dir", h.Dir)
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "panel.hcl", "input \"in\" { type = string }\nmqtt_out \"panel\" {\n from = in\n topic = \"panel\"\n needs = [\"display\"]\n}"))
	Succeed(t, "offer", "storage", "--dir", h.Dir)
	quick, slow, gone := ConnectWire(t, h.Addr, Lasting("quick")), ConnectWire(t, h.Addr, Lasting("slow")), ConnectWire(t, h.Addr, Lasting("gone"))
	for _, c := range []*WireClient{quick, slow, gone} {
		c.Subscribe("panel", 1)
	}
	gone.Send(&packets.Disconnect{})

	const count = 1550 // That is 92% of the limit.
	payload := func(n int) string { return fmt.Sprintf("%-5000d", n) }
	var lines strings.Builder
	for n := range count {
		fmt.Fprintf(&lines, "%q\n", payload(n))
	}
	Expect(t, 0, "saved", lines.String(), "send", "in", "--dir", h.Dir)
	time.Sleep(time.Second) // Only values of that age count as a backlog.
	Succeed(t, "offer", "storage,display", "--dir", h.Dir)
	for _, c := range []*WireClient{quick, slow} {
		for n := range count {
			c.Expect("panel", payload(n))
		}
	}
	Expect(t, 0, `client \"gone\": dropped`, "", "recv", "errors", "--count", "1", "--json", "--dir", h.Dir)
}

// The devices behave as Tasmota does: clean sessions, QoS 0, a retained will and a retained birth message.
func TestCommandsAndWillsOfCleanSessionsThroughTheLossOfTheLeader(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	Succeed(t, "deploy", "--dir", hosts[0].Dir, Write(t, "lamps.hcl", `mqtt_in "switch" { topic = "switch" }
		mqtt_out "lamps" {
		  from  = switch
		  topic = "cmnd/all"
		  qos   = 0
		}`))
	lost := AwaitWhole(t, hosts)
	other := hosts[(slices.Index(hosts, lost)+1)%3]
	lamp := func(h *BrokerHost, id, name string) *WireClient {
		c := ConnectWire(t, h.Addr, &packets.Connect{ClientID: id, CleanStart: true, WillTopic: "lwt/" + name, WillMessage: []byte("Offline"), WillRetain: true})
		c.Send(&packets.Publish{Topic: "lwt/" + name, Payload: []byte("Online"), Retain: true})
		c.Subscribe("cmnd/#", 0)
		return c
	}
	lamp(lost, "quick", "quick")
	lamp(lost, "late", "late")
	lamp(lost, "", "nameless")
	watcher, wall := ConnectWire(t, other.Addr, &packets.Connect{}), ConnectWire(t, other.Addr, &packets.Connect{})
	watcher.Send(&packets.Subscribe{PacketID: 1, Subscriptions: []packets.SubOptions{{Topic: "lwt/+", RetainHandling: 2}}})
	NextPacket[*packets.Suback](watcher)

	lost.Kill()
	wall.Publish("switch", "ON", false)
	lamp(other, "quick", "quick").Expect("cmnd/all", "ON")
	watcher.Expect("lwt/quick", "Online")
	lamp(other, "", "nameless")
	watcher.Expect("lwt/nameless", "Online")

	watcher.Expect("lwt/late", "Offline")
	wall.Publish("switch", "OFF", false)
	late := lamp(other, "late", "late")
	late.Expect("cmnd/all", "ON")
	late.Expect("cmnd/all", "OFF")
	watcher.Expect("lwt/late", "Online")
	watcher.ExpectNoMore()
}

func TestAnOutputsExpiryHoldsInItsOutboxAndInQueues(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "door.hcl", `input "in" { type = string }
		mqtt_out "door" {
		  from   = in
		  topic  = "door"
		  retain = true
		  expiry = "4s"
		  needs  = ["display"]
		}`))
	Succeed(t, "offer", "storage,display", "--dir", h.Dir)
	here, away := ConnectWire(t, h.Addr, &packets.Connect{}), ConnectWire(t, h.Addr, Lasting("away"))
	here.Subscribe("door", 1)
	away.Subscribe("door", 1)
	away.Send(&packets.Disconnect{})
	away.ExpectClosed()
	ConnectWire(t, h.Addr, Lasting("silent")).Subscribe("door", 1) // It gets the message, and never answers.
	Expect(t, 0, "saved", `"in time"`, "send", "in", "--dir", h.Dir)
	here.Expect("door", "in time")

	Succeed(t, "offer", "storage", "--dir", h.Dir)
	Expect(t, 0, "saved", `"too late"`, "send", "in", "--dir", h.Dir)
	sent := time.Now()
	Expect(t, 0, "waited longer than their mqtt_out's expiry", "", "recv", "errors", "--count", "1", "--dir", h.Dir)
	time.Sleep(time.Until(sent.Add(4100 * time.Millisecond)))
	Succeed(t, "offer", "storage,display", "--dir", h.Dir)
	Expect(t, 0, "too late", "", "recv", "errors", "--count", "1", "--dir", h.Dir)
	here.ExpectNoMore()
	ConnectWire(t, h.Addr, Lasting("silent")).ExpectNoMore()
	away = ConnectWire(t, h.Addr, Lasting("away"))
	away.ExpectNoMore()
	away.Subscribe("door", 1)
	away.Expect("door", "in time")
}

func TestBackupsKeepSessionsQueuesAndRetainedMessagesAndTheOwnerCanEndOne(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	for _, id := range []string{"kept", "stale"} {
		c := ConnectWire(t, h.Addr, Lasting(id))
		c.Subscribe("news/#", 1)
		c.Send(&packets.Disconnect{})
		c.ExpectClosed()
	}
	large := strings.Repeat("x", 1<<20)
	source := ConnectWire(t, h.Addr, &packets.Connect{})
	source.Publish("news/small", "1", false)
	source.Publish("news/large", large, true)

	heir := h.Recovered(t)
	Succeed(t, "mqtt", "forget", "stale", "--dir", heir.Dir)
	heir.Kill()
	heir.Serve(t)
	Expect(t, 1, "no such session", "", "mqtt", "forget", "stale", "--dir", heir.Dir)
	Expect(t, 1, "no such session", "", "mqtt", "forget", "kept", "--user", "another", "--dir", heir.Dir)
	Succeed(t, "release", "--yes", "--dir", heir.Dir)
	ConnectWire(t, heir.Addr, &packets.Connect{}).Publish("news/new", "2", false)
	kept, stale := ConnectWire(t, heir.Addr, Lasting("kept")), ConnectWire(t, heir.Addr, Lasting("stale"))
	kept.Expect("news/small", "1")
	kept.Expect("news/large", large)
	kept.Expect("news/new", "2")
	stale.Subscribe("#", 1)
	stale.Expect("news/large", large)
	stale.ExpectNoMore()
	Succeed(t, "mqtt", "forget", "kept", "--dir", heir.Dir)
	kept.ExpectDisconnect(0x98)
}

func TestADeployAsksBeforeItDiscardsWhatWaitsForAHeldInput(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	echoes(t, h, "in", `topic = "a"`)
	heir := h.Recovered(t)
	ConnectWire(t, heir.Addr, &packets.Connect{}).Publish("a", "waits", false)
	replaced := Write(t, "other.hcl", `mqtt_in "other" { topic = "a" }`+"\n"+`output "out" { from = other }`)
	if r := Attempt(t, "", "deploy", replaced, "--dir", heir.Dir); !strings.Contains(fmt.Sprint(r), "messages queued at the broker") {
		t.Fatalf("the deploy gave %+v", r)
	}
	watcher := ConnectWire(t, heir.Addr, &packets.Connect{})
	watcher.Subscribe("echo/#", 1)
	Succeed(t, "release", "--yes", "--dir", heir.Dir)
	watcher.Expect("echo/a", "waits")
}

func TestAScriptThatRunsAgainAtOnceLosesNothingAtQoS0(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	watcher := ConnectWire(t, h.Addr, &packets.Connect{})
	watcher.Subscribe("#", 0)
	const runs, count = 3, 1500
	for run := range runs {
		script := ConnectWire(t, h.Addr, &packets.Connect{ClientID: "script", CleanStart: true, WillTopic: "will"})
		for n := range count {
			script.Send(&packets.Publish{Topic: "t", Payload: fmt.Appendf(nil, "%-100d", run*count+n)})
		}
		script.Send(&packets.Disconnect{})
		Must(t, script.Conn.Close())
	}
	for n := range runs * count {
		watcher.Expect("t", fmt.Sprintf("%-100d", n))
	}
	watcher.ExpectNoMore()
}

func TestAFloodIsHeldToThePaceOfASlowProgram(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "slow.hcl", `mqtt_in "texts" { topic = "text" }
		mqtt_out "found" {
		  from    = texts
		  topic   = "found"
		  payload = matches("[A-Za-z0-9._+-]{1,64}@", value)
		}`))
	watcher, flooder := ConnectWire(t, h.Addr, Lasting("watcher")), ConnectWire(t, h.Addr, &packets.Connect{})
	watcher.Subscribe("found", 1)
	watcher.Send(&packets.Disconnect{})
	go func() { // It ends with the connection.
		for err := error(nil); err == nil; {
			_, err = (&packets.Publish{PacketID: 1, QoS: 1, Topic: "text", Payload: []byte(strings.Repeat("a", 4000))}).WriteTo(flooder.Conn)
		}
	}()
	const mostAhead = 1200
	sent := 0
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end); sent++ {
		NextPacket[*packets.Puback](flooder)
	}
	clients := Fetch[api.MQTTClients](t, "mqtt", "clients", "--dir", h.Dir).Clients
	done := clients[slices.IndexFunc(clients, func(c api.MQTTClient) bool { return c.ID == "watcher" })].Waiting
	if sent-done > mostAhead {
		t.Fatalf("the broker took %d messages, and the program %d", sent, done)
	}
}
