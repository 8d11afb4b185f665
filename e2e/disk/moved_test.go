package disk

import (
	"os"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// These are the tests of journal/bugs/old-folder-forks-body.md.

func isACopy(s bodyline.Status) bool { return strings.Contains(s.Disk, "copied") }

// runCopy stops a host and runs a copy of its folder, for which it fails to vouch.
func runCopy(t *testing.T, original *Device, sameMachine bool) *Device {
	original.Host.Stop()
	copied := Mains(t, original.Name)
	Must(t, os.RemoveAll(copied.Dir))
	Must(t, os.CopyFS(copied.Dir, os.DirFS(original.Dir)))
	if copied.OnBoard(""); sameMachine {
		copied.Impose("marker_dir", original.Conditions["marker_dir"])
	}
	s := copied.Run().Await("doubt", isACopy)
	Expect(t, 1, "cannot be vouched for", "", "vouch", "--dir", copied.Dir)
	if s.Vouchable {
		t.Error("status offers a vouch")
	}
	return copied
}

func TestACopySavesNothingThatItsOriginalCouldLose(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for where, sameMachine := range map[string]bool{"on the same machine": true, "on another": false} {
		t.Run(where, func(t *testing.T) {
			a, b, c := HoldersWithSums(t)
			c.Host.Stop()
			copied := runCopy(t, b, sameMachine)
			if r := Attempt(t, "4\n", "send", "numbers", "--dir", a.Dir, "--timeout", "2s"); !strings.Contains(r.Stdout+r.Stderr, "majority") {
				t.Fatalf("a value was not refused: %+v", r)
			}
			a.Kill()
			copied.Host.Stop()

			c.Run()
			b.Run().Await("a majority", HasMajority)
			a.Run().Await("three sound holders", Whole)
			SendNumbers(t, b.Dir, 4, 6)
			ReceiveSums(t, a.Dir, 1, 6)
		})
	}
}

func TestACopyIsRefilledOnceTheAbsentHolderIsBack(t *testing.T) {
	testkit.Long(t)
	a, b, c := HoldersWithSums(t)
	c.Host.Stop()
	copied := runCopy(t, b, false)
	c.Run()
	a.Await("a majority", HasMajority)
	SendNumbers(t, a.Dir, 4, 6)
	copied.Await("three sound holders", Whole)
	ReceiveSums(t, copied.Dir, 1, 6)
}

func TestACopyOfALoneHolderGoesOnOnlyAsANewBody(t *testing.T) {
	t.Parallel()
	a := Mains(t, "a").Found("storage,sensor,display")
	a.Do("deploy", Sums)
	SendNumbers(t, a.Dir, 1, 3)
	old := a.Await("a majority", HasMajority).Body
	copied := runCopy(t, a, false)
	Expect(t, 0, "bodyline recover --keep-devices", "", "status", "--dir", copied.Dir)
	copied.Host.Stop()
	copied.Do("recover", "--yes", "--keep-devices")
	if copied.Run().Await("a majority", HasMajority).Body == old {
		t.Fatal("the copy has the identity of its original")
	}
	copied.Do("release", "--yes")
	SendNumbers(t, copied.Dir, 4, 6)
	ReceiveSums(t, copied.Dir, 1, 6)
}
