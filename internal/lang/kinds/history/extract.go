package history

import (
	"math"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// An extract has the numbers in a block's values, so that a chart need neither unpack nor parse their JSON.
// For each field it has the name, how many numbers there are, their scale, and two series: how far each number's
// reading is past the number's own position, and the numbers' digits.

// fieldNumbers is one field of an extract that is being made.
type fieldNumbers struct {
	field   string
	skipped []int64
	numbers []float64
}

// extractOf returns nil if the readings have more fields than a table takes, or one with a longer name.
func extractOf(readings []reading) ([]byte, error) {
	var fields []fieldNumbers
	var p picker
	known, fits := map[string]int{}, true
	for i, r := range readings {
		err := p.pick(r.text, func(field string, number float64) {
			n, found := known[field]
			if fits = fits && (found || len(fields) < maxFields && len(field) <= maxFieldBytes); !fits {
				return
			} else if !found {
				n, fields = len(fields), append(fields, fieldNumbers{field: strings.Clone(field)})
				known[fields[n].field] = n
			}
			f := &fields[n]
			f.skipped, f.numbers = append(f.skipped, int64(i-len(f.numbers))), append(f.numbers, number)
		})
		if err != nil || !fits {
			return nil, err
		}
	}
	extract := []byte{}
	for _, f := range fields {
		scale, digits := digitsOf(f.numbers)
		extract = wire.AppendUints(wire.AppendBytes(extract, f.field), uint64(len(digits)), uint64(scale))
		extract = wire.AppendBytes(wire.AppendBytes(extract, packSeries(f.skipped)), packSeries(digits))
	}
	return extract, nil
}

// digitsOf gives numbers as integers, at the first of the scales that loses nothing. Without one, it gives their bits.
func digitsOf(numbers []float64) (scale int, digits []int64) {
	for scale < len(scales) && slices.ContainsFunc(numbers, func(f float64) bool { return !fitsScale(f, scale) }) {
		scale++
	}
	digits = make([]int64, len(numbers))
	for i, f := range numbers {
		if digits[i] = int64(math.Float64bits(f)); scale < len(scales) {
			digits[i] = int64(math.Round(f * scales[scale]))
		}
	}
	return scale, digits
}

func numberOf(scale uint64, digits int64) float64 {
	if scale < uint64(len(scales)) {
		return float64(digits) / scales[scale]
	}
	return math.Float64frombits(uint64(digits))
}

// packSeries gives the difference of each from the one before. A difference of 0 is followed by how many more there are in a row.
func packSeries(series []int64) (data []byte) {
	var before int64
	for len(series) > 0 {
		n := 1
		if data = wire.AppendInt(data, series[0]-before); series[0] == before {
			for n < len(series) && series[n] == before {
				n++
			}
			data = wire.AppendUints(data, uint64(n-1))
		}
		before, series = series[0], series[n:]
	}
	return data
}

// unpackSeries uses the memory of series for one of this length.
func unpackSeries(series []int64, data []byte, length int) ([]int64, error) {
	in, last := wire.NewReader(data), int64(0)
	for series = series[:0]; in.More(); {
		change := in.Int()
		last += change
		if series = append(series, last); change == 0 {
			for range min(in.Small(), length-len(series)) {
				series = append(series, last)
			}
		}
	}
	if len(series) != length {
		return series, wire.ErrMalformed
	}
	return series, in.Err()
}

// countExtract adds the numbers of an open block to a table, if their times are from since up to end.
func (u *unpacker) countExtract(t *table, since, end int64) (err error) {
	in := wire.NewReader(u.extract)
	for in.More() {
		field, length, scale, skipped, digits := wire.View(in.Bytes()), min(in.Small(), maxValueBytes), in.Uint(), in.Bytes(), in.Bytes()
		if !t.wants(field) {
			continue
		}
		if u.skipped, err = unpackSeries(u.skipped, skipped, length); err != nil {
			return err
		}
		if u.digits, err = unpackSeries(u.digits, digits, length); err != nil {
			return err
		}
		var row *summary
		for i, skipped := range u.skipped {
			position := uint64(int64(i) + skipped)
			if position >= uint64(len(u.times)) {
				return wire.ErrMalformed
			}
			at, number := u.times[position], numberOf(scale, u.digits[i])
			switch one := (summary{at, 1, number, number, number}); {
			case at < since || at >= end:
			case row != nil && at < t.end: // It is in the same step as the one before.
				row.merge(one)
			default:
				row = t.add(field, one)
			}
		}
	}
	return in.Err()
}
