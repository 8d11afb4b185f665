package sim

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// In these stories a leader applies entries that its own disk lacks. See journal/cards.md.
const (
	aheadStory      = "saved-ahead-then-dark"
	aheadBlobsStory = bulkStory + "-ahead"
)

var cardStories = []story{
	{"cards-stall", 3, 3, (*world).stallCardsInTurn},
	{aheadStory, 0, 3, (*world).savedAheadThenDark},
	{aheadBlobsStory, 3, 3, (*world).blobsAheadThenDark},
}

// stallCardsInTurn stalls the leader's disk for a second in every three, and then each other's. No commit may wait for that.
func (w *world) stallCardsInTurn() {
	const sync = 30 * ms
	w.settle()
	for _, m := range w.machines {
		m.drive.steady = sync
	}
	w.wait(3 * time.Second)
	leader, epoch := w.leader(), w.newest.Plan.Epoch
	for _, m := range append([]*machine{leader, leader, leader, leader}, w.holders()...) {
		resume := w.stallDisk(m)
		for end := w.now + time.Second; w.now < end; w.wait(20 * ms) {
			began := w.now
			w.command(record.Command{Barrier: &struct{}{}}, func(record.Result) {
				if took := w.now - began; took > 4*sync+40*w.latency {
					w.fail("a commit took %v while the disk of %s stalled", took, m.name)
				}
			})
		}
		resume()
		w.wait(2 * time.Second)
	}
	if w.newest.Plan.Epoch != epoch {
		w.fail("a needless plan: %s", w.newest.Plan.Cause)
	}
	for _, m := range w.machines {
		m.drive.steady = 0
	}
}

// savedAheadThenDark stalls the leader's log while its state store works, and stops machines just as a value is reported saved.
// The stall may have outlasted the lead by then.
func (w *world) savedAheadThenDark() {
	w.perhapsTrustReboots()
	for range 3 {
		w.settle()
		leader := w.leader()
		heals := []heal{w.stallLog(leader), w.slowDisk(w.follower())}
		for end := w.now + w.between(0, timing.StallTime*3/2); w.now < end; w.wait(20 * ms) {
			w.flurry()
		}
		w.awaitPromise()
		switch w.random.IntN(3) {
		case 0:
			heals = append(heals, w.kill(leader))
		case 1:
			heals = append(heals, w.powerCut(leader))
		default:
			heals = append(heals, w.powerCut(w.members()...))
		}
		w.wait(w.between(0, time.Second))
		all(heals...)()
		w.recover()
	}
}

// blobsAheadThenDark leaves the leader as one of only two that can sync large values, while its log lacks their reservations.
// After its restart, a majority must still have each one that was saved.
func (w *world) blobsAheadThenDark() {
	bulk := w.watchBulk()
	read := w.stall(w.readers[0])
	w.await("a large value to be saved", settleLimit, func() bool { bulk.topUp(); return len(bulk.savedPads()) > 0 })
	end, leader := bulk.guardHeld(), w.leader()
	resumeLog, resumeState := w.stallLog(leader), w.stallState(w.follower())
	w.watchFor(timing.StallTime*3/4, func() bool { bulk.topUp(); return false })
	on := w.kill(leader)
	resumeLog()
	on()
	w.wait(time.Second)
	resumeState()
	end()
	read()
	bulk.drain()
}
