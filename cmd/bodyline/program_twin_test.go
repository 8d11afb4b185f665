package main

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
)

// journal/bugs/stuck-value-overtaken-before-a-gate.md
func TestAChimeGoesOnWhileTheAlarmOfTheSameDoorsWaits(t *testing.T) {
	t.Parallel()
	pi := newDevice(t, "pi").found("storage")
	laptop := newDevice(t, "laptop").join(pi, "display")
	pi.deploy(strings.ReplaceAll(`input "front" { type = int }; input "back" { type = int }; variable "armed" { start = false }
		map "far" {; from = front; to = value; needs = ["display"]; }
		merge "doors" { from = [far, back] }; output "chime" { from = doors }
		gate "breach" {; from = doors; by = armed; }; output "alarm" { from = breach }`, ";", "\n"))
	laptop.host.stop()
	pi.await("a component without a host", func(s bodyline.Status) bool { return len(s.Refused) > 0 })
	pi.send("front", "7")
	pi.send("armed", "true")
	pi.send("back", "8")
	values(t, pi.dir, "chime", "8")
	laptop.run()
	values(t, pi.dir, "chime", "7")
	pi.send("back", "9")
	values(t, pi.dir, "alarm", "8", "9")
}
