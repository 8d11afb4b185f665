package broker

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/broker-hasty-publish.md
func TestAConnectionFromBeforeAnUndatedOutageDoesNotFollowALaterOne(t *testing.T) {
	if known.Bug(t, "door=open") {
		return
	}
	r, door := newRig(t), hello{Client: "door", Clean: true}
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "door"})
	r.hosts[1].findHasty(door, 0, "shut")
	r.facts.View.Plan.Epoch, r.facts.View.Clock.Since, r.facts.View.Clock.Unset = 1, 1, true
	r.elect()
	r.hosts[2].findHasty(door, 10*time.Second, "open") // This host was cut off, and has stayed up.
	watcher.expect("door=shut q0")
}
