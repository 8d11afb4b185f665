package main

import (
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

// journal/bugs/broker-group-member-swallows.md
func TestAMessageEntersAnInputOnceThoughOneOfItsFiltersIsShared(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	echoes(t, h, "in", `topics = ["$share/home/hall/+", "$queue/hall/#", "+/button"]`)
	watcher, button := connectWire(t, h.addr, &packets.Connect{}), connectWire(t, h.addr, &packets.Connect{})
	watcher.subscribe("echo/#", 1)
	for _, payload := range []string{"first", "second"} {
		button.publish("hall/button", payload, false)
		watcher.expect("echo/hall/button", payload)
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
func armAndDisarm(t *testing.T, hub *wireClient, rounds int) {
	t.Helper()
	var burst bytes.Buffer
	for n := range rounds {
		for _, m := range [][2]string{{"armed", "false"}, {"door", "owner"}, {"door", "guest"}, {"armed", "true"}, {"door", fmt.Sprint("thief ", n)}} {
			_, err := (&packets.Publish{Topic: m[0], Payload: []byte(m[1])}).WriteTo(&burst)
			must(t, err)
		}
	}
	_, err := burst.WriteTo(hub.conn)
	must(t, err)
	hub.publish("door", "last", false)
}

func expectThieves(siren *wireClient, rounds int) {
	for n := range rounds {
		siren.expect("siren", fmt.Sprint("thief ", n))
	}
	siren.expect("siren", "last")
}

// journal/bugs/broker-queues-have-no-time.md
func TestMessagesThatComeTogetherKeepTheirOrderAcrossInputs(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "deploy", "--dir", h.dir, write(t, "siren.hcl", gatedSiren))
	siren := connectWire(t, h.addr, &packets.Connect{})
	siren.subscribe("siren", 1)
	armAndDisarm(t, connectWire(t, h.addr, &packets.Connect{}), 200)
	expectThieves(siren, 200)
}

func TestMessagesThatWaitedInAHeldBodyKeepTheirOrderAcrossInputs(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "deploy", "--dir", h.dir, write(t, "siren.hcl", gatedSiren))
	heir := h.recovered(t)
	siren := connectWire(t, heir.addr, &packets.Connect{})
	siren.subscribe("siren", 1)
	const rounds = 3000 // They take several steps to enter.
	armAndDisarm(t, connectWire(t, heir.addr, &packets.Connect{}), rounds)
	succeed(t, "release", "--yes", "--dir", heir.dir)
	expectThieves(siren, rounds)
}

func TestAMessageThatWaitedInAHeldBodyKeepsItsAge(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "deploy", "--dir", h.dir, write(t, "lock.hcl", `mqtt_in "button" { topic = "button" }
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
	heir := h.recovered(t)
	watcher := connectWire(t, heir.addr, &packets.Connect{})
	watcher.subscribe("out/+", 1)
	connectWire(t, heir.addr, &packets.Connect{}).publish("button", "pressed", false)
	time.Sleep(1100 * time.Millisecond)
	succeed(t, "release", "--yes", "--dir", heir.dir)
	watcher.expect("out/log", "pressed")
	expect(t, 0, "because it expired", "", "recv", "errors", "--count", "1", "--dir", heir.dir)
}

func TestAGateWaitsForTheMessagesOfAnInputThatHasNoHost(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "offer", "storage", "--dir", h.dir)
	succeed(t, "deploy", "--dir", h.dir, write(t, "siren.hcl", strings.Replace(gatedSiren, "payload = bool", "payload = bool\n needs = [\"sensor\"]", 1)))
	siren := connectWire(t, h.addr, &packets.Connect{})
	siren.subscribe("siren", 1)
	armAndDisarm(t, connectWire(t, h.addr, &packets.Connect{}), 2)
	succeed(t, "offer", "storage,sensor", "--dir", h.dir)
	expectThieves(siren, 2)
}

// journal/bugs/broker-misplaces-shares.md
func TestAShareThatIsHandedBackDoesNotEnterAnInputAgain(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	echoes(t, h, "in", `topics = ["job", "$share/workers/job/#"]`)
	watcher, worker, phone := connectWire(t, h.addr, &packets.Connect{}), connectWire(t, h.addr, &packets.Connect{}), connectWire(t, h.addr, &packets.Connect{})
	watcher.subscribe("echo/#", 1)
	worker.subscribe("$share/workers/job/#", 1)
	pass := func(payloads ...string) {
		for _, payload := range payloads {
			phone.publish("job", payload, false)
			watcher.expect("echo/job", payload)
		}
	}
	pass("1", "2", "3", "4")
	worker.send(&packets.Disconnect{})
	_, err := io.Copy(io.Discard, worker.conn)
	must(t, err)
	pass("5", "6")
}

// journal/bugs/broker-queues-have-no-time.md
func TestAMessageThatWaitedInAHeldBodyIsJudgedBeforeALaterValueOfAVariable(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	_, rest, _ := strings.Cut(gatedSiren, "}")
	succeed(t, "deploy", "--dir", h.dir, write(t, "siren.hcl", `variable "armed" { start = false }`+rest))
	heir := h.recovered(t)
	siren, hub := connectWire(t, heir.addr, &packets.Connect{}), connectWire(t, heir.addr, &packets.Connect{})
	siren.subscribe("siren", 1)
	hub.publish("door", "owner", false)
	expect(t, 0, "saved", "true\n", "send", "armed", "--dir", heir.dir)
	hub.publish("door", "thief", false)
	succeed(t, "release", "--yes", "--dir", heir.dir)
	siren.expect("siren", "thief")
}

func TestAHeldBodysQueueHoldsUpNoOtherTimerAndWaitsThoughThatFires(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "deploy", "--dir", h.dir, write(t, "bell.hcl", `mqtt_in "button" { topic = "button" }
		mqtt_out "bell" {
		  from  = button
		  topic = "bell"
		}
		interval "clock" { every = "200ms" }
		output "ticks" { from = clock }`))
	heir := h.recovered(t)
	bell := connectWire(t, heir.addr, &packets.Connect{})
	bell.subscribe("bell", 1)
	connectWire(t, heir.addr, &packets.Connect{}).publish("button", "ring", false)
	succeed(t, "recv", "ticks", "--count", "15", "--dir", heir.dir)
	succeed(t, "release", "--yes", "--dir", heir.dir)
	bell.expect("bell", "ring")
}

func TestAMessageThatWaitsInAHeldBodyGoesBeforeALaterTimer(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	const program = `mqtt_in "motion" { topic = "motion" }
		input "keys" { type = string }
		debounce "last" {
		  from = [motion, keys]
		  for  = "5s"
		}
		output "words" { from = last }`
	succeed(t, "deploy", "--dir", h.dir, write(t, "hall.hcl", program))
	heir := h.recovered(t)
	sensor := connectWire(t, heir.addr, &packets.Connect{})
	succeed(t, "deploy", "--yes", "--dir", heir.dir, write(t, "hall.hcl", strings.Replace(program, `topic = "motion"`, `topic = "hall"`, 1)))
	expect(t, 0, "saved", "\"earlier\"\n", "send", "keys", "--dir", heir.dir)
	sensor.publish("hall", "later", false)
	expect(t, 0, "later", "", "recv", "words", "--count", "1", "--dir", heir.dir)
}
