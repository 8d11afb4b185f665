package upgrade

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// The first run reaches the second home throughout, and could leave word there. See journal/bugs/resumed-upgrade-forgets-failure.md.
func TestAnUpgradeThatIsResumedElsewhereCountsItsOnlyTrial(t *testing.T) {
	const kept = "the other home kept the binary"
	testkit.Long(t)
	if known.Bug(t, kept) {
		return
	}
	first, _, _, upgrade := loneHomes(t)
	interruptAt(first, upgrade...)
	Must(t, os.Remove(filepath.Join(upgrade[len(upgrade)-1], "trials.json"))) // as in an earlier copy of the operator's folder
	if r := Attempt(t, "", append(upgrade, "--soak", "0s", "--wait", "0s", "--patience", "5s")...); strings.Contains(r.Stdout, ": done") {
		t.Errorf("%s: %s", kept, r.Stdout)
	}
}
