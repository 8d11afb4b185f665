package store

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// BenchmarkLargeState reads and rewrites random keys of 4 KiB in 1 GiB of state, a checkpoint at a
// time, as the host of a fold does.
func BenchmarkLargeState(b *testing.B) {
	const keys, perCheckpoint = 1 << 18, 1 << 10
	s := mustOpen(b, b.TempDir(), Options{MarkerDir: b.TempDir()})
	state, random, value := s.Share(1).State, rand.New(rand.NewPCG(1, 2)), make([]byte, 4<<10)
	checkpoint := func() (changes []disk.Change) {
		for range perCheckpoint {
			changes = append(changes, disk.Change{Key: binary.BigEndian.AppendUint64(nil, random.Uint64N(keys)), Value: value})
		}
		return changes
	}
	for range keys / perCheckpoint {
		check(b, state.Write(checkpoint()))
	}
	var reading, longestWrite time.Duration
	cpu, _ := usage()
	written := s.Stats().BytesWritten
	for b.Loop() {
		changes, began := checkpoint(), time.Now()
		for _, change := range changes {
			_, err := state.Get(change.Key)
			check(b, err)
		}
		read := time.Now()
		check(b, state.Write(changes))
		reading, longestWrite = reading+read.Sub(began), max(longestWrite, time.Since(read))
	}
	cpuAfter, _ := usage()
	count := float64(b.N * perCheckpoint)
	b.ReportMetric(float64(reading.Microseconds())/count, "µs/read")
	b.ReportMetric(float64(longestWrite.Milliseconds()), "worst-write-ms")
	b.ReportMetric(float64((cpuAfter-cpu).Microseconds())/count, "cpu-µs/key")
	b.ReportMetric(float64(s.Stats().BytesWritten-written)/count/float64(len(value)), "file-B/B")
}
