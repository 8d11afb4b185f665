package sim

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

var accordStories = []story{
	{"wrong-holder", 0, 3, (*world).wrongHolder},
	{"wrong-holder-and-sleeper", 3, 3, (*world).wrongHolderAndSleeper},
	{"outvoted-leader", 3, 3, (*world).outvotedLeader},
	{"wrong-contents", 3, 3, (*world).wrongContents},
}

// checkpoints returns the records that make a drive's checkpoints whole.
func (m *machine) checkpoints() (records []disk.Change) {
	m.must(m.drive.Scan([]byte{0}, []byte{2}, func(key, value []byte) bool {
		if key[1] == 'b' {
			records = append(records, disk.Change{Key: bytes.Clone(key), Value: bytes.Clone(value)})
		}
		return true
	}))
	return records
}

// willReplayAPlan reports whether a restart would have the machine judge the newest plan again.
func (m *machine) willReplayAPlan() bool {
	covers := func(record disk.Change) bool {
		var stored struct{ Books judge.Metadata }
		m.must(json.Unmarshal(record.Value, &stored))
		return stored.Books.View.Plan.Epoch >= m.newest.Plan.Epoch
	}
	// It can hear of the plan while its log is still behind, and then a copy of the state takes the place of that log.
	holds := func(e disk.Entry) bool {
		entry, err := record.UnpackEntry(e.Data)
		if err != nil || entry == nil {
			entry = e.Data
		}
		return bytes.Contains(entry, []byte(`"sum":`)) && bytes.Contains(entry, fmt.Appendf(nil, `"epoch":%d,`, m.newest.Plan.Epoch))
	}
	return !slices.ContainsFunc(m.checkpoints(), covers) && m.process.member.View().Height == m.newest.Height &&
		slices.ContainsFunc(m.drive.entries, holds)
}

// skew kills holders, and gives them another state than their logs add up to, as a fault in the ledger would.
// Each has a plan to replay, so that it cannot lead with that state before it is found out.
func (w *world) skew(holders ...*machine) heal {
	w.tuning.CheckpointBytes = 1 << 20
	for _, m := range holders {
		w.kill(m)()
		w.settle()
	}
	for slices.ContainsFunc(holders, func(m *machine) bool { return !m.willReplayAPlan() }) {
		epoch, member := w.newest.Plan.Epoch, w.newest.Member(w.newest.Plan.Leader)
		w.command(record.Command{Update: &record.Update{Name: member.Name, Offers: new(append(slices.Clone(member.Offers), "x"+w.newest.Head.String()[:8]))}}, func(record.Result) {})
		w.await("a plan", settleLimit, func() bool { return w.newest.Plan.Epoch > epoch })
		w.wait(200 * ms)
	}
	var ons []heal
	for _, m := range holders {
		ons = append(ons, w.kill(m))
		records := m.checkpoints()
		for i := range records {
			records[i].Value = bytes.Replace(records[i].Value, []byte(`"last_id":`), []byte(`"last_id":9`), 1)
		}
		m.must(m.drive.Write(records))
		m.suspect, m.sound = true, nil
	}
	return all(ons...)
}

func (m *machine) dissents() bool {
	return m.process != nil && strings.Contains(m.process.member.Status().Disk, "differs")
}

// wrongHolder must be refilled, while the others go on.
func (w *world) wrongHolder() {
	m := w.follower()
	on := w.skew(m)
	w.flurry()
	on()
	w.wait(history.RecoveryLimit)
	w.settle()
}

// wrongContents gives one holder, which may lead, a key that no record wrote. No verdict depends on it.
func (w *world) wrongContents() {
	w.becomeWitnesses()
	w.await("the holder to be replaced", 2*timing.AuditInterval, w.addStrayKey(pick(&w.timeline, w.holders()...)))
	w.settle()
}

// becomeWitnesses lets the holders compare their whole state. Until then they are all copies of the founder, and count as one.
func (w *world) becomeWitnesses() { w.wait(timing.AuditInterval + history.RecoveryLimit) }

// addStrayKey gives a holder a key that no record wrote.
func (w *world) addStrayKey(m *machine) (replaced func() bool) {
	stray := func(area byte) []byte { return append([]byte{area, 'r', 0, 0, 0, 0, 0, 0, 0, 0}, "\xffstray"...) }
	for _, checkpoint := range m.checkpoints() {
		m.must(m.drive.Write([]disk.Change{{Key: stray(checkpoint.Key[0]), Value: []byte{1}}}))
	}
	m.suspect, m.sound = true, nil
	first := w.newest.MemberByKey(m.key).ReplicaID
	return func() bool { return w.newest.MemberByKey(m.key).ReplicaID != first }
}

// wrongHolderAndSleeper leaves one state against another. Neither may win until the third holder has had its say.
func (w *world) wrongHolderAndSleeper() {
	wrong := w.follower()
	sleeper := without(w.holders(), wrong, w.leader())[0]
	on, wake := w.skew(wrong), w.kill(sleeper)
	on()
	w.wait(history.RecoveryLimit)
	w.requireNoMajority(false, without(w.holders(), sleeper)...)
	if !wrong.dissents() {
		w.fail("%s was refilled on the leader's word alone", wrong.name)
	}
	wake()
	w.settle()
}

// outvotedLeader has most holders disagree with the leader. The Body must stop, and replace no disk.
func (w *world) outvotedLeader() {
	others := without(w.holders(), w.leader())
	on := w.skew(others...)
	w.draining, w.outsidePromises = true, true
	on()
	for range 2 {
		w.wait(history.RecoveryLimit + time.Second)
		w.requireNoMajority(true, w.holders()...)
		if !others[0].dissents() || !others[1].dissents() {
			w.fail("a holder was refilled from a minority")
		}
		w.powerCut(w.members()...)()
	}
	w.check()
}

func (w *world) requireNoMajority(split bool, machines ...*machine) {
	for _, m := range machines {
		if s := m.process.member.Status(); s.Majority || s.Split != split || !strings.Contains(s.Reason, "differs") {
			w.fail("%s has not stopped for a difference of states: %q", m.name, s.Reason)
		}
	}
}
