package host

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/upgrade-takes-stand-ins.md
func TestAnUpgradedCopyThatFoundedABodyStillStandsInForItsFirst(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "its first Body is a guest") {
		return
	}
	hosts := runHosts(t, 2)
	first := join(t, form(t, hosts[:1])[0], hosts[1], nil)
	_, err := hosts[1].Init("host2", storageOnly)
	must(t, err)
	if upgradeCopy(t, hosts[1]).Body(first.ID()).Allowance().Guest {
		t.Error("its first Body is a guest")
	}
}
