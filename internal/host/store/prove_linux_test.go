package store

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Only root could damage a disk beneath the cache, so this counts what a proof fetches from the disk.
// See journal/bugs/heir-with-damaged-manifest.md.
func TestAProofReadsTheDiskAndNotTheKernelsCache(t *testing.T) {
	const entries, size = 100, 10_000
	dir := t.TempDir()
	log := mustOpen(t, dir, Options{MarkerDir: t.TempDir()}).Share(0).Log
	check(t, appendNow(log, batchOf(1, entries, size)))
	fetched := func() int {
		var before, after unix.Rusage
		check(t, errors.Join(unix.Getrusage(unix.RUSAGE_SELF, &before), log.Prove(), unix.Getrusage(unix.RUSAGE_SELF, &after)))
		return 512 * int(after.Inblock-before.Inblock)
	}
	for _, path := range filesUnder(vfs.Default, dir) {
		if file, err := os.Open(path); err == nil { // the store may have renamed it
			check(t, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
		}
	}
	if fetched() < entries*size {
		t.Skip("this file system counts no reads from a disk")
	}
	if got := fetched(); got < entries*size {
		t.Errorf("the proof fetched only %d of %d bytes from the disk", got, entries*size)
	}
}
