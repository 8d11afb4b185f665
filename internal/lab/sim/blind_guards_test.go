package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func withBlindHolder(t *testing.T, play func(w *world, remote *machine)) {
	t.Parallel()
	adjust := func(w *world) {
		w.light = true
		w.expectRemote()
	}
	if result := scripted(2, adjust, func(w *world) { play(w, w.admitRemote()) })(1); result.Failure != "" {
		t.Fatal(result.Failure)
	}
}

func TestAMemberAtHomeTakesNoOutlineThatCallsItBlind(t *testing.T) {
	withBlindHolder(t, func(w *world, remote *machine) {
		p := w.leader().process
		untrue := *remote.process.member.View()
		untrue.Height, untrue.Members = untrue.Height+1, slices.Clone(untrue.Members)
		for i := range untrue.Members {
			m := &untrue.Members[i]
			m.Remote, m.Blind = m.Key == p.key, m.Key == p.key
		}
		believed := false
		p.do(func() {
			p.member.Receive(remote.key, append(wire.AppendUints(nil, msg.KindView, 1, 1), wire.MustJSON(untrue)...))
			believed = p.member.View().Owner(remote.key) != nil
		})
		if believed {
			w.fail("%s takes the blind holder for a member at home", p.name)
		}
	})
}

// An outline has the hash of the last record, and the one before has that record's link.
func TestTheBlindHolderCannotConfirmAGuessAtAName(t *testing.T) {
	withBlindHolder(t, func(w *world, remote *machine) {
		p, before := w.leader().process, remote.process.member.View()
		decline := func(declines bool) {
			p.condition.Declines = declines
			p.do(func() { p.member.SetCondition(p.condition) })
		}
		decline(true)
		defer decline(false)
		if !w.watchFor(settleLimit, func() bool { return remote.process.member.View().Height == before.Height+1 }) {
			w.fail("the blind holder was not shown the next view")
		}
		after := remote.process.member.View()
		shown := after.MemberByKey(p.key)
		guess := record.Command{Update: &record.Update{Name: p.name, Addrs: &shown.Addrs, Declines: &shown.Declines}}
		in := wire.NewReader((&judge.Metadata{View: before}).Encode(guess)[1:])
		if !shown.Declines {
			w.fail("another record came first")
		} else if ident.Sum(in.Bytes()) == after.Head {
			w.fail("the outlines show that a member is called %s", p.name)
		}
	})
}

// See journal/bugs/blind-holder-hears-a-name.md.
func TestTheBlindHolderIsNotToldWhoseDiskHasStalled(t *testing.T) {
	t.Parallel()
	requireSeeds(t, 2, scripted(2, (*world).expectRemote, func(w *world) {
		remote := w.admitRemote()
		defer all(w.stallLog(remote), w.stallLog(without(w.members(), remote, w.leader())[0]))()
		w.wait(10 * time.Second)
	}))
}
