package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/lab"
)

// sideBySide lays out reports of the same load, with a column for each.
func sideBySide(reports []*lab.Report) string {
	var names []string
	cells := map[string][]string{}
	for column, report := range reports {
		figures(report, func(name, format string, args ...any) {
			if cells[name] == nil {
				names, cells[name] = append(names, name), slices.Repeat([]string{"-"}, len(reports))
			}
			cells[name][column] = fmt.Sprintf(format, args...)
		})
	}
	var table lab.Table
	for _, name := range names {
		table.Row(name, "%s", strings.Join(cells[name], "\t"))
	}
	r := reports[0]
	return fmt.Sprintf("%d × %s of %d components at %.0f inputs/s, %s, %d cores, seed %d\n\n%v",
		r.Bodies, r.Shape, r.Components, r.Rate, r.Conditions, r.Cores, r.Seed, &table)
}

func figures(r *lab.Report, row func(name, format string, args ...any)) {
	row("", "%s", r.System)
	if s := r.Steady; s != nil {
		largest := 0.0
		for _, server := range s.Cost.Servers {
			largest = max(largest, server.RSS)
		}
		row("p50", "%v", s.P50)
		row("p99", "%v", s.P99)
		row("p99.9", "%v", s.P999)
		row("CPU per input", "%.1f µs", s.TotalMicros)
		row("  in the client", "%.1f µs", s.ClientMicros)
		row("written per input", "%.0f B", s.Bytes)
		row("largest RSS", "%.0f MiB", largest)
		row("needless replans", "%d", s.Replans)
	}
	if idle := r.Idle; idle != nil {
		row("idle", "%.4f cores", idle.ServerCores)
		row("  written", "%d B", idle.BytesWritten)
	}
	for _, loss := range r.Losses {
		row(fmt.Sprintf("%s, median", loss.Kind), "%v", loss.Recovery.Median)
		row(fmt.Sprintf("%s, worst", loss.Kind), "%v", loss.Recovery.Worst)
	}
	if p := r.Peak; p != nil {
		row("peak", "%.0f/s", p.Rate)
		if p.Twice != nil {
			row("  offered twice that", "%.0f/s", p.Twice.DeliveredRate)
		}
	}
	row("checked", "%d", r.Delivered)
	row("refused", "%d", r.Refused)
	row("violations", "%d", r.Violations)
}
