package store

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACopyIsWrittenOnceWithFewSyncs(t *testing.T) {
	const writes, each, valueBytes = 8, 1024, 4096
	opts := Options{FS: vfs.NewCrashableMem(), MarkerDir: t.TempDir()}
	s, random := mustOpen(t, testDir, opts), rand.New(rand.NewPCG(1, 2))
	want, before := model{1: {state: map[string]string{}}}, s.Stats()
	for i := range byte(writes) {
		changes := runOf(random, []byte{i}, each, valueBytes)
		for _, change := range changes {
			want[1].state[string(change.Key)] = string(change.Value)
		}
		check(t, s.Share(1).State.Write(changes))
	}
	after := s.Stats()
	if syncs, bytes := after.Syncs-before.Syncs, after.BytesWritten-before.BytesWritten; syncs > 7*writes || bytes > writes*each*valueBytes*11/10 {
		t.Errorf("32 MiB took %d syncs and %d MiB", syncs, bytes>>20)
	}
	check(t, s.Share(1).Log.Prove())
	opts.FS, opts.MarkerDir = crashed(opts.FS, 0, nil), t.TempDir()
	check(t, holdsOneOf(mustOpen(t, testDir, opts), []step{{after: want}}))
}
