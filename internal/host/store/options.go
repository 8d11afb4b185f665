package store

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/host/hardware"
	"github.com/hearthnet/bodyline/internal/host/loop"
)

// Options configures a Store. The zero value is right for a host.
type Options struct {
	// Logger receives warnings. The default discards them.
	Logger *slog.Logger
	// FS holds the files. The default is the operating system's.
	FS vfs.FS
	// Loop, if set, commits the log where the system lets it do so without blocking. Close it after the Store.
	Loop *loop.Loop
	// MarkerDir holds the count of completed syncs, outside the store's folder.
	// The default is a private folder in memory-backed storage.
	MarkerDir string
	// MachineDir describes the machine's hardware. The default is /sys.
	MachineDir string
	// Unpacked is for tests that start from an archive. A copy then counts only as touched, so it can be vouched for.
	Unpacked bool
	// MustExist keeps Open from founding a store in a folder that has none.
	MustExist bool
	// Scraps may be deleted to open the store on a full disk.
	Scraps Scraps
	// Version is the highest that any of the host's Bodies has reached. Nothing newer is written. The default is version.Newest.
	Version func() version.Number
	// Sectors, if set, lets a place that stays unreadable count as damage. Pass the same one when reopening.
	Sectors *Sectors

	// SyncDelay is added to every sync, to measure slow disks on a fast one.
	SyncDelay time.Duration
	// HoldUnsynced keeps writes in process memory until they are synced,
	// so that killing the process loses them as a power cut would.
	HoldUnsynced bool
	// Faults makes the disk misbehave on demand. Pass the same one when reopening.
	Faults *Faults

	// Tests shrink these, to fill files quickly.
	segmentSize, memTableSize uint32
	// Tests cannot mount images, so they say where a folder is.
	mountOf func(sys, folder string) hardware.Mount
	// Tests write sectors to files in memory.
	sectorWriter func(opts Options, sample string) (sectorWriter, int64, error)
}

func (o Options) withDefaults() Options {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.sectorWriter == nil {
		o.sectorWriter = newSectorWriter
	}
	if o.Version == nil {
		o.Version = func() version.Number { return version.Newest }
	}
	if o.mountOf == nil {
		o.mountOf = hardware.MountOf
	}
	if o.MarkerDir == "" {
		o.MarkerDir = defaultMarkerDir()
	}
	o.MachineDir = cmp.Or(o.MachineDir, "/sys")
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.Faults = cmp.Or(o.Faults, new(Faults))
	o.segmentSize = cmp.Or(o.segmentSize, 4<<20)
	o.memTableSize = cmp.Or(o.memTableSize, 1<<20)
	return o
}
