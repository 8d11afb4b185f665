package replica

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAPatchedSnapshotReadsAsIfItHadBeenWritten(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		key := func() []byte { return []byte{byte(random.IntN(24))} }
		draw := func(count int) (changes []disk.Change) {
			for range count {
				c := disk.Change{Key: key(), Value: key()}
				switch random.IntN(6) {
				case 0:
					c.Value = nil
				case 1:
					c.Value, c.End = nil, []byte{c.Key[0] + byte(random.IntN(7))}
				}
				changes = append(changes, c)
			}
			return changes
		}
		want, changes := testkit.Memory{}, draw(random.IntN(30))
		testkit.Must(t, want.Write(draw(40)))
		got := &patched{base: want.Snapshot()}
		testkit.Must(t, want.Write(changes))
		testkit.Must(t, got.Write(changes))
		for range 10 {
			lo, hi, most := key(), key(), 1+random.IntN(30)
			read := func(from disk.Reader) (seen [][]byte) {
				testkit.Must(t, from.Scan(lo, hi, func(key, value []byte) bool {
					seen = append(seen, slices.Concat(key, value))
					return len(seen) < most
				}))
				value, err := from.Get(lo)
				testkit.Must(t, err)
				return append(seen, value)
			}
			if got, want := read(got), read(want); !slices.EqualFunc(got, want, bytes.Equal) {
				t.Fatalf("seed %d: from %v to %v it has %v, not %v", seed, lo, hi, got, want)
			}
		}
	}
}
