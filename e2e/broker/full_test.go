package broker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/broker-drops-on-a-full-disk.md
func TestAnOutputInAFullBodyWaitsRatherThanLoseMessages(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	t.Run("full before it starts", func(t *testing.T) { publishInAFullBody(t, true) })
	// The broker works ahead of the commit, and may then publish all before the Body is measured. So there may be no wait to report.
	t.Run("filled by its own messages", func(t *testing.T) { publishInAFullBody(t, false) })
}

func publishInAFullBody(t *testing.T, hasBallast bool) {
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "panel.hcl", `input "in" { type = string }
		mqtt_out "panel" {
		  from  = in
		  topic = "panel"
		  needs = ["display"]
		}
		input "ballast" { type = string }
		output "unread" { from = ballast }`))
	Succeed(t, "offer", "storage", "--dir", h.Dir)
	panels := make([]*WireClient, 4)
	for i := range panels {
		c := ConnectWire(t, h.Addr, Lasting(fmt.Sprint(i)))
		c.Subscribe("panel", 1)
		c.Send(&packets.Disconnect{})
		c.ExpectClosed()
	}
	const count = 1800 // They fit in each session's own part, but not in the reserve.
	payload := func(n int) string { return fmt.Sprintf("%-450d", n) }
	var lines strings.Builder
	for n := range count {
		fmt.Fprintf(&lines, "%q\n", payload(n))
	}
	Expect(t, 0, "saved", lines.String(), "send", "in", "--dir", h.Dir)
	if hasBallast {
		Expect(t, 0, "saved", strings.Repeat(fmt.Sprintf("%q\n", payload(0)), count/2), "send", "ballast", "--dir", h.Dir)
	}
	Succeed(t, "set", "limit", "1MiB", "--dir", h.Dir)
	if !hasBallast {
		Succeed(t, "offer", "storage,display", "--dir", h.Dir)
	}
	Await(t, h.Dir, "a full Body", func(s bodyline.Status) bool {
		return strings.Contains(fmt.Sprint(s.Troubles), "the Body is at its limit")
	})
	if hasBallast {
		Succeed(t, "offer", "storage,display", "--dir", h.Dir)
		Expect(t, 0, "its next message waits", "", "recv", "errors", "--count", "1", "--dir", h.Dir)
	}
	for i := range panels {
		panels[i] = ConnectWire(t, h.Addr, Lasting(fmt.Sprint(i)))
	}
	for n := range count {
		for _, c := range panels {
			c.Expect("panel", payload(n))
		}
	}
}

// journal/bugs/broker-output-waits-for-itself.md
func TestAFullBodyDrainsThoughItsInputReadsItsOutputsTopic(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "offer", "storage", "--dir", h.Dir)
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "home.hcl", `mqtt_in "home" {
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
	lamp, sensor := ConnectWire(t, h.Addr, Lasting("lamp")), ConnectWire(t, h.Addr, &packets.Connect{})
	lamp.Subscribe("home/lamp", 1)
	readings := make([]string, 300)
	for n := range readings {
		readings[n] = fmt.Sprintf("reading %08000d", n)
		sensor.Publish("home/hall", readings[n], false)
	}
	Succeed(t, "set", "limit", "1MiB", "--dir", h.Dir)
	Succeed(t, "offer", "storage,display", "--dir", h.Dir)
	for _, reading := range readings {
		lamp.Expect("home/lamp", strings.ToUpper(reading))
	}
}

func TestALoopThatDoublesItsMessagesThroughTheBrokerStops(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "set", "limit", "1MiB", "--dir", h.Dir)
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "loop.hcl", `mqtt_in "in" {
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
	ConnectWire(t, h.Addr, &packets.Connect{}).Publish("loop", strings.Repeat("x", 8000), false) // Twelve turns would make 31 MiB of it.
	Expect(t, 0, "its next message waits, because component in reads that topic, and has no room for more, and "+atCeiling, "",
		"recv", "errors", "--count", "1", "--dir", h.Dir)
}
