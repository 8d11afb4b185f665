package broker

import (
	"testing"
	"time"
)

// See journal/bugs/expiry-up-to-a-second-late.md.

// expectExpiredAfter has the phone's command of 100 s wait so long on its way, and then so long in the lock's queue.
func expectExpiredAfter(t *testing.T, onItsWay func(r *rig, phone *conn), queued time.Duration) {
	r := newRig(t)
	r.client(lasting("lock"), filter{Text: "door", QoS: 1}).leave()
	phone := r.hosts[1].client(lasting("phone"))
	r.wait(time.Hour)
	phone.confirm()
	onItsWay(r, phone)
	r.wait(queued)
	if got := r.client(lasting("lock")).drain(); len(got) > 0 {
		t.Fatalf("the command outlived its expiry: %q", got)
	}
}

func TestARepeatsWaitCountsInFull(t *testing.T) {
	expectExpiredAfter(t, func(r *rig, phone *conn) {
		phone.quit(0)
		r.wait(50*time.Second + 900*time.Millisecond)
		r.client(lasting("phone")).repeatOnce()
	}, 49*time.Second+500*time.Millisecond)
}

func TestAWaitOfUnderASecondAtAHostCounts(t *testing.T) {
	expectExpiredAfter(t, func(r *rig, phone *conn) {
		phone.command(1, "unlock")
		phone.host.link.Poll(r.facts.Now)
		r.tick(900 * time.Millisecond) // Its host has no leader.
	}, 99*time.Second+500*time.Millisecond)
}
