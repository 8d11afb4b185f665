package store

import (
	"bytes"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

func TestACheckpointsTableDoesNotReachOverOtherShares(t *testing.T) {
	s := mustOpen(t, t.TempDir(), Options{MarkerDir: t.TempDir()})
	check(t, s.Share(2).State.Write([]disk.Change{{Key: []byte("key"), Value: []byte("value")}}))
	check(t, s.state.Flush())
	levels, err := s.state.SSTables()
	check(t, err)
	if len(levels[0]) == 0 {
		t.Fatal("the flush made no table")
	}
	other := stateKey(1, nil)
	for _, table := range levels[0] {
		if lo, hi := table.Smallest.UserKey, table.Largest.UserKey; bytes.Compare(lo, other) < 0 && bytes.Compare(other, hi) < 0 {
			t.Errorf("a table runs from %q to %q", lo, hi)
		}
	}
}
