package sim

import (
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// twoHistories plays the case that no protocol can prevent: a disk image is put back across a
// reboot while all who know better are away. When the two histories meet, every host must stop,
// keep its own, and say so.
func (w *world) twoHistories() {
	w.takeBackups()
	behind := w.follower()
	rejoin := w.split(behind)
	w.await("a plan without it", settleLimit, func() bool {
		return len(w.newest.Plan.Hosts) < len(w.members()) && len(behind.process.ends) == 0
	})
	w.wait(time.Second)

	w.outsidePromises, w.draining = true, true
	restored := pick(&w.timeline, without(w.holders(), behind)...)
	mend := w.split(restored, behind)
	on := w.reimage(restored)
	rejoin()
	on()
	w.await("a second history", settleLimit, func() bool { return behind.process.member.Status().Majority })
	w.wait(w.between(200*ms, 3*time.Second))

	views := map[*machine]*ledger.View{}
	for _, m := range w.members() {
		views[m] = m.process.member.View()
	}
	mend()
	w.wait(history.RecoveryLimit)
	w.requireStopped(w.members())
	w.powerCut(w.members()...)()
	w.wait(history.RecoveryLimit)
	w.requireStopped(w.members())
	for _, m := range w.holders() {
		m.stop(true)
		if view := views[m]; m.salvage(view.Height) != view.Head {
			w.fail("%s has not kept its history", m.name)
		}
	}
	w.check()
}

func (w *world) requireStopped(machines []*machine) {
	for _, m := range machines {
		if s := m.process.member.Status(); !s.Forked || s.Majority || !strings.Contains(s.Reason, "two histories") {
			w.fail("%s has not stopped for a second history: %q", m.name, s.Reason)
		}
		m.process.do(func() {
			m.process.member.Submit(ledger.Command{Barrier: &struct{}{}}, func(_ ledger.Result, err *body.Error) {
				if err == nil {
					w.fail("%s saved a record after the histories met", m.name)
				}
			})
		})
	}
	w.wait(time.Second)
}

// salvage reads a stopped machine's drive as recovery would, and returns its record at a height.
func (m *machine) salvage(height uint64) ident.Hash {
	image, err := replica.Salvage(*m.drive.storage())
	m.must(err)
	defer image.Close()
	spare := m.newDrive()
	m.must(image.Each(func(key, value []byte) bool {
		return spare.Write([]disk.Change{{Key: append([]byte{0}, key...), Value: value}}) == nil
	}))
	salvaged, err := ledger.Open(spare, 0)
	m.must(err)
	hash, _ := salvaged.HashAt(height)
	return hash
}
