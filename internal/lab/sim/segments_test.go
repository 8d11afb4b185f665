package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestWaitingValuesStayOnAMajorityOfDisksThroughReturns(t *testing.T) {
	testkit.Long(t)
	unlessShort(t)
	t.Parallel()
	for seed := range uint64(4) {
		play(t, neededStory, 2+seed)
	}
}

// missABacklog plays some seeds in which a holder is off while values pile up, and links then need 7 s or more for those.
func missABacklog(t *testing.T, then func(w *world, back, other *machine, on heal), prepare ...func(*world)) {
	unlessShort(t)
	t.Parallel()
	adjust := func(w *world) {
		w.light, w.onDisplays, w.withDevices = true, true, false
		w.tuning = body.Tuning{CheckpointBytes: 8 << 10, ChunkBytes: 4 << 10}
		for _, f := range prepare {
			f(w)
		}
	}
	requireSeeds(t, 3, scripted(3, adjust, func(w *world) {
		defer w.guardCopies()()
		mend, back := all(w.darken(), w.stallReaders()), w.follower()
		on, end := w.kill(back), w.surge(2000)
		w.await("a backlog", settleLimit, func() bool { return w.leader().process.member.StoredBytes() > 600<<10 })
		end()
		w.draining = true
		w.wait(time.Second)
		w.linkRate = 80 << 10
		then(w, back, without(w.holders(), w.leader(), back)[0], on)
		w.linkRate, w.draining = 0, false
		mend()
		w.settle()
		w.unload()
	}))
}

// requireSaveBeforeBacklog has the leader save something that needs a holder, which must be without most of the backlog.
func (w *world) requireSaveBeforeBacklog(back *machine) {
	saved := false
	w.command(record.Command{Label: map[string]string{"after": "the return"}}, func(record.Result) { saved = true })
	w.await("a save with the holder that is back", 4*time.Second, func() bool { return saved })
	if lacks := back.process.member.Status().LacksBytes; lacks < 100<<10 {
		w.fail("the holder lacks only %d bytes", lacks)
	}
}

func TestAHolderThatCommitsNeedCountsBeforeItHasTheBacklog(t *testing.T) {
	missABacklog(t, func(w *world, back, other *machine, on heal) {
		defer w.kill(other)()
		on()
		w.requireSaveBeforeBacklog(back)
	})
}

func loseAnotherDuringTheReturn(w *world, back, other *machine, on heal) {
	on()
	w.wait(time.Second)
	defer w.kill(other)()
	w.requireSaveBeforeBacklog(back)
}

func TestACopyLeavesOutTheBacklogOnceCommitsNeedIt(t *testing.T) {
	missABacklog(t, loseAnotherDuringTheReturn, func(w *world) { w.keyless = true })
}

// With keys, as real hosts have, seed 0 begins by a replay.
func TestAThinCopyLeavesOutWhatWasJustReplayed(t *testing.T) {
	missABacklog(t, loseAnotherDuringTheReturn)
}

func TestAThinCopyNeitherSendsNorTakesWhatItsHolderHad(t *testing.T) {
	missABacklog(t, func(w *world, back, other *machine, on heal) {
		w.linkRate, w.draining = 0, false
		on()
		w.wait(2 * time.Second)
		on, stored := w.kill(back), w.leader().process.member.StoredBytes()
		_, had := back.drive.shelf()
		end := w.surge(2000)
		w.await("a longer backlog", settleLimit, func() bool { return w.leader().process.member.StoredBytes() > 4*stored })
		end()
		w.draining = true
		w.wait(time.Second)
		defer w.kill(other)()
		w.linkRate = 80 << 10 // What it had would take 7 s or more.
		on()
		w.requireSaveBeforeBacklog(back)
		_, has := back.drive.shelf()
		for flow, last := range had.saved {
			for seq := has.gone[flow] + 1; seq <= last; seq++ {
				if had.has(flow, seq) && !has.has(flow, seq) {
					w.fail("the holder no longer has value %d of flow %d", seq, flow)
				}
			}
		}
	})
}

func TestAHolderThatHasMostOfTheBacklogKeepsItAndReplaysTheLog(t *testing.T) {
	missABacklog(t, func(w *world, back, other *machine, on heal) {
		w.linkRate = 0
		on()
		w.wait(2 * time.Second)
		on, stored := w.kill(back), w.leader().process.member.StoredBytes()
		last := w.leader().drive.entries[len(w.leader().drive.entries)-1].Index
		logged := func() int64 {
			return int64(entryBytes(w.leader().drive.entries[w.leader().drive.position(last):]))
		}
		end := w.surge(500)
		w.await("some more log", settleLimit, func() bool { return logged() > stored/4 })
		end()
		defer w.kill(other)()
		w.wait(time.Second)
		on()
		copied := func() bool { return back.running() && back.process.member.Status().Copied > 0 }
		if w.watchFor(3*time.Second, copied) {
			w.fail("it is sent %d bytes that it has, in place of %d of log", stored, logged())
		}
		if !back.process.member.Status().Majority {
			w.fail("the Body has no majority")
		}
	})
}

func TestAHolderWithTheLongestLogPassesItOnBeforeItHasItsSegments(t *testing.T) {
	missABacklog(t, func(w *world, back, other *machine, on heal) {
		otherOn, leader := w.kill(other), w.leader()
		on()
		w.requireSaveBeforeBacklog(back)
		defer w.kill(leader)()
		otherOn()
		w.await("the holder that has the backlog to lead", 5*time.Second, func() bool { return w.leader() == other })
		if back.process.member.Status().LacksBytes == 0 {
			w.fail("the Body has waited until the holder that is back had its backlog")
		}
	})
}

