package lab

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/hearthnet/bodyline/internal/lab/history"
)

// Table lays out named rows of text.
type Table struct{ rows strings.Builder }

// Row adds a row.
func (t *Table) Row(name, format string, args ...any) {
	fmt.Fprintf(&t.rows, "%s\t%s\n", name, fmt.Sprintf(format, args...))
}

// Verdict adds the rows that say what was checked, and what was wrong.
func (t *Table) Verdict(s history.Summary) {
	t.Row("inputs", "%d sent: %d saved, %d refused, %d lost, %d unknown", s.Sent, s.Saved, s.Refused, s.Lost, s.Unknown)
	t.Row("checked", "%d deliveries, %d tapped values, %d claims, %d plans, %d readings, %d effects, %d reads, %d HTTP requests",
		s.Delivered, s.Tapped, s.Claims, s.Plans, s.Readings, s.Effects, s.Reads, s.Requests)
	if s.Queries > 0 {
		t.Row("", "%d queries of a history, %d traces, %d restored backups", s.Queries, s.Traces, s.Restores)
	}
	if s.HeldBehind > 0 {
		t.Row("excused", "%d outputs were late, of %d that had to keep their order with another source's stuck values", s.HeldLate, s.HeldBehind)
	}
	t.Row("violations", "%d", s.Violations)
	for _, rule := range slices.Sorted(maps.Keys(s.ByRule)) {
		t.Row("  "+string(rule), "%d", s.ByRule[rule])
	}
	for _, violation := range s.First {
		t.Row("", "%v", violation)
	}
}

func (t *Table) String() string {
	var out strings.Builder
	w := tabwriter.NewWriter(&out, 0, 0, 3, ' ', 0)
	fmt.Fprint(w, t.rows.String())
	w.Flush()
	return out.String()
}

func (r *Report) String() string {
	var t Table
	t.Row("system", "%s, %s, %d cores", r.System, r.Conditions, r.Cores)
	t.Row("load", "%d × %s of %d components at %.0f inputs/s, seed %d", r.Bodies, r.Shape, r.Components, r.Rate, r.Seed)
	if s := r.Steady; s != nil {
		t.Row("latency", "p50 %v, p99 %v, p99.9 %v, max %v; %d missing", s.P50, s.P99, s.P999, s.Max, s.Missing)
		t.Row("generator", "p99 %v behind schedule", s.GeneratorP99)
		t.Row("CPU per input", "%.1f µs: servers %.1f, client %.1f", s.TotalMicros, s.ServerMicros, s.ClientMicros)
		t.Row("servers", "%.3f cores, %.0f context switches a second", s.Cost.ServerCores, s.Cost.Switches)
		t.Row("written", "%.0f bytes per input", s.Bytes)
		t.Row("needless replans", "%d in %.0f s", s.Replans, s.Cost.Seconds)
		for _, server := range s.Cost.Servers {
			t.Row("  "+server.Name, "%v", server)
		}
	}
	if idle := r.Idle; idle != nil {
		t.Row("idle", "%.4f cores, %.0f context switches a second, %d bytes written in %.0f s", idle.ServerCores, idle.Switches, idle.BytesWritten, idle.Seconds)
	}
	for _, loss := range r.Losses {
		name := fmt.Sprintf("%d × %s", len(loss.Trials), loss.Kind)
		t.Row(name, "recovery: median %v, worst %v", loss.Recovery.Median, loss.Recovery.Worst)
		t.Row("", "waiting for an input: median %v, worst %v", loss.InputWait.Median, loss.InputWait.Worst)
		t.Row("", "without that: median %v, worst %v", loss.Net.Median, loss.Net.Worst)
		t.Row("", "slowest delivery: median %v, worst %v", loss.Pause.Median, loss.Pause.Worst)
		t.Row("", "on its return: median %v, worst %v", loss.ReturnPause.Median, loss.ReturnPause.Worst)
	}
	if p := r.Peak; p != nil {
		t.Row("peak", "%.0f inputs/s", p.Rate)
		if s := p.Twice; s != nil {
			t.Row("twice the peak", "%.0f/s sent, %.0f/s saved (%.0f%% of the peak), %.0f/s refused, %.0f/s delivered, max %v, %d replans",
				s.SentRate, s.SavedRate, 100*s.SavedRate/p.Rate, s.RefusedRate, s.DeliveredRate, s.Max, s.Replans)
		}
	}
	t.Verdict(r.Summary)
	return t.String()
}
