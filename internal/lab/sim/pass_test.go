package sim

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// journal/bugs/former-member-keeps-relay.md
func TestAnOldPassEndsOnlyOnceEachHolderWouldRestartWithTheNewOne(t *testing.T) {
	t.Parallel()
	play := func(w *world) {
		stage := func() view.PassStage { return w.newest.Settings.RelayPass }
		settings, removed := w.newest.Settings, without(w.members(), w.holders()...)[0]
		settings.Relays, settings.RelaySecret = "relay", ident.Sum([]byte("old"))
		removed.retiring = true
		w.review()
		w.command(record.Command{Settings: &settings}, func(record.Result) {
			w.command(record.Command{Retire: &record.Retire{Name: removed.name, Exposes: true}}, func(record.Result) {})
		})
		w.await("the removal", settleLimit, func() bool { return w.newest.MemberByKey(removed.key) == nil })

		back := w.kill(w.follower())
		w.wait(history.RecoveryLimit)
		renewed := settings
		renewed.RelaySecret = ident.Sum([]byte("new"))
		w.command(record.Command{Settings: &renewed, Renews: w.newest.Height}, func(record.Result) {})
		if w.wait(history.RecoveryLimit); stage() != view.PassRenewed {
			w.fail("the pass is %q while a holder is away", stage())
		}
		back()
		w.await("the end of the old pass", settleLimit, func() bool { return stage() == view.PassSound })

		holders := w.holders()
		on := w.powerCut(holders...)
		mend := w.impairBothWays(holders, holders, flickering)
		on()
		w.await("the holders' starts", settleLimit, func() bool { return len(filter(holders, (*machine).running)) == len(holders) })
		for _, m := range holders {
			if m.process.member.View().Settings.RelaySecret != renewed.RelaySecret {
				w.fail("%s has started with the old pass", m.name)
			}
		}
		mend()
	}
	requireSeeds(t, 3, func(seed uint64) Result {
		return runStory(Config{Seed: seed}, func(*world) story { return story{"new-pass", 4, 3, play} })
	})
}
