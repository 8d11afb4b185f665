package liveness_test

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// trial runs a mesh without faults for a while, then silences a host: the first for half of the seeds.
func trial(s setting, d design, workEvery, calm time.Duration, seed uint64) (mistaken bool, noticed time.Duration, datagrams float64) {
	m := newMesh(s, d, workEvery, seed)
	m.run(calm + time.Duration(m.random.Int64N(int64(time.Second))))
	if datagrams = float64(m.datagrams) / calm.Seconds(); len(m.losses) > 0 {
		return true, 0, datagrams
	}
	return false, m.silence(int(seed % 2)), datagrams
}

// BenchmarkMesh gives the tables in journal/failure-detection.md. Each iteration is ten minutes of one seed.
func BenchmarkMesh(b *testing.B) {
	designs := map[string]design{"whole": {}, "no-probes": {noProbes: true}, "no-witnesses": {noWitnesses: true}}
	for name, d := range designs {
		for _, s := range settings {
			for _, every := range []time.Duration{0, 333 * ms, 5 * ms} {
				b.Run(fmt.Sprintf("%s/%s/%v", name, s.name, every), func(b *testing.B) {
					var times []time.Duration
					var mistakes, datagrams float64
					for seed := uint64(5000); b.Loop(); seed++ {
						mistaken, noticed, sent := trial(s, d, every, 10*time.Minute, seed)
						if mistaken {
							mistakes++
						} else {
							times, datagrams = append(times, noticed), datagrams+sent
						}
					}
					b.ReportMetric(0, "ns/op")
					if b.ReportMetric(mistakes, "mistaken-runs"); len(times) > 0 {
						slices.Sort(times)
						b.ReportMetric(float64(times[len(times)/2].Milliseconds()), "median-ms")
						b.ReportMetric(float64(times[len(times)-1].Milliseconds()), "worst-ms")
						b.ReportMetric(datagrams/float64(len(times)), "datagrams/s")
					}
				})
			}
		}
	}
}
