package program

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

// journal/bugs/stuck-value-overtaken-before-a-gate.md
func TestAChimeGoesOnWhileTheAlarmOfTheSameDoorsWaits(t *testing.T) {
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	laptop := NewDevice(t, "laptop").Join(pi, "display")
	pi.Deploy(strings.ReplaceAll(`input "front" { type = int }; input "back" { type = int }; variable "armed" { start = false }
		map "far" {; from = front; to = value; needs = ["display"]; }
		merge "doors" { from = [far, back] }; output "chime" { from = doors }
		gate "breach" {; from = doors; by = armed; }; output "alarm" { from = breach }`, ";", "\n"))
	laptop.Host.Stop()
	pi.Await("a component without a host", func(s bodyline.Status) bool { return len(s.Refused) > 0 })
	pi.Send("front", "7")
	pi.Send("armed", "true")
	pi.Send("back", "8")
	Values(t, pi.Dir, "chime", "8")
	laptop.Run()
	Values(t, pi.Dir, "chime", "7")
	pi.Send("back", "9")
	Values(t, pi.Dir, "alarm", "8", "9")
}
