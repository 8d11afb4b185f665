package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var errWrongAnswer = errors.New("a wrong answer")

// readings are the ways to read a store. Each gets a store of its own, since the first to meet
// damage ends the store and so covers for the rest.
var readings = map[string]func(*Store, model) error{
	"gets":           readingState(gets, false),
	"snapshot gets":  readingState(gets, true),
	"snapshot scans": readingState(scans, true),
	"the log and scans": func(s *Store, want model) error {
		got, err := contents(s)
		if err == nil && !want.allows(got) {
			return errWrongAnswer
		}
		return err
	},
}

func readingState(read func(disk.Reader, map[string]string) error, fixed bool) func(*Store, model) error {
	return func(s *Store, want model) error {
		for id := range want {
			state := s.Share(uint64(id)).State
			from := disk.Reader(state)
			if fixed {
				from = state.Snapshot() // closed with the store
			}
			if err := read(from, want[id].state); err != nil {
				return err
			}
		}
		return nil
	}
}

func gets(from disk.Reader, want map[string]string) error {
	for _, key := range slices.Sorted(maps.Keys(want)) {
		if got, err := from.Get([]byte(key)); err != nil {
			return err
		} else if string(got) != want[key] {
			return fmt.Errorf("%w: %d bytes for a value of %d", errWrongAnswer, len(got), len(want[key]))
		}
	}
	return nil
}

func scans(from disk.Reader, want map[string]string) error {
	seen, wrong := 0, false
	err := from.Scan(nil, nil, func(key, value []byte) bool {
		seen, wrong = seen+1, wrong || string(value) != want[string(key)]
		return true
	})
	if wrong || err == nil && seen != len(want) {
		return errWrongAnswer
	}
	return err
}

// afterPowerCut returns files that hold tables, large values, a journal and segments. No marker
// or manifest knows how far they should reach, so a read that ends early has no witness.
func afterPowerCut(t *testing.T, opts Options) (*vfs.MemFS, model) {
	steps := script(11, 200)
	files, _ := filled(t, opts, steps, false)
	if !slices.ContainsFunc(filesUnder(files, testCurrent), func(path string) bool { return strings.HasSuffix(path, ".blob") }) {
		t.Fatal("no value is in a file of large values")
	}
	return files, steps[len(steps)-1].after
}

func openAndRead(opts Options, read func(*Store, model) error, want model) (setAside bool, err error) {
	s, err := Open(testDir, opts)
	if err != nil {
		return false, err
	}
	defer s.Close()
	if strings.Contains(s.Notice(), asidePrefix) {
		return true, nil
	}
	return false, read(s, want)
}

// An error that passes may cost the call, but no answer is wrong, and nothing is thrown away.
func TestAnErrorAtEachReadCostsNothing(t *testing.T) {
	testkit.Long(t)
	for name, read := range readings {
		t.Run(name, func(t *testing.T) {
			withSmallFiles(t, func(t *testing.T, opts Options) {
				files, want := afterPowerCut(t, opts)
				for at := int64(1); ; at += int64(stride) {
					var reads atomic.Int64
					var hit atomic.Pointer[errorfs.Op]
					sound := crashed(files, 0, nil)
					opts.MarkerDir, opts.FS = t.TempDir(), errorfs.Wrap(sound, errorfs.InjectorFunc(func(op errorfs.Op) error {
						if op.Kind.ReadOrWrite() == errorfs.OpIsRead && reads.Add(1) == at {
							hit.Store(&op)
							return syscall.EIO
						}
						return nil
					}))
					setAside, err := openAndRead(opts, read, want)
					if hit.Load() == nil {
						check(t, err)
						t.Logf("%d reads", at-1)
						return
					}
					if setAside || errors.Is(err, errWrongAnswer) || errors.Is(err, disk.ErrDamaged) {
						t.Errorf("an error at %v: set aside %v, %v", *hit.Load(), setAside, err)
						continue
					}
					opts.FS = sound
					if setAside, err := openAndRead(opts, readings["the log and scans"], want); setAside || err != nil {
						t.Errorf("the start after an error at %v: set aside %v, %v", *hit.Load(), setAside, err)
					}
				}
			})
		})
	}
}

