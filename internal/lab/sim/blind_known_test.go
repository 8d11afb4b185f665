package sim

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/history"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/blind-holder.md#what-is-left.

// joinedOnlyByTheRemoteHolder cuts the link between the two hosts at home, and requires that both go on working.
func joinedOnlyByTheRemoteHolder(t *testing.T, readable bool) {
	adjust := func(w *world) {
		w.expectRemote()
		w.lax, w.relayed, w.foundedOld = false, true, readable
	}
	requirePass(t, scripted(3, adjust, func(w *world) {
		remote, laptop := w.addRemote()
		defer w.powerCut(laptop)()
		w.recover()
		home := without(w.holders(), remote)
		defer w.bring("one link cut", w.impair(home, home, cutting), home...)()
		w.wait(2 * history.RecoveryLimit)
		for _, m := range home {
			if !slices.Contains(w.newest.Plan.Hosts, m.process.member.Status().Self) {
				w.fail("%s is left out of the plan", m.name)
			}
		}
	})(1), 1)
}

func TestAReadableRemoteHolderJoinsTwoHostsThatCannotReachEachOther(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	joinedOnlyByTheRemoteHolder(t, true)
}

func TestABlindHolderJoinsTwoHostsThatCannotReachEachOther(t *testing.T) {
	if t.Parallel(); known.Bug(t, "is left out of the plan") {
		return
	}
	joinedOnlyByTheRemoteHolder(t, false)
}

// See journal/seals.md#what-it-does-not-hide.
func TestARemovedMemberLacksTheSecretOfLaterLargeValues(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the secret is still the one") {
		return
	}
	requirePass(t, scripted(3, (*world).expectRemote, func(w *world) {
		remote, laptop := w.addRemote()
		secret := func() ident.Hash { return w.newest.MemberByKey(remote.key).BlobSecret }
		w.await("a secret", settleLimit, func() bool { return !secret().IsZero() })
		before := secret()
		laptop.retiring = true
		w.command(record.Command{Retire: &record.Retire{Name: laptop.name}}, func(record.Result) {})
		w.await("the laptop's removal", settleLimit, func() bool { return w.newest.MemberByKey(laptop.key) == nil })
		if w.wait(history.RecoveryLimit); secret() == before {
			w.fail("the secret is still the one that %s had", laptop.name)
		}
	})(1), 1)
}
