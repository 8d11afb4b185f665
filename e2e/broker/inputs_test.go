package broker

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/broker-group-member-swallows.md
func TestAMessageEntersAnInputOnceThoughOneOfItsFiltersIsShared(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	echoes(t, h, "in", `topics = ["$share/home/hall/+", "$queue/hall/#", "+/button"]`)
	watcher, button := ConnectWire(t, h.Addr, &packets.Connect{}), ConnectWire(t, h.Addr, &packets.Connect{})
	watcher.Subscribe("echo/#", 1)
	for _, payload := range []string{"first", "second"} {
		button.Publish("hall/button", payload, false)
		watcher.Expect("echo/hall/button", payload)
	}
}

const gatedSiren = `mqtt_in "armed" {
	  topic   = "armed"
	  payload = bool
	}
	mqtt_in "door" { topic = "door" }
	gate "breach" {
	  from = door
	  by   = armed
	}
	mqtt_out "siren" {
	  from  = breach
	  topic = "siren"
	}`

// armAndDisarm opens a door in each state of gatedSiren, so many times and in one write. It returns once that is saved.
func armAndDisarm(t *testing.T, hub *WireClient, rounds int) {
	t.Helper()
	var burst bytes.Buffer
	for n := range rounds {
		for _, m := range [][2]string{{"armed", "false"}, {"door", "owner"}, {"door", "guest"}, {"armed", "true"}, {"door", fmt.Sprint("thief ", n)}} {
			_, err := (&packets.Publish{Topic: m[0], Payload: []byte(m[1])}).WriteTo(&burst)
			Must(t, err)
		}
	}
	_, err := burst.WriteTo(hub.Conn)
	Must(t, err)
	hub.Publish("door", "last", false)
}

func expectThieves(siren *WireClient, rounds int) {
	for n := range rounds {
		siren.Expect("siren", fmt.Sprint("thief ", n))
	}
	siren.Expect("siren", "last")
}

// journal/bugs/broker-queues-have-no-time.md
func TestMessagesThatComeTogetherKeepTheirOrderAcrossInputs(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "siren.hcl", gatedSiren))
	siren := ConnectWire(t, h.Addr, &packets.Connect{})
	siren.Subscribe("siren", 1)
	armAndDisarm(t, ConnectWire(t, h.Addr, &packets.Connect{}), 200)
	expectThieves(siren, 200)
}

func TestMessagesThatWaitedInAHeldBodyKeepTheirOrderAcrossInputs(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "siren.hcl", gatedSiren))
	heir := h.Recovered(t)
	siren := ConnectWire(t, heir.Addr, &packets.Connect{})
	siren.Subscribe("siren", 1)
	const rounds = 3000 // They take several steps to enter.
	armAndDisarm(t, ConnectWire(t, heir.Addr, &packets.Connect{}), rounds)
	Succeed(t, "release", "--yes", "--dir", heir.Dir)
	expectThieves(siren, rounds)
}

func TestAMessageThatWaitedInAHeldBodyKeepsItsAge(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "lock.hcl", `mqtt_in "button" { topic = "button" }
		mqtt_out "lock" {
		  from   = button
		  topic  = "out/lock"
		  expiry = "1s"
		}
		delay "later" {
		  from = button
		  for  = "1s"
		}
		mqtt_out "log" {
		  from  = later
		  topic = "out/log"
		}`))
	heir := h.Recovered(t)
	watcher := ConnectWire(t, heir.Addr, &packets.Connect{})
	watcher.Subscribe("out/+", 1)
	ConnectWire(t, heir.Addr, &packets.Connect{}).Publish("button", "pressed", false)
	time.Sleep(1100 * time.Millisecond)
	Succeed(t, "release", "--yes", "--dir", heir.Dir)
	watcher.Expect("out/log", "pressed")
	Expect(t, 0, "because it expired", "", "recv", "errors", "--count", "1", "--dir", heir.Dir)
}

