package report

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAHistoryOnAFullDiskDropsNothingAndBlocksNoOtherInput(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d, fill := withHistory(Cramped(t, "small", 200), "16MiB")
	fill(10, "")
	d.LeaveFree(60 << 20)
	d.Await("the news of a full disk", func(s bodyline.Status) bool { return s.Members[0].Disk != "" })
	refusesOnlyItsHistory(d, 40)
}

// journal/bugs/history-drops-for-room.md
func TestOneShortHolderCostsAHistoryNothing(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a, fill := withHistory(NewDevice(t, "a"), "16MiB")
	b, c := NewDevice(t, "b").Join(a, "storage"), Cramped(t, "c", 200).Join(a, "storage")
	a.HeldBy("a", "b", "c")
	capped := func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Troubles, func(t bodyline.Trouble) bool { return t.Kind == "capped" })
	}
	fill(25, "")
	c.LeaveFree(70 << 20)
	a.Await("the cap", func(s bodyline.Status) bool {
		c.LeaveFree(70 << 20) // A checkpoint may have made room.
		return capped(s)
	})
	fill(10, "")
	keeps(a, 140)
	c.Kill()
	a.AwaitAway("c")
	fill(10, "")
	keeps(a, 180)

	// No member remembers what c said, unless it was saved.
	KillTogether(a, b)
	a.Run()
	b.Run()
	a.AwaitAway("c")
	fill(10, "")
	keeps(a, 220)

	Must(t, os.Remove(filepath.Join(c.SmallDisk, "photos")))
	c.Run()
	a.Await("the end of the warning", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 && !capped(s) })
	keeps(c, 220)
	c.Kill()
	a.AwaitAway("c")
	fill(10, "")
	keeps(a, 260)
}
