package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline"
)

func TestAHistoryOnAFullDiskDropsNothingAndBlocksNoOtherInput(t *testing.T) {
	t.Parallel()
	d, fill := withHistory(cramped(t, "small", 200), "16MiB")
	fill(10, "")
	d.leaveFree(60 << 20)
	d.await("the news of a full disk", func(s bodyline.Status) bool { return s.Members[0].Disk != "" })
	d.refusesOnlyItsHistory(40)
}

// journal/bugs/history-drops-for-room.md
func TestOneShortHolderCostsAHistoryNothing(t *testing.T) {
	t.Parallel()
	a, fill := withHistory(newDevice(t, "a"), "16MiB")
	b, c := newDevice(t, "b").join(a, "storage"), cramped(t, "c", 200).join(a, "storage")
	a.heldBy("a", "b", "c")
	capped := func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Troubles, func(t bodyline.Trouble) bool { return t.Kind == "capped" })
	}
	fill(25, "")
	c.leaveFree(70 << 20)
	a.await("the cap", func(s bodyline.Status) bool {
		c.leaveFree(70 << 20) // A checkpoint may have made room.
		return capped(s)
	})
	fill(10, "")
	a.keeps(140)
	c.kill()
	a.awaitAway("c")
	fill(10, "")
	a.keeps(180)

	// No member remembers what c said, unless it was saved.
	killTogether(a, b)
	a.run()
	b.run()
	a.awaitAway("c")
	fill(10, "")
	a.keeps(220)

	must(t, os.Remove(filepath.Join(c.smallDisk, "photos")))
	c.run()
	a.await("the end of the warning", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 && !capped(s) })
	c.keeps(220)
	c.kill()
	a.awaitAway("c")
	fill(10, "")
	a.keeps(260)
}
