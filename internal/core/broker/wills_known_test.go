package broker

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/broker-pings-keep-no-will.md
func TestADeviceThatDiesBeforeItsNextPingKeepsItsWill(t *testing.T) {
	if known.Bug(t, "state=offline q0") {
		return
	}
	r := newRig(t)
	watcher, attic := r.client(hello{Client: "watcher"}, filter{Text: "state"}), r.hosts[1].client(hello{Client: "attic", Will: offline})
	r.waitSeconds(10)
	r.elect()
	r.client(hello{Client: "cellar", Will: offline})
	r.waitSeconds(10)
	attic.close()
	watcher.expect("state=offline q0")
}
