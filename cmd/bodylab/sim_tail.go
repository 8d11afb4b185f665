package main

import (
	"encoding/json"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/sim"
)

// recoveryTail is the distribution of one story's recovery times, in milliseconds.
type recoveryTail struct {
	times     lab.Histogram
	worstSeed uint64
}

func (t *recoveryTail) add(seed uint64, result sim.Result) {
	if result.Longest().Lasted.Milliseconds() > t.times.Max() {
		t.worstSeed = seed
	}
	for _, outage := range result.Recoveries {
		t.times.Add(outage.Lasted.Milliseconds())
	}
}

func (t *recoveryTail) MarshalJSON() ([]byte, error) {
	count := t.times.Total()
	return json.Marshal(struct {
		Count     int64   `json:"count"`
		P50       float64 `json:"p50_ms"`
		P99       float64 `json:"p99_ms"`
		P999      float64 `json:"p999_ms"`
		Worst     int64   `json:"worst_ms"`
		WorstSeed uint64  `json:"worst_seed"`
		Over3     int64   `json:"over_3s"`
		Over4     int64   `json:"over_4s"`
	}{
		count, t.times.Quantile(0.5, count), t.times.Quantile(0.99, count), t.times.Quantile(0.999, count),
		t.times.Max(), t.worstSeed, count - t.times.UpTo(3000), count - t.times.UpTo(4000),
	})
}
