package broker

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// See journal/bugs/broker-mistakes-twins.md.

func (r *rig) waitSeconds(count int) {
	for range count {
		r.wait(time.Second)
	}
}

func TestANeighbourThatCameBeforeASessionResumedIsNotItsTwin(t *testing.T) {
	r := newRig(t)
	watcher, attic := r.client(hello{Client: "watcher"}, filter{Text: "state"}), hello{Client: "attic", Expiry: brokerlink.Forever, Will: offline}
	r.hosts[1].client(attic).leave()
	r.settle()
	r.client(hello{Client: "cellar", Will: offline})
	r.hosts[1].client(attic)
	r.hosts[1].vanish()
	r.elect()
	r.wait(ListenerGrace)
	watcher.expect("state=offline q0")
}

func TestADeviceThatMovesTwiceUnderNewIdsGetsNoWill(t *testing.T) {
	for _, firstDelay := range []uint32{0, 10} { // With a delay, the wills fall due in the other order.
		r := newRig(t)
		watcher := r.client(hello{Client: "watcher"}, filter{Text: "state"})
		c := r.hosts[1].client(hello{Client: "first", Will: offline, WillDelay: firstDelay, Expiry: firstDelay})
		for i, id := range []string{"second", "third"} {
			c.send(brokerlink.Close, 0, wire.MustJSON(brokerlink.Farewell{Lost: true}))
			r.settle()
			c = r.hosts[2-i].client(hello{Client: id, Will: offline})
			r.waitSeconds(3)
		}
		r.waitSeconds(10)
		watcher.expect()
		c.close()
		watcher.expect("state=offline q0")
	}
}

func TestAfterAShortOutageATwinCountsUntilTheOldConnectionSpeaks(t *testing.T) {
	for speaks, want := range map[bool][]string{false: nil, true: {"state=offline q0"}} {
		r := newRig(t)
		watcher, old := r.client(hello{Client: "watcher"}, filter{Text: "state"}), r.hosts[1].client(hello{Client: "first", Will: offline})
		r.hosts[1].vanish()
		r.client(hello{Client: "second", Will: offline})
		r.hosts[1].away = false
		if r.waitSeconds(10); speaks {
			old.send(brokerlink.Ping, 0, nil)
		}
		old.close()
		watcher.expect(want...)
	}
}

func TestClientsThatAreLostTogetherAreNotTwins(t *testing.T) {
	r := newRig(t)
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "state"})
	r.hosts[1].client(hello{Client: "door", Will: offline})
	r.hosts[1].client(hello{Client: "window", Will: offline})
	r.hosts[1].restart()
	r.waitSeconds(6)
	watcher.expect("state=offline q0", "state=offline q0")
}

// journal/bugs/broker-pings-keep-no-will.md
func TestADeviceThatDiesBeforeItsNextPingKeepsItsWill(t *testing.T) {
	for seconds, want := range map[int][]string{0: nil, 10: {"state=offline q0"}} {
		r := newRig(t)
		watcher, attic := r.client(hello{Client: "watcher"}, filter{Text: "state"}), r.hosts[1].client(hello{Client: "attic", Will: offline})
		r.waitSeconds(10)
		r.elect()
		r.client(hello{Client: "cellar", Will: offline})
		r.waitSeconds(seconds)
		attic.send(brokerlink.Close, 0, wire.MustJSON(brokerlink.Farewell{Attended: true}))
		watcher.expect(want...)
	}
}

func TestAHostThatDoesNotKnowOfItsPauseCostsNoDeviceItsTwin(t *testing.T) {
	for _, election := range []string{"none", "during", "after"} {
		r := newRig(t)
		watcher, old := r.client(hello{Client: "watcher"}, filter{Text: "state"}), r.hosts[1].client(hello{Client: "first", Will: offline})
		if r.hosts[1].vanish(); election == "during" {
			r.elect()
		}
		r.client(hello{Client: "second", Will: offline})
		r.waitSeconds(3)
		r.hosts[1].away = false
		if r.waitSeconds(3); election == "after" {
			r.elect()
		}
		r.waitSeconds(10)
		old.send(brokerlink.Close, 0, wire.MustJSON(brokerlink.Farewell{Attended: true}))
		watcher.expect()
	}
}

func TestElectionsDoNotRestartTheWaitForALostHostsWills(t *testing.T) {
	r := newRig(t)
	watcher := r.client(hello{Client: "watcher"}, filter{Text: "state"})
	r.hosts[1].client(hello{Client: "lock", Will: offline})
	r.hosts[1].vanish()
	for range ListenerGrace / time.Second {
		watcher.expect()
		r.elect()
		r.wait(time.Second)
	}
	watcher.expect("state=offline q0")
}

func TestOnlyTheTimeUnderALeaderSinceAHostsLastReturnCountsTowardItsWills(t *testing.T) {
	r := newRig(t)
	watcher, h := r.client(hello{Client: "watcher"}, filter{Text: "state"}), r.hosts[1]
	h.client(hello{Client: "lock", Will: offline})
	for range 2 {
		h.away = true
		r.elect()
		r.waitSeconds(3)
		r.tick(time.Hour)
		r.elect()
		r.waitSeconds(1)
		h.away = false
		r.settle()
	}
	r.wait(time.Minute)
	watcher.expect()
}
