package main

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

// Timers fire late, so some value always waits for one at the merge. See journal/bugs/deploy-asks-on-paths-that-never-empty.md.
const neverEmpty = `; delay "slow" {; from = in; for = "200ms";}; map "fast" {; from = in; to = value;}
	merge "both" { from = [slow, fast] }; variable "old" { start = true }; variable "new" { start = true }
	gate "g" {; from = both; by = %s;}; output "out" { from = g }`

func TestAGateIsRewiredOnPathsThatNeverEmpty(t *testing.T) {
	t.Parallel()
	t.Run("from a sender", func(t *testing.T) {
		t.Parallel()
		pi := newDevice(t, "pi").found("storage")
		rewireUnderTraffic(t, pi.dir, `input "in" { type = int }`, func() func() {
			sender := start(t, "send", "in", "--dir", pi.dir)
			return func() { fmt.Fprintln(sender.stdin, 1) }
		})
	})
	t.Run("from the broker", func(t *testing.T) {
		t.Parallel()
		h := openBrokerHosts(t, 1)[0]
		rewireUnderTraffic(t, h.dir, `mqtt_in "in" { topic = "in" }`, func() func() {
			sensor := connectWire(t, h.addr, &packets.Connect{})
			return func() { sensor.publish("in", "1", false) }
		})
	})
}

func rewireUnderTraffic(t *testing.T, dir, input string, connect func() (send func())) {
	program := func(by string) string {
		return write(t, "program.hcl", strings.ReplaceAll(input+fmt.Sprintf(neverEmpty, by), ";", "\n"))
	}
	succeed(t, "deploy", program("old"), "--dir", dir)
	send, sent := connect(), 0
	sendUntil := func(done func() bool) {
		for ; !done(); time.Sleep(5 * time.Millisecond) {
			send()
			sent++
		}
	}
	sendUntil(func() bool { return sent == 100 })
	for try := 1; ; try++ { // On a loaded machine, a whole lull can pass between two checks.
		deploy := start(t, "deploy", program("new"), "--dir", dir)
		if sendUntil(deploy.hasEnded); deploy.wait() == 0 {
			break
		} else if try == 8 {
			t.Fatalf("every deploy was refused: %s", &deploy.stderr)
		}
	}
	if got := strings.Count(succeed(t, "recv", "out", "--count", fmt.Sprint(2*sent), "--dir", dir), "\n"); got != 2*sent {
		t.Errorf("%d of %d values came", got, 2*sent)
	}
}
