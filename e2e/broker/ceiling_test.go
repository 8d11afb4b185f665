package broker

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/broker-output-waits-for-itself.md
func TestALoopThatMultipliesItsMessagesStopsNearItsBound(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	expectNearItsBound(t, startLoop(t, multiplyingLoop(""), "t0/0", 2000))
}

// startLoop sets a loop going with one message of so many bytes. The limit is 1 MiB, so the manual's bound is 4 MiB.
func startLoop(t *testing.T, program, topic string, size int) *BrokerHost {
	h := OpenBrokerHosts(t, 1)[0]
	Succeed(t, "set", "limit", "1MiB", "--dir", h.Dir)
	Succeed(t, "deploy", "--dir", h.Dir, Write(t, "loop.hcl", program))
	ConnectWire(t, h.Addr, &packets.Connect{}).Publish(topic, strings.Repeat("x", size), false)
	return h
}

func TestSuchALoopStopsNearItsBoundIfItBeginsInAFullBody(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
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

const atCeiling = "the Body has grown to four times its limit"

// raiseAtCeiling does what the owner is told to if a sound program outgrows the ceiling, which it must then have done.
// The limit is 1 MiB. A timer holds values that a filter then drops, so with one the Body may shrink right after the report.
func raiseAtCeiling(t *testing.T, h *BrokerHost, timer bool) {
	_, rest, _ := strings.Cut(Expect(t, 0, atCeiling, "", "recv", "errors", "--count", "1", "--dir", h.Dir), atCeiling)
	var reportedKiB int
	if _, err := fmt.Sscanf(rest, ", at %d KiB", &reportedKiB); err != nil || reportedKiB < 4<<10 {
		t.Errorf("an output reports its wait%s", rest)
	}
	if stored := Fetch[bodyline.Traffic](t, "traffic", "--dir", h.Dir).StoredBytes; !timer && stored < 3<<20 {
		t.Errorf("an output waits at only %d bytes", stored)
	}
	Succeed(t, "set", "limit", "1GiB", "--dir", h.Dir)
}

// raiseOnReport raises the limit in the background, once an output waits at the ceiling. Any other wait must end by itself.
func raiseOnReport(t *testing.T, h *BrokerHost) {
	reports := Start(t, "recv", "errors", "--dir", h.Dir)
	var owner sync.WaitGroup
	t.Cleanup(owner.Wait)
	owner.Go(func() {
		for {
			select {
			case line, open := <-reports.Lines:
				if open && !strings.Contains(line, atCeiling) {
					continue
				}
				if open {
					Succeed(t, "set", "limit", "1GiB", "--dir", h.Dir)
				}
			case <-t.Context().Done():
			}
			return
		}
	})
}

// The second wait begins while the output may make no report. See journal/bugs/slow-host-stalls-a-loop.md.
func TestAWaitThatSoonFollowsAnotherIsReportedToo(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	program := "merge \"both\" { from = [one, other] }\nmqtt_out \"out\" {\n from = both\n topic = \"loop\"\n}\n"
	for _, name := range []string{"one", "other"} {
		program += fmt.Sprintf("mqtt_in %q {\n topic = \"loop\"\n payload = string\n}\n", name)
	}
	h := startLoop(t, program, "loop", 8000)
	reports := Start(t, "recv", "errors", "--dir", h.Dir)
	for range 2 {
		if report := reports.Line(); !strings.Contains(report, atCeiling) {
			t.Fatalf("the output reports %s", report)
		}
		Succeed(t, "set", "limit", "1280KiB", "--dir", h.Dir)
	}
}