func TestAGateWaitsForTheMessagesOfAnInputThatHasNoHost(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "offer", "storage", "--dir", h.Dir)
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "siren.hcl", strings.Replace(gatedSiren, "payload = bool", "payload = bool\n needs = [\"sensor\"]", 1)))
	siren := ConnectWire(t, h.Addr, &packets.Connect{})
	siren.Subscribe("siren", 1)
	armAndDisarm(t, ConnectWire(t, h.Addr, &packets.Connect{}), 2)
	Succeed(t, "offer", "storage,sensor", "--dir", h.Dir)
	expectThieves(siren, 2)
}

// journal/bugs/broker-misplaces-shares.md
func TestAShareThatIsHandedBackDoesNotEnterAnInputAgain(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	echoes(t, h, "in", `topics = ["job", "$share/workers/job/#"]`)
	watcher, worker, phone := ConnectWire(t, h.Addr, &packets.Connect{}), ConnectWire(t, h.Addr, &packets.Connect{}), ConnectWire(t, h.Addr, &packets.Connect{})
	watcher.Subscribe("echo/#", 1)
	worker.Subscribe("$share/workers/job/#", 1)
	pass := func(payloads ...string) {
		for _, payload := range payloads {
			phone.Publish("job", payload, false)
			watcher.Expect("echo/job", payload)
		}
	}
	pass("1", "2", "3", "4")
	worker.Send(&packets.Disconnect{})
	_, err := io.Copy(io.Discard, worker.Conn)
	Must(t, err)
	pass("5", "6")
}

// journal/bugs/broker-queues-have-no-time.md
func TestAMessageThatWaitedInAHeldBodyIsJudgedBeforeALaterValueOfAVariable(t *testing.T) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	_, rest, _ := strings.Cut(gatedSiren, "}")
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "siren.hcl", `variable "armed" { start = false }`+rest))
	heir := h.Recovered(t)
	siren, hub := ConnectWire(t, heir.Addr, &packets.Connect{}), ConnectWire(t, heir.Addr, &packets.Connect{})
	siren.Subscribe("siren", 1)
	hub.Publish("door", "owner", false)
	Expect(t, 0, "saved", "true\n", "send", "armed", "--dir", heir.Dir)
	hub.Publish("door", "thief", false)
	Succeed(t, "release", "--yes", "--dir", heir.Dir)
	siren.Expect("siren", "thief")
}

func TestAHeldBodysQueueHoldsUpNoOtherTimerAndWaitsThoughThatFires(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "bell.hcl", `mqtt_in "button" { topic = "button" }
		mqtt_out "bell" {
		  from  = button
		  topic = "bell"
		}
		interval "clock" { every = "200ms" }
		output "ticks" { from = clock }`))
	heir := h.Recovered(t)
	bell := ConnectWire(t, heir.Addr, &packets.Connect{})
	bell.Subscribe("bell", 1)
	ConnectWire(t, heir.Addr, &packets.Connect{}).Publish("button", "ring", false)
	Succeed(t, "recv", "ticks", "--count", "15", "--dir", heir.Dir)
	Succeed(t, "release", "--yes", "--dir", heir.Dir)
	bell.Expect("bell", "ring")
}

func TestAMessageThatWaitsInAHeldBodyGoesBeforeALaterTimer(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	const program = `mqtt_in "motion" { topic = "motion" }
		input "keys" { type = string }
		debounce "last" {
		  from = [motion, keys]
		  for  = "5s"
		}
		output "words" { from = last }`
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "hall.hcl", program))
	heir := h.Recovered(t)
	sensor := ConnectWire(t, heir.Addr, &packets.Connect{})
	Succeed(t, "deploy", "--yes", "--dir", heir.Dir, Write(t, "hall.hcl", strings.Replace(program, `topic = "motion"`, `topic = "hall"`, 1)))
	Expect(t, 0, "saved", "\"earlier\"\n", "send", "keys", "--dir", heir.Dir)
	sensor.Publish("hall", "later", false)
	Expect(t, 0, "later", "", "recv", "words", "--count", "1", "--dir", heir.Dir)
}
