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
