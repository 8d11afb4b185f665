package lab

import (
	"fmt"
	"math"
	"strconv"
	"sync/atomic"
	"time"
)

// Millis is a time in milliseconds. It is infinite for a delivery that never came, and then null in JSON.
type Millis float64

// InMillis converts a duration.
func InMillis(d time.Duration) Millis { return Millis(d) / Millis(time.Millisecond) }

// Never is the latency of a value that was not delivered.
var Never = Millis(math.Inf(1))

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m == Never {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', 3, 64), nil
}

func (m Millis) String() string {
	switch {
	case m == Never:
		return "never"
	case m < 10:
		return fmt.Sprintf("%.2f ms", float64(m))
	case m < 100:
		return fmt.Sprintf("%.1f ms", float64(m))
	}
	return fmt.Sprintf("%.0f ms", float64(m))
}

// A trace keeps the worst latency of the inputs scheduled in each bin.
const (
	traceBin  = 5 * time.Millisecond
	traceBins = 2400
)

// Window measures the inputs that were scheduled during one stretch of time, whenever they arrive.
type Window struct {
	// opening is set until start is.
	opening atomic.Bool

	start, end time.Duration
	before     *Window

	trace []atomic.Int64

	// These are in microseconds. lateness is of the generator itself.
	latency, lateness Histogram
	// expected lies apart from what readers look at.
	expected atomic.Int64
}

func (w *Window) sent(due []time.Duration, deliveries []int, now time.Duration) {
	total := 0
	for _, n := range deliveries {
		total += n
	}
	w.expected.Add(int64(total))
	w.lateness.AddSince(due, now)
}

func (w *Window) delivered(due []time.Duration, now time.Duration) {
	w.latency.AddSince(due, now)
	for i := 0; i < len(due) && w.trace != nil; i++ {
		if bin := int((due[i] - w.start) / traceBin); bin < len(w.trace) {
			Raise(&w.trace[bin], int64(now-due[i]))
		}
	}
}

// Latency describes a Window. Deliveries that are Missing, because their input was refused or
// is still on its way, count as infinitely late.
type Latency struct {
	Inputs  int64  `json:"inputs"`
	Missing int64  `json:"missing"`
	P50     Millis `json:"p50_ms"`
	P99     Millis `json:"p99_ms"`
	P999    Millis `json:"p999_ms"`
	// Max is the slowest of the deliveries that did come.
	Max Millis `json:"max_ms"`
	// GeneratorP99 is how far behind its schedule the load was. It is part of the latency.
	GeneratorP99 Millis `json:"generator_p99_ms"`
}

// Latency reports on what has arrived so far.
func (w *Window) Latency() Latency { return LatencyOf(&w.latency, &w.lateness, w.expected.Load()) }

// LatencyOf sums up the microseconds by which deliveries, and the generator's inputs, were behind their schedule.
func LatencyOf(deliveries, generator *Histogram, expected int64) Latency {
	inputs := generator.Total()
	return Latency{
		Inputs: inputs, Missing: max(0, expected-deliveries.Total()),
		P50: deliveries.Millis(0.5, expected), P99: deliveries.Millis(0.99, expected),
		P999: deliveries.Millis(0.999, expected), Max: Millis(deliveries.Max()) / 1e3,
		GeneratorP99: generator.Millis(0.99, inputs),
	}
}

func (w *Window) missing() int64 { return max(0, w.expected.Load()-w.latency.Total()) }

// Millis returns a quantile of samples that are in microseconds.
func (h *Histogram) Millis(q float64, outOf int64) Millis { return Millis(h.Quantile(q, outOf) / 1e3) }
