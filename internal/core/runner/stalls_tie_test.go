package runner

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// The third value has passed the map and the fourth is stuck at it, and both were saved just as the window was due.
func TestATimerGoesBeforeAValueThatWasSavedWithOneThatIsStuck(t *testing.T) {
	o := newOwner(t, `input "in" { type = int }; map "far" {; from = in; to = value;};
		window "batch" {; from = far; for = "5s";}; output "out" { from = batch }`)
	o.sender = o.command(record.Command{OpenSender: &record.OpenSender{Input: "in", Nonce: 1}}).Sender.ID
	plan := func(placement ...byte) {
		o.place(placement...)
		for range 4 { // The window asks about its timer before its feed has begun.
			for _, s := range o.sites {
				s.Round(o.now)
				pass(&s.up, len(s.up))
				pass(&s.down, len(s.down))
			}
		}
		o.rest()
	}
	send := func(n int64, after time.Duration) {
		o.now += int64(after)
		o.send(component.IntType.Append(nil, component.Int(n)))
		o.rest()
	}
	send(1, time.Second)
	plan(1, 1, 0, 1) // in, far, batch and out
	send(2, time.Second)
	send(3, 4*time.Second)
	plan(1, 0, 0, 1)
	send(4, 0)
	o.now += int64(time.Second)
	plan(1, 0, 1, 1)
	o.without()
	o.live(o.now + int64(time.Hour))
	o.shows("out", "[1,2] [3,4]")
}
