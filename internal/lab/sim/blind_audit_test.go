package sim

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// differBesideABlindHolder spoils the follower at home. The Body must stop with both disks, and go on once the owner has given that one up.
func differBesideABlindHolder(t *testing.T, spoil func(*world, *machine), vouches bool) {
	t.Parallel()
	requirePass(t, scripted(2, func(w *world) { w.expectRemote(); w.light = true }, func(w *world) {
		remote := w.admitRemote()
		right := w.leader()
		wrong := without(w.members(), remote, right)[0]
		seat := w.newest.MemberByKey(wrong.key).ReplicaID
		spoil(w, wrong)
		w.excuse(disputed)
		w.await("the Body to stop", 2*timing.AuditInterval, func() bool { return right.process.member.Status().Split })
		w.wait(history.RecoveryLimit)
		for _, m := range []*machine{right, wrong} {
			if s := m.process.member.Status(); s.Majority || !s.Split || !strings.Contains(s.Reason, "differs") || strings.Contains(s.Reason, remote.name) {
				w.fail("%s says %q", m.name, s.Reason)
			}
		}
		if w.newest.MemberByKey(wrong.key).ReplicaID != seat {
			w.fail("%s was refilled on one holder's word", wrong.name)
		}
		on := w.kill(wrong)
		if p := right.process; vouches {
			w.wait(history.RecoveryLimit)
			p.do(func() { p.member.Vouch(nil, w.must) })
		}
		w.excuse(noExcuse)
		w.requireRecovery()
		wrong.drive.erase()
		on()
	})(1), 1)
}

func TestABlindHolderSavesNothingWhileTheHomeDiffersOverARecord(t *testing.T) {
	differBesideABlindHolder(t, func(w *world, m *machine) { w.skew(m)() }, false)
}

func TestABlindHolderSettlesNoDifferenceOfContents(t *testing.T) {
	differBesideABlindHolder(t, func(w *world, m *machine) { w.addStrayKey(m) }, true)
}
