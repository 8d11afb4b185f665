package store

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

func TestOnlyLookupsFillTheCache(t *testing.T) {
	t.Parallel()
	const size, count = 4 << 10, 4 * sweptCacheSize / (4 << 10)
	s := mustOpen(t, testDir, Options{FS: vfs.NewMem(), MarkerDir: t.TempDir()})
	defer s.Close()
	state, value := s.Share(1).State, make([]byte, size)
	var changes []disk.Change
	for i := range uint32(count) {
		changes = append(changes, disk.Change{Key: binary.BigEndian.AppendUint32(nil, i), Value: value})
	}
	check(t, state.Write(changes))
	check(t, s.state.Flush())

	for range 2 {
		check(t, state.Scan(nil, nil, func(_, _ []byte) bool { return true }))
		if cached := s.state.cache.Size(); cached > sweptCacheSize {
			t.Errorf("a scan leaves %d KiB in the cache", cached>>10)
		}
		for _, change := range changes {
			_, err := state.Get(change.Key)
			check(t, err)
		}
		if cached := s.state.cache.Size(); cached < size*count/2 {
			t.Errorf("lookups leave only %d KiB in the cache", cached>>10)
		}
	}
}
