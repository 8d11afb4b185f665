package broker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

const chainReadings = 300

// fillChain has a full Body begin to work off readings that start with "a". Its one input hears every step's answers.
// A step such as "ab" answers each message that starts with "a" at home/b, with one twice as long that starts with "b".
// One such as "ab." first waits for a moment.
func fillChain(t *testing.T, steps ...string) (*BrokerHost, *WireClient) {
	t.Helper()
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "offer", "storage", "--dir", h.Dir)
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
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "chain.hcl", program.String()))
	lamp, sensor := ConnectWire(t, h.Addr, Lasting("lamp")), ConnectWire(t, h.Addr, &packets.Connect{})
	lamp.Subscribe("home/z", 1)
	for n := range chainReadings {
		sensor.Publish("home/a", fmt.Sprintf("a%08000d", n), false)
	}
	Succeed(t, "set", "limit", "1MiB", "--dir", h.Dir)
	Succeed(t, "offer", "storage,display", "--dir", h.Dir)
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
		lamp.Expect("home/z", want)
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
	reports := Start(t, "recv", "errors", "--dir", h.Dir)
	go func() {
		for line := range reports.Lines {
			if strings.Contains(line, "keeps adding") {
				t.Errorf("it was taken for a loop: %s", line)
				lamp.Conn.Close()
				return
			}
		}
	}()
	for range ways * chainReadings {
		lamp.Send(&packets.Puback{PacketID: NextPacket[*packets.Publish](lamp).PacketID})
	}
}
