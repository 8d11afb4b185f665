package upgrade

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// The second host stands for one of 3b4e5495, which remembers an offer and its pieces, but no word.
// See journal/bugs/resumed-upgrade-forgets-failure.md.
func TestAnUpgradeThatIsResumedElsewhereCountsItsOnlyTrialBesideHostsThatTakeNoWord(t *testing.T) {
	const kept = "the other home kept the binary"
	if known.Bug(t, kept) {
		return
	}
	first, second, _, upgrade := loneHomes(t)
	interruptAt(first, upgrade...)
	elsewhere(t, upgrade)
	second.Host.Stop()
	path, state := filepath.Join(second.Dir, "binaries", "state.json"), map[string]json.RawMessage{}
	Must(t, json.Unmarshal([]byte(Read(t, path)), &state))
	delete(state, "word")
	text, err := json.Marshal(state)
	Must(t, err)
	Must(t, os.WriteFile(path, text, 0o600))
	second.Run()
	if r := Attempt(t, "", append(upgrade, "--soak", "0s", "--wait", "0s", "--patience", "5s")...); strings.Contains(r.Stdout, ": done") {
		t.Errorf("%s: %s", kept, r.Stdout)
	}
}
