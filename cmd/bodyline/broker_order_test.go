package main

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/broker-outputs-swap.md.

// switchLamp has a source called motion say true, true and false, ten times, to one output for ON and one for OFF.
func switchLamp(t *testing.T, source string, say func(*brokerHost)) {
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "deploy", "--dir", h.dir, write(t, "lamp.hcl", source+`
		route "r" {
		  from  = motion
		  ports = { moving = value }
		}
		mqtt_out "on" {
		  from    = r.moving
		  topic   = "lamp"
		  payload = "ON"
		}
		mqtt_out "off" {
		  from    = r.other
		  topic   = "lamp"
		  payload = "OFF"
		}`))
	lamp := connectWire(t, h.addr, lasting("lamp"))
	lamp.subscribe("lamp", 0)
	say(h)
	for range 10 {
		lamp.expect("lamp", "ON")
		lamp.expect("lamp", "ON")
		lamp.expect("lamp", "OFF")
	}
}

func TestTwoOutputsOfOneSensorKeepItsOrder(t *testing.T) {
	t.Parallel()
	switchLamp(t, "mqtt_in \"motion\" {\n topic = \"m\"\n payload = bool\n}", func(h *brokerHost) {
		_, err := io.WriteString(connectWire(t, h.addr, &packets.Connect{}).conn, strings.Repeat("\x30\x08\x00\x01m\x00true"+"\x30\x08\x00\x01m\x00true"+"\x30\x09\x00\x01m\x00false", 10))
		must(t, err)
	})
}

func TestTwoOutputsKeepTheOrderOfOneBatchFromAnotherSource(t *testing.T) {
	t.Parallel()
	switchLamp(t, `input "motion" { type = bool }`, func(h *brokerHost) {
		expect(t, 0, "saved", strings.Repeat("true\ntrue\nfalse\n", 10), "send", "motion", "--dir", h.dir)
	})
}

func TestTwoOutputsKeepTheOrderOfOneBatchBehindAJoin(t *testing.T) {
	if t.Parallel(); known.Bug(t, "on lamp, want") {
		return
	}
	switchLamp(t, `input "hall" { type = bool }
		input "porch" { type = bool }
		merge "motion" { from = [hall, porch] }`, func(h *brokerHost) {
		expect(t, 0, "saved", strings.Repeat("true\ntrue\nfalse\n", 10), "send", "hall", "--dir", h.dir)
	})
}

func TestABacklogHoldsUpNoOutputOfItsSourceOnAnotherTopic(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "deploy", "--dir", h.dir, write(t, "siren.hcl", `mqtt_in "in" {
		  topic   = "m"
		  payload = bool
		}
		route "r" {
		  from  = in
		  ports = { smoke = value }
		}
		mqtt_out "log" {
		  from    = r.other
		  topic   = "out/log"
		  payload = "`+strings.Repeat("x", 2000)+`"
		}
		mqtt_out "siren" {
		  from  = r.smoke
		  topic = "out/siren"
		}`))
	panel := connectWire(t, h.addr, lasting("panel"))
	panel.subscribe("out/+", 0)
	const backlog = 400
	_, err := io.WriteString(panel.conn, strings.Repeat("\x30\x09\x00\x01m\x00false", backlog)+"\x30\x08\x00\x01m\x00true")
	must(t, err)
	for range backlog {
		if nextPacket[*packets.Publish](panel).Topic == "out/siren" {
			return
		}
	}
	t.Fatal("the siren waited for the whole backlog")
}

func TestTwoOutputsWhoseTopicsVaryKeepTheOrderOfALongBurst(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "deploy", "--dir", h.dir, write(t, "lamps.hcl", `input "in" { type = int }
		route "r" {
		  from  = in
		  ports = { few = value % 5 == 0 }
		}
		mqtt_out "on" {
		  from  = r.few
		  topic = "lamp/${value % 3}"
		}
		mqtt_out "off" {
		  from  = r.other
		  topic = "lamp/${value % 3}"
		}`))
	lamp := connectWire(t, h.addr, lasting("lamp"))
	lamp.subscribe("lamp/0", 0)
	const count = 200
	var burst strings.Builder
	for n := range count {
		fmt.Fprintln(&burst, n)
	}
	expect(t, 0, "saved", burst.String(), "send", "in", "--dir", h.dir)
	for n := 0; n < count; n += 3 {
		lamp.expect("lamp/0", fmt.Sprint(n))
	}
}

func TestAnOutputWaitsForAnOlderValueOnItsWayToAnother(t *testing.T) {
	if t.Parallel(); known.Bug(t, "on lamp, want") {
		return
	}
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "offer", "storage", "--dir", h.dir)
	succeed(t, "deploy", "--dir", h.dir, write(t, "lamp.hcl", `input "motion" { type = bool }
		route "r" {
		  from  = motion
		  ports = { moving = value }
		}
		mqtt_out "on" {
		  from  = r.moving
		  topic = "lamp"
		  needs = ["display"]
		}
		mqtt_out "off" {
		  from  = r.other
		  topic = "lamp"
		}`))
	lamp := connectWire(t, h.addr, lasting("lamp"))
	lamp.subscribe("lamp", 0)
	expect(t, 0, "saved", "true\nfalse\n", "send", "motion", "--dir", h.dir)
	time.Sleep(2 * time.Second)
	succeed(t, "offer", "storage,display", "--dir", h.dir)
	lamp.expect("lamp", "true")
	lamp.expect("lamp", "false")
}

// Among so many outputs, the two with hundreds of topics are wide, and the third is not.
func TestOutputsWithVeryManyTopicsKeepTheOrderOfOneThatTheyShare(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	program := `input "in" { type = int }
		route "r" {
		  from  = in
		  ports = { none = value < 0, few = value % 15 == 0, even = value % 15 != 0 && value % 2 == 0 }
		}`
	for n, port := range append(slices.Repeat([]string{"none"}, 100), "few", "even", "other") {
		program += fmt.Sprintf("\nmqtt_out \"out%d\" {\n from = r.%s\n topic = value %% 3 == 0 ? \"lamp\" : \"lamp/${value}\"\n}", n, port)
	}
	succeed(t, "deploy", "--dir", h.dir, write(t, "lamps.hcl", program))
	lamp := connectWire(t, h.addr, lasting("lamp"))
	lamp.subscribe("lamp", 0)
	const count = 900
	var burst strings.Builder
	for n := range count {
		fmt.Fprintln(&burst, n)
	}
	expect(t, 0, "saved", burst.String(), "send", "in", "--dir", h.dir)
	for n := 0; n < count; n += 3 {
		lamp.expect("lamp", fmt.Sprint(n))
	}
}
