package store

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

const (
	testDir    = "/host/data"
	testShares = 3
)

// failer is what testing.T and rapid.T have in common.
type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

func check(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// withSmallFiles runs test with options for a store in memory whose files fill quickly.
func withSmallFiles(t *testing.T, test func(t *testing.T, opts Options)) {
	t.Parallel()
	test(t, Options{
		FS: vfs.NewCrashableMem(), MarkerDir: t.TempDir(), Faults: new(Faults), segmentSize: 16 << 10, memTableSize: 64 << 10,
	})
}

// withBothSegments runs test for segments that are filled with zeros, written through the cache
// or as sectors, and then with entries padded so that segments grow frame by frame.
func withBothSegments(t *testing.T, test func(t *testing.T, opts Options, padding int)) {
	t.Parallel()
	t.Run("filled", func(t *testing.T) {
		withSmallFiles(t, func(t *testing.T, opts Options) { test(t, opts, 0) })
	})
	t.Run("sectors", func(t *testing.T) {
		withSmallFiles(t, func(t *testing.T, opts Options) { test(t, inSectors(t, opts), 0) })
	})
	t.Run("growing", func(t *testing.T) {
		withSmallFiles(t, func(t *testing.T, opts Options) {
			opts.segmentSize = 8 * bulkFrame
			test(t, opts, bulkFrame)
		})
	})
}

func mustOpen(t testing.TB, dir string, opts Options) *Store {
	t.Helper()
	s, err := Open(dir, opts)
	check(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func appendNow(log disk.Log, b disk.Batch) error {
	result := make(chan error, 1)
	log.Append(b, func(err error) { result <- err })
	return <-result
}

func noise(random *rand.Rand, size int) []byte {
	var seed [32]byte
	little.PutUint64(seed[:], random.Uint64())
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(data)
	return data
}

// batchOf has count entries of size bytes each, which depend only on the arguments.
func batchOf(first uint64, count, size int) disk.Batch {
	random := rand.New(rand.NewPCG(first, uint64(size)))
	b := disk.Batch{Meta: noise(random, 200)}
	for i := range uint64(count) {
		b.Entries = append(b.Entries, disk.Entry{Index: first + i, Term: 1, Type: uint8(i), Data: noise(random, size)})
	}
	return b
}

func sameEntry(a, b disk.Entry) bool {
	return a.Index == b.Index && a.Term == b.Term && a.Type == b.Type && bytes.Equal(a.Data, b.Data)
}

// shareModel is what one share should hold. Steps never change its slices or map in place.
type shareModel struct {
	meta []byte
	// entries[:trimmed] may be gone.
	entries []disk.Entry
	trimmed int
	state   map[string]string
}

type model [testShares]shareModel

// step is one call on a store, and the model after it.
type step struct {
	run   func(*Store) error
	after model
}

// nextStep draws a step. Share 0 is quiet, so that it pins old segments.
func (m model) nextStep(random *rand.Rand, padding int) step {
	id := 1 + random.Uint64N(testShares-1)
	if m[0].meta == nil || random.IntN(25) == 0 {
		id = 0
	}
	share := &m[id]
	var run func(*Store) error
	switch choice := random.IntN(40); {
	case choice == 0:
		*share = shareModel{}
		run = func(s *Store) error { return s.Drop(id) }
	case choice < 7:
		changes := share.write(random)
		run = func(s *Store) error { return s.Share(id).State.Write(changes) }
	case choice < 17 && len(share.entries)-share.trimmed > 1:
		share.trimmed += 1 + random.IntN(len(share.entries)-share.trimmed-1)
		index := share.entries[share.trimmed-1].Index
		run = func(s *Store) error { s.Share(id).Log.Trim(index); return nil }
	default:
		b := share.append(random, padding)
		run = func(s *Store) error { return appendNow(s.Share(id).Log, b) }
	}
	return step{run, m}
}

func (m *shareModel) append(random *rand.Rand, padding int) disk.Batch {
	b := disk.Batch{Meta: noise(random, 1+random.IntN(300)), Reset: random.IntN(15) == 0}
	if b.Reset {
		m.entries, m.trimmed = nil, 0
	}
	next, keep, count := 1+random.Uint64N(50), len(m.entries), random.IntN(4)
	if keep > 0 {
		if count > 0 && random.IntN(5) == 0 {
			keep = m.trimmed + random.IntN(keep-m.trimmed)
		}
		next = m.entries[0].Index + uint64(keep)
	}
	for i := range uint64(count) {
		size := padding + []int{0, 1, 300, 300, 2000, 2000, 5000, 5000, 9000, 20000}[random.IntN(10)]
		b.Entries = append(b.Entries, disk.Entry{Index: next + i, Term: random.Uint64(), Type: uint8(random.IntN(3)), Data: noise(random, size)})
	}
	m.meta, m.entries = b.Meta, slices.Concat(m.entries[:keep], b.Entries)
	return b
}

func (m *shareModel) write(random *rand.Rand) (changes []disk.Change) {
	state := map[string]string{}
	maps.Copy(state, m.state)
	key := func() []byte { return bytes.Repeat([]byte{byte(random.IntN(4) * 85)}, 1+random.IntN(3)) }
	if m.state = state; random.IntN(3) == 0 {
		changes = runOf(random, key(), 6, 6000)
		for _, change := range changes {
			state[string(change.Key)] = string(change.Value)
		}
		return changes
	}
	for range 1 + random.IntN(5) {
		change := disk.Change{Key: key()}
		switch random.IntN(8) {
		case 0:
			delete(state, string(change.Key))
		case 1:
			change.End = key()
			maps.DeleteFunc(state, func(k, _ string) bool { return k >= string(change.Key) && k < string(change.End) })
		default:
			change.Value = noise(random, 1+random.IntN(12000))
			state[string(change.Key)] = string(change.Value)
		}
		changes = append(changes, change)
	}
	return changes
}

// runOf sets ascending keys, as a copy of a state does.
func runOf(random *rand.Rand, prefix []byte, count, size int) (changes []disk.Change) {
	for i := range count {
		changes = append(changes, disk.Change{Key: fmt.Appendf(slices.Clip(prefix), "/%06d", i), Value: noise(random, size)})
	}
	return changes
}

// script is a seeded run of steps, after one that does nothing.
func script(seed uint64, length int) []step { return paddedScript(seed, length, 0) }

// paddedScript makes every entry larger by padding.
func paddedScript(seed uint64, length, padding int) []step {
	random := rand.New(rand.NewPCG(seed, 0))
	steps := []step{{run: func(*Store) error { return nil }}}
	for len(steps) <= length {
		steps = append(steps, steps[len(steps)-1].after.nextStep(random, padding))
	}
	return steps
}

// contents reads everything through the public calls.
func contents(s *Store) (m model, err error) {
	for id := range m {
		share := s.Share(uint64(id))
		meta, extents, err := share.Log.Load()
		m[id] = shareModel{meta: meta, state: map[string]string{}}
		if err == nil && len(extents) > 0 {
			m[id].entries, err = share.Log.Entries(extents[0].Index, extents[len(extents)-1].Index+1, math.MaxInt)
		}
		if err != nil {
			return m, err
		}
		described := func(x disk.Extent, e disk.Entry) bool {
			return x == disk.Extent{Index: e.Index, Term: e.Term, Size: len(e.Data)}
		}
		if !slices.EqualFunc(extents, m[id].entries, described) {
			return m, fmt.Errorf("share %d: Load and Entries disagree", id)
		}
		err = share.State.Scan(nil, nil, func(key, value []byte) bool {
			m[id].state[string(key)] = string(value)
			return true
		})
		if err != nil {
			return m, err
		}
	}
	return m, nil
}

func (m model) allows(got model) bool {
	for id, want := range m {
		gone := len(want.entries) - len(got[id].entries)
		if gone < 0 || gone > want.trimmed || !slices.EqualFunc(want.entries[gone:], got[id].entries, sameEntry) ||
			!bytes.Equal(want.meta, got[id].meta) || !maps.Equal(want.state, got[id].state) {
			return false
		}
	}
	return true
}

// holdsOneOf checks that s is as one of the steps left it.
func holdsOneOf(s *Store, steps []step) error {
	got, err := contents(s)
	if err == nil && !slices.ContainsFunc(steps, func(s step) bool { return s.after.allows(got) }) {
		return fmt.Errorf("the store matches none of the %d possible outcomes", len(steps))
	}
	return err
}

func runAll(t failer, s *Store, steps []step) {
	t.Helper()
	for _, step := range steps {
		check(t, step.run(s))
	}
}
