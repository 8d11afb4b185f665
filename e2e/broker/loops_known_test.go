package broker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/broker-output-waits-for-itself.md
func TestALoopThatMultipliesItsMessagesStopsNearItsBound(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the loop has grown to") {
		return
	}
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "set", "limit", "1MiB", "--dir", h.Dir) // So the manual's bound is 3.5 MiB.
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "loop.hcl", multiplyingLoop("")))
	ConnectWire(t, h.Addr, &packets.Connect{}).Publish("t0/0", strings.Repeat("x", 2000), false)
	expectNearItsBound(t, h)
}

func TestSuchALoopStopsNearItsBoundIfItBeginsInAFullBody(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the loop has grown to") {
		return
	}
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "offer", "storage", "--dir", h.Dir)
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "loop.hcl", multiplyingLoop(`needs = ["display"]`)))
	sensor := ConnectWire(t, h.Addr, &packets.Connect{})
	for range 60 {
		sensor.Publish("t0/0", strings.Repeat("x", 20_000), false)
	}
	Succeed(t, "set", "limit", "1MiB", "--dir", h.Dir)
	Succeed(t, "offer", "storage,display", "--dir", h.Dir)
	expectNearItsBound(t, h)
}

// multiplyingLoop has two steps of six outputs each. Their inputs get the attribute.
func multiplyingLoop(attribute string) string {
	var program strings.Builder
	for step := range 2 {
		fmt.Fprintf(&program, "mqtt_in \"in%[1]d\" {\ntopic = \"t%[1]d/#\"\npayload = string\n%[2]s\n}\n", step, attribute)
		for n := range 6 {
			fmt.Fprintf(&program, "mqtt_out \"out%[1]d_%[2]d\" {\nfrom = in%[1]d\ntopic = \"t%[3]d/%[2]d\"\n}\n", step, n, 1-step)
		}
	}
	return program.String()
}

func expectNearItsBound(t *testing.T, h *BrokerHost) {
	for end := time.Now().Add(Patience); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if stored := Fetch[bodyline.Traffic](t, "traffic", "--dir", h.Dir).StoredBytes; stored > 7<<20 {
			t.Fatalf("the loop has grown to %d MiB", stored>>20)
		}
	}
}
