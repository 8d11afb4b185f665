package sim

import (
	"maps"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/blind"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// largeValuesAcrossARemoval has large values of both secrets on just one holder at home and the blind one, and then loses the former.
func (w *world) largeValuesAcrossARemoval() {
	w.equipAlike()
	remote, laptop := w.addRemote()
	home := shuffled(&w.timeline, without(w.holders(), remote))
	bulk := w.watchBulk()
	for _, s := range bulk.feeders {
		s.pinned = home[0]
	}
	back := w.kill(home[1])
	read, end := w.stall(w.readers[0]), bulk.guardHeld()
	bulk.saveMore(2)

	exposed := w.blobSecrets[0]
	laptop.retiring = true
	w.command(record.Command{Retire: &record.Retire{Name: laptop.name}}, func(record.Result) {})
	w.await("the laptop's removal", settleLimit, func() bool { return w.newest.MemberByKey(laptop.key) == nil })
	w.wait(history.RecoveryLimit)
	earlier, later := maps.Clone(home[0].drive.blobs), 0
	bulk.saveMore(3)
	for name := range home[0].drive.blobs {
		if _, old := earlier[name]; old {
			continue
		}
		later++
		if _, named := remote.drive.blobs[w.sealedName(exposed, name)]; named {
			w.fail("a later large value has a name that %s can work out", laptop.name)
		}
	}
	if later == 0 {
		w.fail("no large value came after the removal")
	}

	revive := w.kill(home[0])
	end()
	back()
	waiting := bulk.savedPads()
	read()
	w.checker.Stalled(bulk.output, true)
	w.await("the large values to arrive", settleLimit, func() bool {
		left := bulk.savedPads()
		maps.DeleteFunc(waiting, func(pad string, _ bool) bool { return !left[pad] })
		return len(waiting) == 0
	})
	revive()
	bulk.drain()
	w.awaitCollection()
}

func TestARemovedMemberLacksTheSecretOfLaterLargeValuesAndEarlierOnesStillOpen(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	played := story{sealedStory + "-removal", 3, 3, (*world).largeValuesAcrossARemoval}
	for seed := range uint64(4) {
		requirePass(t, runStory(Config{Seed: seed + 1, Story: played.name, adjust: (*world).expectRemote}, func(*world) story { return played }), seed+1)
	}
}

// See journal/countersigns.md.
func TestARemovedMemberCannotSealAViewForTheBlindHolderToPassOn(t *testing.T) {
	t.Parallel()
	requirePass(t, scripted(3, (*world).expectRemote, func(w *world) {
		remote, laptop := w.addRemote()
		kept := *w.newest
		laptop.retiring = true
		w.command(record.Command{Retire: &record.Retire{Name: laptop.name}}, func(record.Result) {})
		w.await("the laptop's removal", settleLimit, func() bool { return w.newest.MemberByKey(laptop.key) == nil })
		w.wait(history.RecoveryLimit)
		kept.Height = w.newest.Height + 1
		p, forged := w.leader().process, blind.Outline(&kept, w.random.Uint64)
		p.do(func() {
			p.member.Receive(remote.key, append(wire.AppendUints(nil, msg.KindView, 1, 1), wire.MustJSON(forged)...))
			if p.member.View().MemberByKey(laptop.key) != nil {
				w.fail("%s takes a view that %s could have sealed", p.name, laptop.name)
			}
		})
	})(1), 1)
}

// removalsAmidARelayRace loses a holder at home within moments of each removal, so that the other has only the blind holder's log.
func (w *world) removalsAmidARelayRace() {
	remote := w.admitRemote()
	home := without(w.members(), remote)
	for range 4 {
		guest := w.newMachine(nil)
		guest.declines = true
		w.admit(guest, func() {})
		w.settle()
		drawn := len(w.newest.Countersigns)
		guest.retiring = true
		order := shuffled(&w.timeline, home)
		var back heal
		// A repeat is rejected if the first attempt has had its effect. The countersign shows that one has.
		w.attempt(record.Command{Retire: &record.Retire{Name: guest.name}}, func(record.Result, *body.Error) {
			w.after(w.between(0, 30*ms), func() { back = w.kill(order[0]) })
		})
		w.await("the first loss", settleLimit, func() bool { return back != nil })
		for turn := range 2 {
			w.wait(w.between(0, pick(&w.timeline, 100*ms, 2*time.Second)))
			next := w.kill(order[1-turn])
			back()
			back = next
		}
		w.requireRecovery()
		back()
		w.await("the removal", settleLimit, func() bool { return len(w.newest.Countersigns) > drawn })
		w.settle()
	}
}

// See journal/countersigns.md.
func TestAHolderAtHomeFetchesWhatFollowsARemoval(t *testing.T) {
	t.Parallel()
	played := story{"blind-removals", 2, 2, (*world).removalsAmidARelayRace}
	requireSeeds(t, 16, func(seed uint64) Result {
		return runStory(Config{Seed: seed, Story: played.name, adjust: (*world).expectRemote}, func(*world) story { return played })
	})
}

// See journal/bugs/new-leader-shows-the-blinding-view.md.
func TestANewLeaderShowsNoViewToAHolderThatItHasJustMadeBlind(t *testing.T) {
	t.Parallel()
	requirePass(t, Run(Config{Seed: 1279, Story: conversionStory}), 1279)
}
