package store

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// BenchmarkManyShares writes the checkpoints of a host with many busy Bodies. Each rewrites about
// half of its Body's small keys.
func BenchmarkManyShares(b *testing.B) {
	const shares, keys = 64, 25_000
	s := mustOpen(b, b.TempDir(), Options{MarkerDir: b.TempDir()})
	random, value := rand.New(rand.NewPCG(1, 2)), make([]byte, 12)
	checkpoint := func(share uint64) {
		var changes []disk.Change
		for key := range uint64(keys) {
			if random.IntN(2) == 0 {
				changes = append(changes, disk.Change{Key: binary.BigEndian.AppendUint64(nil, key), Value: value})
			}
		}
		check(b, s.Share(share+1).State.Write(changes))
	}
	for share := range uint64(2 * shares) {
		checkpoint(share % shares)
	}
	cpu, _ := usage()
	written := s.Stats().BytesWritten
	for b.Loop() {
		checkpoint(random.Uint64N(shares))
		time.Sleep(50 * time.Millisecond) // compactions that fall behind do less work
	}
	cpuAfter, _ := usage()
	count := float64(b.N * keys / 2)
	b.ReportMetric(float64((cpuAfter-cpu).Nanoseconds())/count, "cpu-ns/key")
	b.ReportMetric(float64(s.Stats().BytesWritten-written)/count, "file-B/key")
}
