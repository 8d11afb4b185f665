package broker

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const ownBroker = "../testdata/own_broker.hcl"

// echoes deploys a program that repeats the messages on some topics under echo/.
func echoes(t *testing.T, h *BrokerHost, input, attributes string) {
	t.Helper()
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "echo.hcl", `mqtt_in "`+input+`" {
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
	Expect(t, 0, "each topic has its own count", "", "test", ownBroker)
	Expect(t, 2, "only to an outside broker", "", "check", Write(t, "login.hcl", "mqtt_in \"a\" {\n topic = \"a\"\n username = \"me\"\n}"))
}

func TestAnInputCountsEachRetainedMessageOnceThroughEditsAndRestarts(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	var watcher, device *WireClient
	connect := func() {
		watcher, device = ConnectWire(t, h.Addr, Lasting("watcher")), ConnectWire(t, h.Addr, &packets.Connect{})
	}
	// sound shows that the program has nothing else to say, since its output keeps its order.
	sound := func() {
		t.Helper()
		device.Publish("hall/bell", "ring", false)
		watcher.Expect("echo/hall/bell", "ring")
		watcher.ExpectNoMore()
	}
	connect()
	watcher.Subscribe("echo/#", 1)
	device.Publish("hall/door", "open", true)
	device.Publish("shed/door", "shut", true)
	echoes(t, h, "in", `topic = "hall/+"`)
	watcher.Expect("echo/hall/door", "open")

	echoes(t, h, "doors", "topics = [\"hall/+\", \"+/door\"]\n renamed_from = \"in\"")
	watcher.Expect("echo/shed/door", "shut")
	sound()

	echoes(t, h, "doors", `topic = "hall/bell"`)
	device.Publish("shed/door", "open", true)
	h.Kill()
	h.Serve(t)
	connect()
	Succeed(t, "rollback", "--dir", h.Dir)
	watcher.Expect("echo/shed/door", "open")
	sound()

	device.Publish("attic/window", "open", true)
	echoes(t, h, "doors", "topic = \"+/+\"\n retained = \"ignore\"")
	sound()
}

func TestLargeAndBinaryMessagesPassThroughAProgram(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hosts := OpenBrokerHosts(t, 3)
	leader := AwaitWhole(t, hosts)
	away := hosts[(slices.Index(hosts, leader)+1)%3]
	Succeed(t, "offer", "storage,sensor", "--dir", away.Dir)
	echoes(t, leader, "in", "topic = \"camera\"\n needs = [\"sensor\"]")
	watcher, camera := ConnectWire(t, leader.Addr, &packets.Connect{}), ConnectWire(t, away.Addr, &packets.Connect{})
	watcher.Subscribe("echo/#", 1)
	payloads := []string{"", "\xff\x00", strings.Repeat("\xff", 1<<20), "small", strings.Repeat("text", 200_000)}
	camera.Publish("camera", strings.Repeat("x", 1<<20+1), false)
	for _, payload := range payloads {
		camera.Publish("camera", payload, false)
	}
	for _, payload := range payloads {
		watcher.Expect("echo/camera", payload)
	}
	Expect(t, 0, "larger than the limit", "", "recv", "errors", "--count", "1", "--dir", leader.Dir)
}

func TestARecoveredProgramLeavesItsBrokerAloneUntilItIsReleased(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "lamp.hcl", `mqtt_in "switch" { topic = "switch/+" }
		input "button" { type = string }
		mqtt_out "lamp" {
		  from  = [switch, button]
		  topic = "lamp"
		}`))
	ConnectWire(t, h.Addr, &packets.Connect{}).Publish("switch/old", "heard before", true)
	heir := h.Recovered(t)

	lamp, device := ConnectWire(t, heir.Addr, &packets.Connect{}), ConnectWire(t, heir.Addr, &packets.Connect{})
	lamp.Subscribe("lamp", 1)
	device.Publish("switch/a", "passing", false)
	device.Publish("switch/b", "retained", true)
	Expect(t, 0, "saved", "\"pressed\"\n", "send", "button", "--dir", heir.Dir)
	lamp.ExpectNoMore()
	Expect(t, 0, "1 action in doubt", "", "release", "--yes", "--dir", heir.Dir)
	lamp.Expect("lamp", "passing")
	lamp.Expect("lamp", "retained")
	Succeed(t, "settle", "lamp", fmt.Sprint(Fetch[bodyline.Losses](t, "losses", "--dir", heir.Dir).Doubts[0].Seq), "retry", "--dir", heir.Dir)
	lamp.Expect("lamp", "pressed")
	Expect(t, 0, "retained", "", "show", "switch", "--dir", heir.Dir)
	lamp.ExpectNoMore()
}
