package main

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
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
