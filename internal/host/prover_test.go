package host

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/admission"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// The two hosts have a session, for the sake of another Body, so no dial is ever refused.
func TestANewcomerIsHeardByASleeperThatSharesAnotherBodyWithIt(t *testing.T) {
	t.Parallel()
	options := testOptions(t, "sleeper")
	founder, sleeper, newcomer := run(t, testOptions(t, "founder")), run(t, options), run(t, testOptions(t, "newcomer"))
	other, err := newcomer.Init("newcomer", storageOnly)
	must(t, err)
	home, err := founder.Init("founder", storageOnly)
	must(t, err)
	join(t, other, sleeper, nil)
	await(t, join(t, home, sleeper, nil), "the sleeper is in", hears(2))
	must(t, sleeper.Abort())
	await(t, join(t, home, newcomer, nil), "the newcomer is in", hears(2))
	must(t, founder.Abort())

	sleeper = run(t, options)
	await(t, sleeper.Body(other.ID()), "the other Body resumes", hears(2))
	await(t, sleeper.Body(home.ID()), "the sleeper hears the newcomer", func(s body.Status) bool { return len(s.Up) == 2 })
}

func TestAHostIsToldOfItsRemovalAfterManyMore(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 2)
	home := form(t, hosts[:1])[0]
	await(t, join(t, home, hosts[1], nil), "it is in", hears(2))
	must(t, hosts[1].Abort())
	remove := func(name string) {
		submit(t, home, record.Command{Retire: &record.Retire{Name: name}})
		eventually(t, "the removal", func() bool { return home.View().MemberByName(name) == nil })
	}
	remove("host2")
	for i := range byte(view.MaxFormer) {
		secret := ident.Hash{i, 1}
		submit(t, home, record.Command{Invite: &view.Invite{Secret: secret, Expires: time.Now().Add(time.Hour).UnixNano()}})
		submit(t, home, record.Command{Join: &record.Join{Secret: secret, Member: view.Member{Name: "guest", Key: ident.Key{i, 1}}}})
		remove("guest")
	}
	await(t, run(t, hosts[1].options).Body(home.ID()), "it is told", func(s body.Status) bool { return s.Removed })
}

// The holder signs for a join that its disk lacks, which is how an image from before that join looks.
func TestALoneHolderThatHasForgottenAJoinStopsAndSaysSo(t *testing.T) {
	testkit.Long(t)
	for name, id := range map[string]view.MemberID{"it has run past the join": 2, "it has not": 1000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hosts := runHosts(t, 2)
			image := form(t, hosts[:1])[0]
			joiner, grown := view.Member{ID: id, Name: "host2", Key: hosts[1].Key()}, *image.View()
			grown.Height, grown.Members = 1000, append(slices.Clone(grown.Members), joiner)
			admitted, err := image.Admit(&joiner)
			must(t, err)
			other, err := hosts[1].Add(&grown, admitted, Terms{})
			must(t, err)

			await(t, other, "it hears, and goes on", func(s body.Status) bool { return s.Strays["host1"].Strayed && !s.Forked })
			must(t, hosts[0].Abort())
			image = run(t, hosts[0].options).Body(image.ID())
			await(t, image, "it stays stopped", func(s body.Status) bool { return s.Strays["host1"].Strayed && s.Forked })
		})
	}
}

// Until another member speaks, a sleeper gets the same bytes as if there had been no removal.
// journal/bugs/removed-member-deceives-sleeper.md says why no rule can end its trust sooner.
func TestASleeperTrustsARemovedMemberOnlyUntilItHearsAnother(t *testing.T) {
	t.Parallel()
	hosts := runHosts(t, 3)
	home := form(t, hosts[:1])[0]
	stolen, sleeper := join(t, home, hosts[1], nil), join(t, home, hosts[2], nil)
	await(t, sleeper, "all are in", hears(3))
	must(t, hosts[2].Abort())
	submit(t, home, record.Command{Retire: &record.Retire{Name: "host2"}})
	eventually(t, "the removal", func() bool { return home.View().MemberByName("host2") == nil })
	must(t, hosts[0].Abort())

	stranger := &view.Member{ID: 1000, Key: open(t, testOptions(t, "stranger")).Key()}
	proof, err := stolen.Admit(stranger)
	must(t, err)
	woken := run(t, hosts[2].options)
	letsIn := func() bool {
		_, take, _ := (*prover)(woken).Judge(t.Context(), home.ID(), stranger.Key, admission.Claim{ID: stranger.ID, Chain: proof}.Encode(), nil)
		return take != nil
	}
	eventually(t, "the sleeper takes the removed member's word, as it must an honest one's", letsIn)

	run(t, hosts[0].options)
	await(t, woken.Body(home.ID()), "it hears of the removal", func(s body.Status) bool { return hears(2)(s) && s.View.MemberByName("host2") == nil })
	eventually(t, "it shuns whom the removed member signs for", func() bool { return !letsIn() })
}
