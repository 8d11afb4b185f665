package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// heirsStory follows unread large values from their send to the last holder that inherits them.
const heirsStory = bulkStory + "-heirs"

// passToHeirs replaces every holder on thin links, where the log reaches a newcomer long before the
// blobs do. At every moment a majority of the holders must have each saved one, and at the end none.
func (w *world) passToHeirs() {
	bulk := w.watchBulk()
	read := w.stall(w.readers[0])
	w.linkRate = 4 * thinRate
	end := bulk.guardHeld()
	w.await("the large values to be saved", settleLimit, func() bool {
		bulk.topUp()
		return len(bulk.savedPads()) >= 6
	})
	w.draining = true
	w.review()
	for _, m := range w.members() {
		w.replace(m)
		w.await(m.name+" to leave", 2*settleLimit, func() bool { return m.gone })
	}
	end()
	w.linkRate = 0
	w.wait(time.Second)
	read()
	bulk.drain()
	w.awaitCollection()
}

// rotStory has disks fail the syncs of large values, and then the reads.
const rotStory = bulkStory + "-rot"

// rotBlobs fails one sync on each holder in turn, and cuts the power. One holder then gets a bad sector in each
// large value. All that were saved must still be read.
func (w *world) rotBlobs() {
	bulk := w.watchBulk()
	for _, m := range w.holders() {
		m.drive.failingSync = true
		end := w.bring("failed sync", m.unreliable(func() {}), m)
		w.await("a sync to fail", settleLimit, func() bool { bulk.topUp(); return !m.drive.failingSync })
		w.wait(time.Second)
		end()
	}
	read := w.stall(w.readers[0])
	w.await("large values to wait", settleLimit, func() bool { bulk.topUp(); return len(bulk.savedPads()) >= 3 })
	w.powerCut(w.members()...)()
	m := pick(&w.timeline, w.holders()...)
	for _, name := range slices.Sorted(maps.Keys(m.drive.blobs)) {
		file := m.drive.blobs[name]
		file.bad = []int{w.random.IntN(max(file.bytes/sectorBytes, 1)) * sectorBytes}
		m.drive.blobs[name] = file
	}
	read()
	bulk.drain()
}

// savedPads returns the different large texts that senders have been told are saved.
func (b *bulkPath) savedPads() map[string]bool {
	pads := map[string]bool{}
	for _, s := range b.feeders {
		for n := b.reached[s.record.ID] + 1; n <= s.last; n++ {
			if pad := s.record.Value(n).Pad; len(pad) == bulkBytes && s.record.WasSaved(n) {
				pads[pad[:64]] = true
			}
		}
	}
	return pads
}

// requireHeld checks promise 2 on the disks themselves. In a joint state, the old holders still answer for it.
func (b *bulkPath) requireHeld() {
	holders := view.Holders{Voters: b.newest.Holders.Voters}
	if outgoing := b.newest.Holders.Outgoing; len(outgoing) > 0 {
		holders.Voters = outgoing
	}
	held := map[string]bool{}
	for _, m := range b.machines {
		for name, file := range m.drive.blobs {
			if file.bytes >= bulkBytes && holders.Majority(func(replicaID uint64) bool { return b.seals(replicaID, name) }) {
				held[name] = true
			}
		}
	}
	if saved := len(b.savedPads()); len(held) < saved {
		b.checker.Report(history.Missing, "%d large values are saved, but a majority of holders has only %d", saved, len(held))
	}
}

func (w *world) seals(replicaID uint64, name string) bool {
	member := w.newest.MemberByReplica(replicaID)
	if member == nil {
		return false
	}
	m := w.machine(member.Name)
	return m.drive.blobs[m.fileOn(name)].sealed
}

// stallDuringCopy stalls the leader's state store while it copies that to a holder. The leader can then
// neither keep a large value nor give that holder the means to, so another must lead.
func (w *world) stallDuringCopy() {
	m, leader := w.follower(), w.leader()
	w.emptyDisk(m)()
	if w.oneIn(2) { // the only one that can lead is then on its way out
		w.replace(without(w.members(), m, leader)[0])
	}
	w.watchFor(time.Second, func() bool { return w.newest.MemberByKey(m.key).ReplicaBoot == m.process.member.Self().Boot })
	w.outlast(w.stallState(leader))
}
