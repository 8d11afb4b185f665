package sim

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// journal/bugs/members-outlive-their-inviter.md
func TestUnconfirmedMembersHaveTheLogOnlyAsHoldersUntilTheyAreKept(t *testing.T) {
	t.Parallel()
	play := func(w *world) {
		founder := w.machines[0]
		asker := w.machine(w.newest.Members[1].Name)
		founder.retiring = true
		w.review()
		question := &record.Question{Keep: []string{asker.name}, Decider: w.newest.Members[1].ID}
		w.command(record.Command{Retire: &record.Retire{Name: founder.name, KeepThree: true, Question: question}}, func(record.Result) {})
		w.await("three holders and no standby", 2*settleLimit, func() bool {
			h := w.newest.Holders
			return w.newest.MemberByKey(founder.key) == nil && len(h.Voters) == 3 && len(h.Outgoing)+len(h.Learners) == 0
		})
		for _, m := range filter(w.newest.Members, func(m view.Member) bool { return m.Unconfirmed }) {
			w.command(record.Command{Update: &record.Update{Name: m.Name, Keep: true}}, func(record.Result) {})
		}
		w.await("a standby", 2*settleLimit, func() bool { return w.settled() && len(w.newest.Holders.Learners) == 1 })
		w.review()
	}
	requireSeeds(t, 3, func(seed uint64) Result {
		return runStory(Config{Seed: seed, adjust: func(w *world) { w.inviter.Member = view.FounderID }}, func(*world) story { return story{"unconfirmed-members", 5, 5, play} })
	})
}
