package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"
)

// journal/bugs/broker-drops-on-a-full-disk.md
func TestAnOutputInAFullBodyWaitsRatherThanLoseMessages(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "deploy", "--dir", h.dir, write(t, "panel.hcl", "input \"in\" { type = string }\nmqtt_out \"panel\" {\n from = in\n topic = \"panel\"\n needs = [\"display\"]\n}"))
	succeed(t, "offer", "storage", "--dir", h.dir)
	panels := make([]*wireClient, 4)
	for i := range panels {
		c := connectWire(t, h.addr, lasting(fmt.Sprint(i)))
		c.subscribe("panel", 1)
		c.send(&packets.Disconnect{})
		c.expectClosed()
	}
	const count = 1800 // They fit in each session's own part, but not in the reserve.
	payload := func(n int) string { return fmt.Sprintf("%-450d", n) }
	var lines strings.Builder
	for n := range count {
		fmt.Fprintf(&lines, "%q\n", payload(n))
	}
	expect(t, 0, "saved", lines.String(), "send", "in", "--dir", h.dir)
	succeed(t, "set", "limit", "1MiB", "--dir", h.dir)
	succeed(t, "offer", "storage,display", "--dir", h.dir)
	expect(t, 0, "its next message waits", "", "recv", "errors", "--count", "1", "--dir", h.dir)
	for i := range panels {
		panels[i] = connectWire(t, h.addr, lasting(fmt.Sprint(i)))
	}
	for n := range count {
		for _, c := range panels {
			c.expect("panel", payload(n))
		}
	}
}

// journal/bugs/broker-output-waits-for-itself.md
func TestAFullBodyDrainsThoughItsInputReadsItsOutputsTopic(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "offer", "storage", "--dir", h.dir)
	succeed(t, "deploy", "--dir", h.dir, write(t, "home.hcl", `mqtt_in "home" {
		  topic   = "home/#"
		  payload = string
		}
		filter "readings" {
		  from  = home
		  when  = startswith(value, "reading")
		  needs = ["display"]
		}
		mqtt_out "lamp" {
		  from    = readings
		  topic   = "home/lamp"
		  payload = upper(value)
		}`))
	lamp, sensor := connectWire(t, h.addr, lasting("lamp")), connectWire(t, h.addr, &packets.Connect{})
	lamp.subscribe("home/lamp", 1)
	readings := make([]string, 300)
	for n := range readings {
		readings[n] = fmt.Sprintf("reading %08000d", n)
		sensor.publish("home/hall", readings[n], false)
	}
	succeed(t, "set", "limit", "1MiB", "--dir", h.dir)
	succeed(t, "offer", "storage,display", "--dir", h.dir)
	for _, reading := range readings {
		lamp.expect("home/lamp", strings.ToUpper(reading))
	}
}

func TestALoopThatDoublesItsMessagesThroughTheBrokerStops(t *testing.T) {
	t.Parallel()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "set", "limit", "1MiB", "--dir", h.dir)
	succeed(t, "deploy", "--dir", h.dir, write(t, "loop.hcl", `mqtt_in "in" {
		  topic   = "loop"
		  payload = string
		}
		filter "young" {
		  from = in
		  when = !startswith(value, "++++++++++++")
		}
		mqtt_out "one" {
		  from    = young
		  topic   = "loop"
		  payload = "+${value}"
		}
		mqtt_out "other" {
		  from    = young
		  topic   = "loop"
		  payload = "+${value}"
		}`))
	connectWire(t, h.addr, &packets.Connect{}).publish("loop", strings.Repeat("x", 8000), false) // Twelve turns would make 31 MiB of it.
	expect(t, 0, "its next message waits, because component in reads that topic, and has no room for more from an output that it leads back to", "",
		"recv", "errors", "--count", "1", "--dir", h.dir)
}
