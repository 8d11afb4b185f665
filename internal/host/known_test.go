package host

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/removed-member-deceives-sleeper.md
func TestASleeperShunsWhomARemovedMemberSignsFor(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "the sleeper would let the stranger in") {
		return
	}
	hosts := runHosts(t, 3)
	home := form(t, hosts[:1])[0]
	stolen, sleeper := join(t, home, hosts[1], nil), join(t, home, hosts[2], nil)
	await(t, sleeper, "all are in", hears(3))
	must(t, hosts[2].Abort())
	submit(t, home, ledger.Command{Retire: &ledger.Retire{Name: "host2"}})
	eventually(t, "the removal", func() bool { return home.View().MemberByName("host2") == nil })
	must(t, hosts[0].Abort())

	stranger := &ledger.Member{ID: 1000, Key: open(t, testOptions(t, "stranger")).Key()}
	proof, err := stolen.Admit(stranger)
	must(t, err)
	if _, err := (*prover)(run(t, hosts[2].options)).Judge(t.Context(), home.ID(), stranger.Key, proof); err == nil {
		t.Error("the sleeper would let the stranger in")
	}
}
