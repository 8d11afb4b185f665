package history

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// These bound a block of summaries, which is rewritten whole.
const maxFields, maxFieldBytes = 256, 256

// summary describes the numbers of one field in one step.
type summary struct {
	start, count  int64
	min, max, sum float64
}

func (s *summary) merge(other summary) {
	s.count, s.min, s.max = s.count+other.count, min(s.min, other.min), max(s.max, other.max)
	if s.sum += other.sum; math.IsInf(s.sum, 0) {
		s.sum = math.Copysign(math.MaxFloat64, s.sum)
	}
}

// column is a field's summaries, in order of time.
type column struct {
	field string
	rows  []summary
}

// table gathers one key's numbers into steps.
type table struct {
	calendar
	columns []column
	// recent is the column last used. The fields of one value follow each other.
	recent int
	// only, unless it is empty, is the one field that counts, with those inside it.
	only string
	// spare is memory for the rows of columns to come.
	spare [][]summary
	// full is set once a field has been left out.
	full bool

	picker picker
}

func newTable(s step, zone *time.Location) *table {
	return &table{calendar: calendar{step: s, zone: zone}}
}

func (t *table) wants(field string) bool {
	rest, starts := strings.CutPrefix(field, t.only)
	return t.only == "" || starts && (rest == "" || rest[0] == '.')
}

// columnOf keeps no reference to field. It returns nil for one that is left out.
func (t *table) columnOf(field string) *column {
	if !t.wants(field) {
		return nil
	}
	for range t.columns {
		if c := &t.columns[t.recent]; c.field == field {
			return c
		}
		if t.recent++; t.recent == len(t.columns) {
			t.recent = 0
		}
	}
	if len(t.columns) == maxFields || len(field) > maxFieldBytes {
		t.full = true
		return nil
	}
	c := column{field: strings.Clone(field)}
	if last := len(t.spare) - 1; last >= 0 {
		c.rows, t.spare = t.spare[last], t.spare[:last]
	}
	t.recent, t.columns = len(t.columns), append(t.columns, c)
	return &t.columns[t.recent]
}

// put merges a summary with any that has the same start. It returns the row, until the next call, or nil if the field is left out.
func (t *table) put(field string, s summary) *summary {
	c := t.columnOf(field)
	if c == nil {
		return nil
	}
	i, found := len(c.rows), false
	if i > 0 && c.rows[i-1].start == s.start {
		i, found = i-1, true
	} else if i > 0 && c.rows[i-1].start > s.start {
		i, found = slices.BinarySearchFunc(c.rows, s.start, func(row summary, start int64) int { return cmp.Compare(row.start, start) })
	}
	if found {
		c.rows[i].merge(s)
	} else {
		c.rows = slices.Insert(c.rows, i, s)
	}
	return &c.rows[i]
}

// add puts a summary in the step in which it starts.
func (t *table) add(field string, s summary) *summary {
	s.start, _ = t.around(s.start)
	return t.put(field, s)
}

// count adds each number in a value.
func (t *table) count(r reading) error {
	return t.picker.pick(r.text, func(field string, n float64) { t.add(field, summary{r.at, 1, n, n, n}) })
}

// periods lists, in order, the starts of the periods of this length in which the table has anything.
func (t *table) periods(length int64) (starts []int64) {
	for _, c := range t.columns {
		for _, s := range c.rows {
			starts = append(starts, floor(s.start, length))
		}
	}
	slices.Sort(starts)
	return slices.Compact(starts)
}

// encode makes a block of a table whose steps start at whole seconds.
func (t *table) encode() (block []byte) {
	for _, c := range t.columns {
		block = wire.AppendUints(wire.AppendBytes(block, c.field), uint64(len(c.rows)))
		var before int64
		for _, s := range c.rows {
			block = wire.AppendUints(wire.AppendInt(block, (s.start-before)/1000), uint64(s.count))
			block, before = appendNumber(appendNumber(appendNumber(block, s.min), s.max), s.sum), s.start
		}
	}
	return block
}

func eachSummary(block []byte, visit func(field string, s summary)) error {
	in := wire.NewReader(block)
	for in.More() {
		field, start := wire.View(in.Bytes()), int64(0)
		for range in.Count() {
			start += 1000 * in.Int()
			visit(field, summary{start, int64(in.Uint()), readNumber(&in), readNumber(&in), readNumber(&in)})
		}
	}
	return in.Err()
}

// Most readings are short decimals. Those are stored as their digits, with the position in scales as the
// last three bits. Any other number has len(scales) there, and its own bits follow. Neither loses anything.
var scales = [...]float64{1, 10, 100, 1e3, 1e4, 1e5, 1e6}

func fitsScale(f float64, i int) bool {
	digits := math.Round(f * scales[i])
	return math.Abs(digits) < 1<<52 && digits/scales[i] == f
}

func appendNumber(dst []byte, f float64) []byte {
	for i, scale := range scales {
		if fitsScale(f, i) {
			return wire.AppendInt(dst, int64(math.Round(f*scale))<<3|int64(i))
		}
	}
	return wire.AppendUints(wire.AppendInt(dst, int64(len(scales))), math.Float64bits(f))
}

func readNumber(in *wire.Reader) float64 {
	if n := in.Int(); int(n&7) < len(scales) {
		return float64(n>>3) / scales[n&7]
	}
	return math.Float64frombits(in.Uint())
}
