package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
)

const ownBroker = "testdata/own_broker.hcl"

// echoes deploys a program that repeats the messages on some topics under echo/.
func echoes(t *testing.T, h *brokerHost, input, attributes string) {
	t.Helper()
	succeed(t, "deploy", "--dir", h.dir, write(t, "echo.hcl", `mqtt_in "`+input+`" {
		  payload = bytes
		  emit    = { topic = topic, data = value }
		  `+attributes+`
		}
		mqtt_out "echo" {
		  from    = `+input+`
		  topic   = "echo/${value.topic}"
		  payload = value.data
		}`))
}

func TestProgramsOnTheOwnBrokerCanBeTested(t *testing.T) {
	t.Parallel()
	expect(t, 0, "each topic has its own count", "", "test", ownBroker)
	expect(t, 2, "only to an outside broker", "", "check", write(t, "login.hcl", "mqtt_in \"a\" {\n topic = \"a\"\n username = \"me\"\n}"))
}

func TestAnInputCountsEachRetainedMessageOnceThroughEditsAndRestarts(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	var watcher, device *wireClient
	connect := func() {
		watcher, device = connectWire(t, h.addr, lasting("watcher")), connectWire(t, h.addr, &packets.Connect{})
	}
	// sound shows that the program has nothing else to say, since its output keeps its order.
	sound := func() {
		t.Helper()
		device.publish("hall/bell", "ring", false)
		watcher.expect("echo/hall/bell", "ring")
		watcher.expectNoMore()
	}
	connect()
	watcher.subscribe("echo/#", 1)
	device.publish("hall/door", "open", true)
	device.publish("shed/door", "shut", true)
	echoes(t, h, "in", `topic = "hall/+"`)
	watcher.expect("echo/hall/door", "open")

	echoes(t, h, "doors", "topics = [\"hall/+\", \"+/door\"]\n renamed_from = \"in\"")
	watcher.expect("echo/shed/door", "shut")
	sound()

	echoes(t, h, "doors", `topic = "hall/bell"`)
	device.publish("shed/door", "open", true)
	h.kill()
	h.serve(t)
	connect()
	succeed(t, "rollback", "--dir", h.dir)
	watcher.expect("echo/shed/door", "open")
	sound()

	device.publish("attic/window", "open", true)
	echoes(t, h, "doors", "topic = \"+/+\"\n retained = \"ignore\"")
	sound()
}

func TestLargeAndBinaryMessagesPassThroughAProgram(t *testing.T) {
	t.Parallel()
	hosts := openBrokerHosts(t, 3)
	leader := awaitWhole(t, hosts)
	away := hosts[(slices.Index(hosts, leader)+1)%3]
	succeed(t, "offer", "storage,sensor", "--dir", away.dir)
	echoes(t, leader, "in", "topic = \"camera\"\n needs = [\"sensor\"]")
	watcher, camera := connectWire(t, leader.addr, &packets.Connect{}), connectWire(t, away.addr, &packets.Connect{})
	watcher.subscribe("echo/#", 1)
	payloads := []string{"", "\xff\x00", strings.Repeat("\xff", 1<<20), "small", strings.Repeat("text", 200_000)}
	camera.publish("camera", strings.Repeat("x", 1<<20+1), false)
	for _, payload := range payloads {
		camera.publish("camera", payload, false)
	}
	for _, payload := range payloads {
		watcher.expect("echo/camera", payload)
	}
	expect(t, 0, "larger than the limit", "", "recv", "errors", "--count", "1", "--dir", leader.dir)
}

func TestARecoveredProgramLeavesItsBrokerAloneUntilItIsReleased(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "deploy", "--dir", h.dir, write(t, "lamp.hcl", `mqtt_in "switch" { topic = "switch/+" }
		input "button" { type = string }
		mqtt_out "lamp" {
		  from  = [switch, button]
		  topic = "lamp"
		}`))
	connectWire(t, h.addr, &packets.Connect{}).publish("switch/old", "heard before", true)
	heir := h.recovered(t)

	lamp, device := connectWire(t, heir.addr, &packets.Connect{}), connectWire(t, heir.addr, &packets.Connect{})
	lamp.subscribe("lamp", 1)
	device.publish("switch/a", "passing", false)
	device.publish("switch/b", "retained", true)
	expect(t, 0, "saved", "\"pressed\"\n", "send", "button", "--dir", heir.dir)
	lamp.expectNoMore()
	expect(t, 0, "1 action in doubt", "", "release", "--yes", "--dir", heir.dir)
	lamp.expect("lamp", "passing")
	lamp.expect("lamp", "retained")
	succeed(t, "settle", "lamp", fmt.Sprint(fetch[bodyline.Losses](t, "losses", "--dir", heir.dir).Doubts[0].Seq), "retry", "--dir", heir.dir)
	lamp.expect("lamp", "pressed")
	expect(t, 0, "retained", "", "show", "switch", "--dir", heir.dir)
	lamp.expectNoMore()
}
