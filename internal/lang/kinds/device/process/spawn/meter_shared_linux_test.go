package spawn

import (
	"os/exec"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestForksAndOpenFilesCountOnlyForWhatTheyTake(t *testing.T) {
	testkit.Long(t)
	if _, err := exec.LookPath("perl"); err != nil {
		t.Skip("this system has no Perl")
	}
	if cannotConfineHere(t) {
		return
	}
	const fill, forkTwice = `vec($data, 30 << 20, 8) = 1;`, `fork; fork;`
	for text, fits := range map[string]bool{
		fill + forkTwice + `sleep 1`:                              true,
		forkTwice + fill + `sleep 20`:                             false,
		`open($f[$_], "<", "/bin/sh") or die for 1..600; sleep 1`: true,
		`pipe($r[$_], $w[$_]) for 1..300; sleep 20`:               false,
	} {
		c, out := script(`perl -e "$1"`, "script", text)
		if succeeds(t, c, &Confinement{Read: SystemFolders, Body: t.Name(), MemoryBytes: 100 << 20}) != fits {
			t.Errorf("%s: want it to fit: %t. It printed %s", text, fits, out)
		}
	}
}
