package main

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/lab"
)

// figures gathers what the runs have measured, for a table with a column for each system.
type figures struct {
	systems, names []string
	values         map[cell][]float64
}

type cell struct{ system, name string }

func (f *figures) add(system, name string, value float64) {
	if f.values == nil {
		f.values = map[cell][]float64{}
	}
	if !slices.Contains(f.names, name) {
		f.names = append(f.names, name)
	}
	f.values[cell{system, name}] = append(f.values[cell{system, name}], value)
}

func (f *figures) String() string {
	var table lab.Table
	table.Row("", "%s", strings.Join(f.systems, "\t"))
	for _, name := range f.names {
		var cells []string
		for _, system := range f.systems {
			cells = append(cells, spread(slices.Sorted(slices.Values(f.values[cell{system, name}]))))
		}
		table.Row(name, "%s", strings.Join(cells, "\t"))
	}
	return table.String()
}

func spread(sorted []float64) string {
	switch len(sorted) {
	case 0:
		return "-"
	case 1:
		return number(sorted[0])
	}
	return fmt.Sprintf("%s (%s-%s)", number(sorted[len(sorted)/2]), number(sorted[0]), number(sorted[len(sorted)-1]))
}

func number(value float64) string {
	switch {
	case math.IsInf(value, 1):
		return "never"
	case value < 100:
		return fmt.Sprintf("%.3g", value)
	}
	return fmt.Sprintf("%.0f", value)
}