// journal/bugs/thin-holder-beside-a-remote-one-is-late.md
func TestAHolderWithTheLongestLogPassesItOnBesideARemoteHolder(t *testing.T) {
	if unlessShort(t); known.Bug(t, "for the holder that has the backlog to lead") {
		return
	}
	missABacklog(t, func(w *world, back, other *machine, on heal) {
		otherOn, leader := w.kill(other), w.leader()
		on()
		w.requireSaveBeforeBacklog(back)
		remote := w.joinRemote()
		w.await("the remote holder's replica", 4*time.Second, func() bool {
			member := w.newest.MemberByKey(remote.key)
			return member != nil && member.ReplicaID != 0
		})
		defer w.kill(leader)()
		otherOn()
		w.await("the holder that has the backlog to lead", 5*time.Second, func() bool { return w.leader() == other })
	}, (*world).expectRemote)
}

func TestNoChangeOfHoldersEndsWhileTooFewHaveTheSegments(t *testing.T) {
	missABacklog(t, func(w *world, back, other *machine, on heal) {
		w.kill(other)
		on()
		w.requireSaveBeforeBacklog(back)
		old := w.newest.MemberByKey(other.key).ReplicaID
		_, unchoke := w.emptyHeir(other)
		defer unchoke()
		if w.wait(4 * time.Second); back.process.member.Status().LacksBytes == 0 || !w.newest.Needed().Votes(old) {
			w.fail("the holders are %v, and the one that is back lacks %d bytes", w.newest.Holders, back.process.member.Status().LacksBytes)
		}
	})
}

// crampWhileFetching leaves a holder that has just come to count with little more than its headroom, and then replaces the leader with the third.
func (w *world) crampWhileFetching(back, other *machine, on heal) (led func() bool, makeRoom, mend heal) {
	otherOn, leader := w.kill(other), w.leader()
	on()
	w.requireSaveBeforeBacklog(back)
	makeRoom, mend = w.leaveRoom(back, 200), all(back.unreliable(func() {}), w.kill(leader), w.reviewAll)
	otherOn()
	return func() bool { return other.process.member.Status().Majority && w.leader() != leader }, makeRoom, mend
}

func TestAFetchThatCannotEndLeavesTheHeadroomAndWaitsForRoom(t *testing.T) {
	missABacklog(t, func(w *world, back, other *machine, on heal) {
		led, makeRoom, mend := w.crampWhileFetching(back, other, on)
		defer mend()
		if w.watchFor(10*time.Second, func() bool { return back.free() < headroom/2 }) {
			w.fail("the fetch has left %d bytes of a headroom of %d", back.free(), headroom)
		}
		makeRoom()
		w.linkRate = 0
		w.await("a leader", 10*time.Second, led)
	})
}

// journal/bugs/fetches-fill-disk.md
func TestAHolderWithNoRoomForItsBacklogLetsAnotherLead(t *testing.T) {
	missABacklog(t, func(w *world, back, other *machine, on heal) {
		led, makeRoom, mend := w.crampWhileFetching(back, other, on)
		defer all(makeRoom, mend)()
		if !w.watchFor(20*time.Second, led) {
			w.fail("two of three holders run, and have no leader")
		}
	})
}

func keepLittleLog(w *world) { w.tuning.KeptLogBytes = 1 << 10 }

// outrunTheLog is crampWhileFetching, but the two that run first save more than their logs keep. The third is still off.
func (w *world) outrunTheLog(back, other *machine, on heal) (otherOn, mend heal) {
	otherOn, leader := w.kill(other), w.leader()
	on()
	w.requireSaveBeforeBacklog(back)
	unchoke := w.impair(w.machines, []*machine{back}, choking)
	w.linkRate = 0
	unsaved := 0
	for i := range 3 * leader.process.member.StoredBytes() / 2000 {
		labels := map[string]string{}
		for key := range 10 {
			labels[fmt.Sprint("filler", key)] = fmt.Sprintf("%0100d", i)
		}
		unsaved++
		w.command(record.Command{Label: labels}, func(record.Result) { unsaved-- })
		w.await("a save", settleLimit, func() bool { return unsaved < 50 })
	}
	w.await("all saves", settleLimit, func() bool { return unsaved == 0 })
	w.linkRate = 1 << 20
	mend = all(w.leaveRoom(back, 200), back.unreliable(func() {}), w.kill(leader), w.reviewAll)
	unchoke()
	return otherOn, mend
}

func TestAHolderThatLacksItsBacklogPassesOnItsStateOnceItsLogIsGone(t *testing.T) {
	missABacklog(t, func(w *world, back, other *machine, on heal) {
		otherOn, mend := w.outrunTheLog(back, other, on)
		defer mend()
		otherOn()
		copied := false
		w.await("the holder that has the backlog to lead", 20*time.Second, func() bool {
			copied = copied || other.running() && other.process.member.Status().Copied > 0
			return w.leader() == other
		})
		if lacks := back.process.member.Status().LacksBytes; !copied || lacks == 0 {
			w.fail("copied is %v, and the holder that is back lacks %d bytes", copied, lacks)
		}
	}, keepLittleLog)
}

func TestAStateThatLacksItsBacklogWaitsUntilItsTakerHasRoomToAddThat(t *testing.T) {
	missABacklog(t, func(w *world, back, other *machine, on heal) {
		otherOn, mend := w.outrunTheLog(back, other, on)
		defer mend()
		makeRoom := all(w.leaveRoom(other, 200), other.unreliable(func() {}))
		otherOn()
		if w.watchFor(10*time.Second, func() bool { return w.leader() == other }) {
			w.fail("it leads, though it has no room for a copy")
		}
		makeRoom()
		w.await("the holder that has the backlog to lead", 20*time.Second, func() bool { return w.leader() == other })
	}, keepLittleLog)
}
