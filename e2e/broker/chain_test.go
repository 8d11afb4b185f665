package broker

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/eclipse/paho.golang/packets"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const chainReadings = 300

// fillChain has a full Body begin to work off readings that start with "a". Its one input hears every step's answers.
// A step such as "ab" answers each message that starts with "a" at home/b, with one so many times as long that starts with "b".
// One such as "ab." first waits for a moment.
func fillChain(t *testing.T, limit string, times int, steps ...string) (*BrokerHost, *WireClient) {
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
		  payload = "%[3]c%[5]s"
		}
		`, n, step[0], step[1], from, strings.Repeat("${value}", times))
	}
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "chain.hcl", program.String()))
	lamp, sensor := ConnectWire(t, h.Addr, Lasting("lamp")), ConnectWire(t, h.Addr, &packets.Connect{})
	lamp.Subscribe("home/z", 1)
	for n := range chainReadings {
		sensor.Publish("home/a", fmt.Sprintf("a%08000d", n), false)
	}
	Succeed(t, "set", "limit", limit, "--dir", h.Dir)
	Succeed(t, "offer", "storage,display", "--dir", h.Dir)
	return h, lamp
}

// journal/bugs/broker-output-waits-for-itself.md
func TestAChainThatOutgrowsTheCeilingWaitsAndLosesNothing(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	h, lamp := fillChain(t, "1MiB", 2, "ab", "bc", "cz")
	raiseAtCeiling(t, h, false)
	for n := range chainReadings {
		want := fmt.Sprintf("a%08000d", n)
		for _, step := range "bcz" {
			want = string(step) + strings.Repeat(want, 2)
		}
		lamp.Expect("home/z", want)
	}
}

func TestAFullBodyDrainsAChainThatStaysBelowTheCeiling(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, chain := range map[string]struct {
		ways  int
		path  string
		steps []string
	}{
		"a fork":                 {2, "bcdz", []string{"ab", "bc", "bc", "cd", "dz"}},
		"a scene of three lamps": {3, "bcz", []string{"ab", "bc", "bc", "bc", "cz"}},
		"a fork behind a timer":  {3, "bcdz", []string{"ab", "bc", "bc", "bc", "cd.", "dz"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, lamp := fillChain(t, "2MiB", 1, chain.steps...)
			expectAnswers(t, lamp, chain.ways, 1, chain.path)
		})
	}
}

func TestAForkThatOutgrowsTheCeilingWaitsAndLosesNothing(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, chain := range map[string]struct {
		ways  int
		path  string
		steps []string
	}{
		"a fork":                 {2, "bcdz", []string{"ab", "bc", "bc", "cd", "dz"}},
		"a scene of three lamps": {3, "bcz", []string{"ab", "bc", "bc", "bc", "cz"}},
		"a fork behind a timer":  {2, "bcdz", []string{"ab", "bc", "bc", "cd.", "dz"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, lamp := fillChain(t, "1MiB", 2, chain.steps...)
			raiseAtCeiling(t, h, slices.Contains(chain.steps, "cd."))
			expectAnswers(t, lamp, chain.ways, 2, chain.path)
		})
	}
}

// expectAnswers takes the answer to each reading once for each way along a path. The ways may pass each other.
func expectAnswers(t *testing.T, lamp *WireClient, ways, times int, path string) {
	t.Helper()
	readings := map[string]int{}
	for n := range chainReadings {
		answer := fmt.Sprintf("a%08000d", n)
		for _, step := range path {
			answer = string(step) + strings.Repeat(answer, times)
		}
		readings[answer] = n
	}
	var counts [chainReadings]int
	for range ways * chainReadings {
		p := NextPacket[*packets.Publish](lamp)
		n, known := readings[string(p.Payload)]
		if !known {
			t.Fatalf("got %.30q, which answers no reading", p.Payload)
		}
		counts[n]++
		if counts[n] > ways || n > 0 && counts[n] > counts[n-1] {
			t.Fatalf("answer %d to reading %d is a copy, or has passed an earlier one", counts[n], n)
		}
		lamp.Send(&packets.Puback{PacketID: p.PacketID})
	}
}
