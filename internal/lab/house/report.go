package house

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/lab"
)

// Report is what a run measured.
type Report struct {
	Seed       uint64 `json:"seed"`
	Components int    `json:"components"`
	Devices    int    `json:"devices"`

	Steady *Stretch `json:"steady,omitempty"`
	// Syncs is those of the busiest disk in the steady run.
	Syncs   float64   `json:"syncs_per_day,omitempty"`
	Stalls  []Stretch `json:"stalls,omitempty"`
	Deploys []Stretch `json:"deploys,omitempty"`
	Refills []Stretch `json:"refills,omitempty"`
	Peak    float64   `json:"peak,omitempty"`
	Steps   []Stretch `json:"steps,omitempty"`

	Checked int64    `json:"checked"`
	Wrong   []string `json:"wrong"`
}

// Stretch describes the messages that were scheduled during one part of a run.
type Stretch struct {
	Name string  `json:"name"`
	Rate float64 `json:"rate"`
	// Took is the length of the stall, deploy or refill.
	Took lab.Millis `json:"took_ms,omitempty"`
	// Latency is of the answers that wait for no timer.
	lab.Latency
	// The others are late by the time from their message's scheduled moment, less their timer's length.
	TimerP50 lab.Millis `json:"timer_p50_ms"`
	TimerP99 lab.Millis `json:"timer_p99_ms"`
	// Micros is the hosts' CPU for each message, and PeakRSS the most that any host has had since its start.
	Micros  float64  `json:"cpu_us"`
	PeakRSS float64  `json:"peak_rss_mib"`
	Cost    lab.Cost `json:"cost"`
}

func (t *tally) stretch(name string, rate float64, cost lab.Cost) Stretch {
	s := Stretch{
		Name: name, Rate: rate, Cost: cost, Latency: lab.LatencyOf(&t.latency, &t.generator, t.expected),
		TimerP50: t.timers.Millis(0.5, t.timers.Total()), TimerP99: t.timers.Millis(0.99, t.timers.Total()),
	}
	s.Micros = 1e6 * cost.ServerCores * cost.Seconds / float64(max(s.Inputs, 1))
	for _, server := range cost.Servers {
		s.PeakRSS = max(s.PeakRSS, server.PeakRSS)
	}
	return s
}

func (r *Report) String() string {
	var t lab.Table
	t.Row("house", "%d components and %d devices, seed %d", r.Components, r.Devices, r.Seed)
	if s := r.Steady; s != nil {
		t.Row("latency", "p50 %v, p99 %v, worst %v, at %.0f events a second", s.P50, s.P99, s.Max, float64(s.Inputs)/s.Cost.Seconds)
		t.Row("timers", "late by p50 %v, p99 %v", s.TimerP50, s.TimerP99)
		t.Row("generator", "p99 %v behind schedule, %.2f cores", s.GeneratorP99, s.Cost.ClientCores)
		t.Row("CPU an event", "%.1f µs", s.Micros)
		t.Row("syncs a day", "%.0f on the busiest disk", r.Syncs)
		for _, server := range s.Cost.Servers {
			t.Row("  "+server.Name, "%v", server)
		}
	}
	for _, s := range slices.Concat(r.Stalls, r.Deploys, r.Refills) {
		t.Row(s.Name, "took %v; the worst answer %v; the largest host %.0f MiB", s.Took, s.Max, s.PeakRSS)
	}
	if len(r.Steps) > 0 {
		t.Row("highest rate", "%.0f events a second, with p99 within %v", r.Peak, heldP99)
	}
	t.Row("checked", "%d answers", r.Checked)
	for _, wrong := range r.Wrong {
		t.Row("wrong", "%s", wrong)
	}
	return t.String()
}
