package host

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/body"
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
