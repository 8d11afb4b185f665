package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

const chainReadings = 300

// fillChain has a full Body begin to work off readings that start with "a". Its one input hears every step's answers.
// A step such as "ab" answers each message that starts with "a" at home/b, with one twice as long that starts with "b".
// One such as "ab." first waits for a moment.
func fillChain(t *testing.T, steps ...string) (*brokerHost, *wireClient) {
	t.Helper()
	h := openBrokerHosts(t, 1)[0]
	succeed(t, "offer", "storage", "--dir", h.dir)
	var program strings.Builder
	program.WriteString("mqtt_in \"home\" {\n topic = \"home/#\"\n payload = string\n}\n")
	for n, step := range steps {
		from := "home"
		if strings.HasSuffix(step, ".") {
			from = fmt.Sprint("d", n)
			fmt.Fprintf(&program, "delay %q {\n from = home\n for = \"1ms\"\n}\n", from)
		}
		fmt.Fprintf(&program, `filter "f%[1]d" {
		  from  = %[4]s
		  when  = startswith(value, "%[2]c")
		  needs = ["display"]
		}
		mqtt_out "o%[1]d" {
		  from    = f%[1]d
		  topic   = "home/%[3]c"
		  payload = "%[3]c${value}${value}"
		}
		`, n, step[0], step[1], from)
	}
	succeed(t, "deploy", "--dir", h.dir, write(t, "chain.hcl", program.String()))
	lamp, sensor := connectWire(t, h.addr, lasting("lamp")), connectWire(t, h.addr, &packets.Connect{})
	lamp.subscribe("home/z", 1)
	for n := range chainReadings {
		sensor.publish("home/a", fmt.Sprintf("a%08000d", n), false)
	}
	succeed(t, "set", "limit", "1MiB", "--dir", h.dir)
	succeed(t, "offer", "storage,display", "--dir", h.dir)
	return h, lamp
}

// journal/bugs/broker-output-waits-for-itself.md
func TestAFullBodyDrainsAChainThatPassesOneInputAtEachStep(t *testing.T) {
	t.Parallel()
	_, lamp := fillChain(t, "ab", "bc", "cz")
	for n := range chainReadings {
		want := fmt.Sprintf("a%08000d", n)
		for _, step := range "bcz" {
			want = string(step) + strings.Repeat(want, 2)
		}
		lamp.expect("home/z", want)
	}
}

func TestAChainThatForksIsNotTakenForALoop(t *testing.T) {
	t.Parallel()
	drainFork(t, 2, "ab", "bc", "bc", "cd", "dz")
}

func TestASceneOfThreeLampsIsNotTakenForALoop(t *testing.T) {
	t.Parallel()
	drainFork(t, 3, "ab", "bc", "bc", "bc", "cz")
}

func TestAChainThatForksBehindATimerIsNotTakenForALoop(t *testing.T) {
	if t.Parallel(); !known.Bug(t, "it was taken for a loop") {
		drainFork(t, 2, "ab", "bc", "bc", "cd.", "dz")
	}
}

func drainFork(t *testing.T, ways int, steps ...string) {
	h, lamp := fillChain(t, steps...)
	reports := start(t, "recv", "errors", "--dir", h.dir)
	go func() {
		for line := range reports.lines {
			if strings.Contains(line, "keeps adding") {
				t.Errorf("it was taken for a loop: %s", line)
				lamp.conn.Close()
				return
			}
		}
	}()
	for range ways * chainReadings {
		lamp.send(&packets.Puback{PacketID: nextPacket[*packets.Publish](lamp).PacketID})
	}
}
