package disk

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestARunningCopyIsReportedOnBothSides(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := NewDevice(t, "a").Found("storage")
	NewDevice(t, "b").Join(a, "storage")
	c, twin := NewDevice(t, "c").Join(a, "storage"), NewDevice(t, "twin")
	c.HeldBy("a", "b", "c")
	c.Host.Stop()
	Must(t, os.CopyFS(twin.Dir, os.DirFS(c.Dir)))
	c.Run().AwaitUp("a", "b")
	twin.Run("--listen", twin.Listen)
	reported := func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Troubles, func(t bodyline.Trouble) bool { return t.Kind == "copy" })
	}
	a.Await("the copy, in a healthy Body", func(s bodyline.Status) bool { return reported(s) && s.Survives == 1 })
	twin.Await("that it is a copy", reported)
	if text := twin.Do("status"); !strings.Contains(text, "stop the one") || strings.Contains(text, "vouch") || strings.Contains(text, "bodyline recover") {
		t.Errorf("the copy says:\n%s", text)
	}
}

// An image keeps every inode, so the folder itself stands for one. The third holder is away, as
// it would be across a split, with the original.
func TestAnImageOnOtherHardwareMakesNoMajority(t *testing.T) {
	t.Parallel()
	peer := NewDevice(t, "peer").Found("storage,sensor,display")
	away := NewDevice(t, "away").Join(peer, "storage")
	imaged := LabDevice(t, "imaged", 0).OnBoard("10a1").Join(peer, "storage")
	peer.Do("deploy", Sums)
	peer.Do("set", "strict-roll-call", "false") // or the wait for the third would cover for the signs
	imaged.Await("three holders", func(s bodyline.Status) bool { return s.Settled && len(s.Holders) == 3 })
	SendNumbers(t, imaged.Dir, 1, 3)
	imaged.Outlive(away)

	imaged.Kill()
	imaged.OnBoard("").Run().Await("trust, with no sign to go by", func(s bodyline.Status) bool { return s.Majority })
	SendNumbers(t, imaged.Dir, 4, 6)

	for range 2 { // a restart does not clear the doubt
		imaged.Kill()
		imaged.OnBoard("10b2").Run().Await("doubt", func(s bodyline.Status) bool { return isACopy(s) && !s.Majority })
		peer.Await("no majority", func(s bodyline.Status) bool { return !s.Majority })
	}

	Expect(t, 1, "cannot be vouched for", "", "vouch", "--dir", imaged.Dir)
	away.Run()
	imaged.Await("three sound holders", Whole)
	imaged.Kill()
	imaged.Run().Await("trust in the new hardware", func(s bodyline.Status) bool { return s.Majority && s.Disk == "" })
	SendNumbers(t, imaged.Dir, 7, 9)
	ReceiveSums(t, peer.Dir, 1, 9)
}
