package broker

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/broker-outage-keeps-old-command.md.
func TestARepeatWhoseAnswerIsLostOnAOneWayLinkKeepsItsAge(t *testing.T) {
	if known.Bug(t, "door=unlock") {
		return
	}
	r := newRig(t)
	r.client(lasting("phone")).quit(0)
	r.settle()
	r.wait(200 * time.Second)
	phone := r.client(lasting("phone"))
	phone.repeatOnce()
	r.settle()
	r.wait(2 * time.Second) // The phone is still heard, and hears nothing.
	phone.quit(0)
	r.settle()
	r.expectRepeat()
}