func TestAFlippedBitInAnyBlockIsNeverRead(t *testing.T) {
	testkit.Long(t)
	for name, read := range readings {
		t.Run(name, func(t *testing.T) {
			withSmallFiles(t, func(t *testing.T, opts Options) {
				steps, random, noticed := script(11, 200), rand.New(rand.NewPCG(*crashSeed, 9)), 0
				files, trusted := filled(t, opts, steps, true)
				for _, path := range filesUnder(files, testCurrent) {
					whole := readWhole(t, files, path)
					// The steps shrink towards the end, where a table has its index and footer.
					for rest := len(whole); rest > 0; rest -= stride * (1 + random.IntN(min(rest, 8<<10))) {
						opts.FS, opts.MarkerDir = crashed(files, 0, nil), t.TempDir()
						flipped := slices.Clone(whole)
						flipped[len(whole)-rest] ^= 1 << random.IntN(8)
						check(t, writeFile(opts.FS, path, flipped))
						setAside, err := openAndRead(opts, func(s *Store, want model) error {
							if s.Share(0).Lineage != trusted {
								return disk.ErrDamaged
							}
							return read(s, want)
						}, steps[len(steps)-1].after)
						if setAside || errors.Is(err, disk.ErrDamaged) {
							noticed++
						} else if err != nil {
							t.Errorf("a flip in %s at %d: %v", path, len(whole)-rest, err)
						}
					}
				}
				if t.Logf("%d flips were noticed", noticed); noticed == 0 {
					t.Fail()
				}
			})
		})
	}
}

func TestOnlyALastingReadErrorOnAWorkingDriveIsDamageAndOnlyIfOthersCanRefill(t *testing.T) {
	testkit.Long(t)
	withSmallFiles(t, func(t *testing.T, opts Options) {
		files, want := afterPowerCut(t, opts)
		read, met := readings["the log and scans"], map[string]bool{}
		for _, path := range filesUnder(files, testCurrent) {
			for _, fault := range []string{"bad sector", "dead drive", "brief error", "only copy"} {
				var hit atomic.Bool
				sound := crashed(files, 0, nil)
				opts.Sectors = &Sectors{GiveUp: func(unreadable time.Duration) bool { return fault != "only copy" && unreadable >= time.Hour }}
				if fault != "brief error" {
					opts.Sectors.failing = map[string]*spell{path: {time.Now().Add(-time.Hour), time.Now()}}
				}
				opts.MarkerDir, opts.FS = t.TempDir(), errorfs.Wrap(sound, errorfs.InjectorFunc(func(op errorfs.Op) error {
					reads := op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileRead
					if reads && op.Path == path || fault == "dead drive" && hit.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
						hit.Store(true)
						return syscall.EIO
					}
					return nil
				}))
				setAside, err := openAndRead(opts, read, want)
				if !hit.Load() {
					continue
				}
				met[filepath.Ext(path)] = true
				if damage := setAside || errors.Is(err, disk.ErrDamaged); damage != (fault == "bad sector") {
					t.Errorf("%s, %s: set aside %v, %v", path, fault, setAside, err)
				} else if opts.FS = sound; !damage {
					if setAside, err := openAndRead(opts, read, want); setAside || err != nil {
						t.Errorf("the start after %s, %s: set aside %v, %v", path, fault, setAside, err)
					}
				}
			}
		}
		if !met[".seg"] || !met[".sst"] || !met[".blob"] {
			t.Errorf("only %v were read", met)
		}
	})
}

func TestBriefReadErrorsDoNotAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gap = 15 * time.Second
		var (
			sectors Sectors
			failing atomic.Bool
		)
		fail := func() time.Duration {
			sectors.mu.Lock()
			defer sectors.mu.Unlock()
			failing.Store(true)
			return sectors.note("file", failing.Load)
		}
		fail()
		time.Sleep(200 * time.Millisecond)
		failing.Store(false)
		time.Sleep(gap)
		if lasted := fail(); lasted != 0 {
			t.Errorf("a second error counts as one of %v", lasted)
		}
		time.Sleep(gap)
		if lasted := fail(); lasted != gap {
			t.Errorf("an error of %v counts as one of %v", gap, lasted)
		}
		time.Sleep(2 * sectorMemory) // after which nothing may be left watching
	})
}
