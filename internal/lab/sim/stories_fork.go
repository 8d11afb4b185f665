package sim

import (
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// twoHistories plays the case that no protocol can prevent: a disk image is put back while all who know
// better are away, and the owner vouches for it. When the two histories meet, every host must stop,
// keep its own, and say so.
func (w *world) twoHistories() {
	w.takeBackups()
	behind, rejoin := w.planOut()
	w.draining = true
	mend := w.secondHistory(behind, rejoin)
	w.wait(w.between(200*ms, 3*time.Second))
	w.meet(mend)
}

// quietFork takes the image after the first history's last record, so that its chain is a prefix of the second's.
func (w *world) quietFork() {
	behind, rejoin := w.planOut()
	w.wait(2 * time.Second)
	w.takeBackups()
	// Without the follower every input may be refused, and a history that saves nothing more has not forked.
	w.command(record.Command{Barrier: &struct{}{}}, func(record.Result) {})
	w.wait(3 * time.Second)
	mend := w.secondHistory(behind, rejoin)
	w.wait(6 * time.Second)
	w.meet(mend)
}

// longFork lets the second history grow by more records than the chain keeps.
func (w *world) longFork() {
	const records = 1100
	w.takeBackups()
	mend, saved := w.secondHistory(w.planOut()), 0
	for range records {
		w.command(record.Command{Settings: &view.Settings{}}, func(record.Result) { saved++ })
		w.wait(5 * ms)
	}
	w.await("the records", settleLimit, func() bool { return saved == records })
	w.meet(mend)
}

// planOut cuts a follower off, and waits for a plan without it.
func (w *world) planOut() (behind *machine, rejoin heal) {
	behind = w.follower()
	rejoin = w.split(behind)
	w.await("a plan without it", settleLimit, func() bool {
		return len(w.newest.Plan.Hosts) < len(w.members()) && len(behind.process.ends) == 0
	})
	w.wait(time.Second)
	return behind, rejoin
}

// secondHistory leaves a holder that is behind with another's image. They must wait, until the owner vouches.
func (w *world) secondHistory(behind *machine, rejoin heal) (mend heal) {
	w.outsidePromises = true
	restored := pick(&w.timeline, without(w.holders(), behind)...)
	mend = w.split(restored, behind)
	on := w.reimage(restored)
	rejoin()
	on()
	w.wait(history.RecoveryLimit)
	if s := behind.process.member.Status(); s.Majority || !s.Vouchable {
		w.fail("%s does not wait for the holder that knows better: %q", behind.name, s.Reason)
	}
	w.vouch(behind)
	w.await("a second history", settleLimit, func() bool { return behind.process.member.Status().Majority })
	return mend
}

// meet joins the two histories.
func (w *world) meet(mend heal) {
	views := map[*machine]*view.View{}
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
			m.process.member.Submit(record.Command{Barrier: &struct{}{}}, func(_ record.Result, err *body.Error) {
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
