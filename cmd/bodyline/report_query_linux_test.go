package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline"
)

func TestAHistoryOnAFullDiskBlocksNoInput(t *testing.T) {
	t.Parallel()
	d, fill := withHistory(cramped(t, "small", 200), "16MiB")
	before := fill(10, "")
	d.leaveFree(60 << 20)
	d.await("the news of a full disk", func(s bodyline.Status) bool { return s.Members[0].Disk != "" })
	if bytes := fill(10, "still kept"); max(bytes-before, before-bytes) > 512<<10 {
		t.Errorf("it went from %d to %d bytes", before, bytes)
	}
}

// journal/bugs/history-cap-rises.md
func TestHistoriesStayCappedUntilTheShortHolderHasRoom(t *testing.T) {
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
	c.kill()
	before := fill(1, "still kept")

	// No member remembers what c said, unless it was saved.
	b.kill()
	a.kill()
	a.run()
	b.run()
	a.awaitAway("c")
	if bytes := fill(10, "still kept"); bytes > before+1<<20 {
		t.Fatalf("it grew from %d to %d bytes while c was away", before, bytes)
	}
	a.await("the cap's trouble again", capped)

	must(t, os.Remove(filepath.Join(c.smallDisk, "photos")))
	c.run()
	a.await("the end of the cap", func(s bodyline.Status) bool { return s.Settled && !capped(s) })
	before = fill(1, "still kept")
	c.kill()
	a.awaitAway("c")
	if bytes := fill(10, "still kept"); bytes < before+1<<20 {
		t.Errorf("it went from %d to %d bytes, though c had room again", before, bytes)
	}
}
