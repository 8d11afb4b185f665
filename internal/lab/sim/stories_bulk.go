package sim

import (
	"time"

	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// The story of large values is to scale: they are 1/64 of the largest, and each takes the slowest links
// longer to carry than recovery may take.
const (
	bulkStory = "large-values"
	// In unevenStory only one holder's links may be the slowest, so the others could leave it behind.
	unevenStory = "large-values-uneven"
	// In crampedStory batches and the room for pieces are to scale too, so offers, feeds and entries wait for room.
	crampedStory = "large-values-cramped"
	bulkBytes    = 256 << 10
)

// drawBulkProgram makes two paths on the same hosts, of which the first has the large values.
func (w *world) drawBulkProgram() {
	paths, err := workload.Generate(workload.Reference, w.random.Uint64(), 16)
	w.must(err)
	w.workload = paths.Enlarged(16, bulkBytes, paths.Inputs[0])
	w.tuning.PieceBytes, w.tuning.WindowBytes, w.tuning.UnsavedBytes = 1<<10, 16<<10, 128<<10
	switch w.result.Story {
	case unevenStory:
		w.tuning.KeptLogBytes = bulkBytes
	case crampedStory:
		w.tuning.FlightBytes, w.batchBytes = bulkBytes/2, bulkBytes/64
	}
}

// largeValues loses hosts while large values fill the links. The other path must recover in time,
// and with checkpoints and copies falling among the pieces, the large values must all arrive whole.
func (w *world) largeValues() {
	resume := w.excuseBulk()
	for range 3 {
		w.awaitLevelLogs()
		slowest := w.machines
		if w.result.Story == unevenStory {
			slowest = pick(&w.timeline, w.machines, []*machine{w.follower()})
		}
		widen := w.bring("thin links", all(w.impair(w.machines, w.machines, thinning), w.impair(w.machines, slowest, thinning)))
		w.wait(w.between(time.Second, 5*time.Second))
		victim := pick(&w.timeline, w.victim(), w.hostOf(workload.Fold))
		h := pick(&w.timeline, (*world).kill, (*world).handOver, (*world).emptyDisk,
			func(w *world, m *machine) heal { return w.pause(m, false) },
			func(w *world, m *machine) heal { return w.powerCut(m) },
		)(w, victim)
		w.recover()
		w.wait(w.between(0, 2*time.Second))
		all(widen, h)()
		w.recover()
		w.settle()
	}
	w.draining = true
	resume()
	for owed := w.checker.Outstanding(); owed > 0; owed = w.checker.Outstanding() {
		w.await("another large value to arrive", settleLimit, func() bool { return w.checker.Outstanding() < owed })
	}
	w.rest(0)
}

// excuseBulk lets the path with the large values fall behind, as it must on thin links. Its reader
// rests, and its senders stay with their hosts rather than take the wait for a loss.
func (w *world) excuseBulk() heal {
	input := w.workload.Components[w.workload.Inputs[0]].Name
	for _, s := range w.senders {
		if s.input == input && s.pinned == nil {
			s.pinned = pick(&w.timeline, w.members()...)
		}
	}
	return w.stall(w.readers[0])
}

// awaitLevelLogs waits for the holders to catch up. One that is far behind on a thin link is not
// yet part of the majority that recovery needs.
func (w *world) awaitLevelLogs() {
	last := func(m *machine) uint64 {
		if entries := m.drive.entries; len(entries) > 0 {
			return entries[len(entries)-1].Index
		}
		return 0
	}
	target := last(w.leader())
	w.await("the holders to catch up", settleLimit, func() bool {
		return len(filter(w.holders(), func(m *machine) bool { return last(m) < target })) == 0
	})
}

func thinning(l *link) *int { return &l.thin }

// In the stories whose names begin with flapStory, pieces are of 8 bytes, so nearly everything is a parcel.
const flapStory = "flapping-"

// flapUnderBacklog has a host's links flap while the paths have a flood to work through, and so many hops to make.
func (w *world) flapUnderBacklog(victim func() *machine) {
	for range 2 {
		w.flood()
		w.outlast(w.flap(victim()))
		w.settle()
	}
}

// otherStorer returns a holder or a standby that does not lead.
func (w *world) otherStorer() *machine {
	stores := func(m *machine) bool { return w.newest.MemberByKey(m.key).Stores() }
	return pick(&w.timeline, without(filter(w.members(), stores), w.leader())...)
}
