package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/broker-output-waits-for-itself.md
func TestALoopThatMultipliesItsMessagesStopsNearItsBound(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the loop has grown to") {
		return
	}
	h := openBrokerHosts(t, 1)[0]
	var program strings.Builder
	for step := range 2 {
		fmt.Fprintf(&program, "mqtt_in \"in%[1]d\" {\ntopic = \"t%[1]d/#\"\npayload = string\n}\n", step)
		for n := range 6 {
			fmt.Fprintf(&program, "mqtt_out \"out%[1]d_%[2]d\" {\nfrom = in%[1]d\ntopic = \"t%[3]d/%[2]d\"\n}\n", step, n, 1-step)
		}
	}
	succeed(t, "set", "limit", "1MiB", "--dir", h.dir) // So the manual's bound is 3.5 MiB.
	succeed(t, "deploy", "--dir", h.dir, write(t, "loop.hcl", program.String()))
	connectWire(t, h.addr, &packets.Connect{}).publish("t0/0", strings.Repeat("x", 2000), false)
	for end := time.Now().Add(patience); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		if stored := fetch[bodyline.Traffic](t, "traffic", "--dir", h.dir).StoredBytes; stored > 7<<20 {
			t.Fatalf("the loop has grown to %d MiB", stored>>20)
		}
	}
}
