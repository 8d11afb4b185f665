package history

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/go-faster/jx"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// State visits a history's keys from one up to another, in order, until visit returns false. It gives each
// value in its binary form, and both only for the call. All its calls see the same moment.
type State func(from, to string, visit func(name string, stored []byte) bool) error

// answerBytes bounds the values in one answer, as Query.Limit does their number.
const answerBytes = 4 << 20

// reader is a run of a Search. It reads key after key, and brings its end forward whenever
// it has more than an answer holds, so that it neither keeps nor unpacks much else.
type reader struct {
	Search
	state State
	from  tier
	err   error
	// The steps from the first time of gap up to its second are left out.
	gap [2]int64

	keys  []string
	found []entry
	bytes int
	// cut is set once the end has been brought forward. sifted entries, of siftedBytes, were then left.
	cut                 bool
	sifted, siftedBytes int

	// table has the present key's summaries, if the query has a step.
	table *table
	unpacker
	// These are the present key's open run.
	rows     []byte
	readings []reading
}

// entry is a point that may be in the answer. Those of one time are found in order of key, and then of field or arrival.
type entry struct {
	// Its start is the point's time. The rest is zero unless the query has a step.
	summary
	key int32
	// text is the value's JSON, or else the field of the summary.
	text string
}

func (r *reader) check(err error) {
	if r.err == nil && err != nil {
		r.err = err
	}
}

func (r *reader) scan(from, to string, visit func(name string, data []byte) bool) {
	if r.err != nil || from >= to {
		return
	}
	r.check(r.state(from, to, func(name string, stored []byte) bool {
		data, err := component.BytesType.Decode(stored)
		r.check(err)
		return r.err == nil && visit(name, data.Bytes())
	}))
}

func (r *reader) get(name string) (data []byte) {
	r.scan(name, name+"\x00", func(_ string, stored []byte) bool {
		data = bytes.Clone(stored)
		return false
	})
	return data
}

// listKeys adds those that have anything in a tier.
func (r *reader) listKeys(in tier) {
	end := string(rune(tierLetters[in] + 1))
	for from := tierLetters[in : in+1]; from != end; {
		start := from
		from = end
		r.scan(start, end, func(name string, _ []byte) bool {
			if r.keys = append(r.keys, keyIn(name)); in != runs {
				from = past(folder(in, keyIn(name)))
			}
			return in == runs
		})
	}
}

// readKeys finds the entries. Some of them may be past the end.
func (r *reader) readKeys() {
	if r.query.Key != nil {
		r.keys = []string{*r.query.Key}
	} else {
		r.listKeys(runs)
		r.listKeys(r.from)
		slices.Sort(r.keys)
		r.keys = slices.Compact(r.keys)
	}
	if !r.limited { // Each answer looks at every key, so shorter ones would make an export take the square of their number.
		r.query.Limit = max(r.query.Limit, len(r.keys))
	}
	if r.query.Step != "" {
		r.table = newTable(r.step, r.zone)
		if r.table.only = r.query.Field; r.from != values {
			r.table.known = map[int64][2]int64{}
		}
	}
	for k := range r.keys {
		if r.readKey(int32(k)); k == 0 { // Keys are mostly alike.
			r.found = slices.Grow(r.found, min((len(r.found)+1)*len(r.keys), r.query.Limit))
		}
	}
}

func (r *reader) readKey(k int32) {
	key := r.keys[k]
	take := func(one reading) error { return r.take(k, one) }
	if r.from == values {
		r.readValues(key, take)
	} else {
		r.readSummaries(key)
	}
	for _, one := range r.readRun(key) {
		if r.since <= one.at && one.at < r.end {
			r.check(take(one))
		}
	}
	if r.table != nil {
		r.takeTable(k)
	}
}

// readRun returns the values in a key's open run.
func (r *reader) readRun(key string) []reading {
	data := r.get(folder(runs, key))
	if data == nil {
		return nil
	}
	open, err := readRun(data)
	r.check(err)
	r.rows = r.rows[:0]
	r.scan(pieceKey(key, 0), pieceKey(key, open.pieces), func(_ string, piece []byte) bool {
		r.rows = append(r.rows, piece...)
		return true
	})
	if len(r.rows) != open.bytes {
		r.check(wire.ErrMalformed)
	}
	r.rows = append(r.rows, open.tail...)
	r.readings, err = appendReadings(r.readings[:0], r.rows)
	r.check(err)
	return r.readings
}

func (r *reader) readValues(key string, take func(reading) error) {
	r.scan(folder(values, key)+sortable(r.since), past(folder(values, key)), func(name string, block []byte) bool {
		if firstTime(block) < r.end {
			r.check(r.readBlock(block, take))
		}
		return timeIn(name) < r.end+dayMillis
	})
}

func (r *reader) readBlock(block []byte, take func(reading) error) error {
	if err := r.open(block); err != nil {
		return err
	} else if r.table == nil {
		return r.each(r.since, r.end, take)
	}
	defer r.boundTable()
	return r.count(r.table, r.since, r.end)
}

func (r *reader) readSummaries(key string) {
	first := floor(r.since-dayMillis, periodOf[r.from])
	r.scan(summariesKey(r.from, key, first), summariesKey(r.from, key, r.end), func(name string, block []byte) bool {
		r.check(eachSummary(block, func(field string, s summary) {
			if r.from == days { // One of another zone belongs to the day that has most of it.
				s.start += dayMillis / 2
			}
			if r.since <= s.start && s.start < r.end {
				r.table.add(field, s)
			}
		}))
		r.boundTable()
		return timeIn(name) < r.end
	})
}

// boundTable ends the search where one field alone has filled an answer.
func (r *reader) boundTable() {
	if r.table == nil {
		return
	}
	for _, c := range r.table.columns {
		if len(c.rows) > r.query.Limit {
			r.end, r.cut = min(r.end, c.rows[r.query.Limit].start), true
		}
	}
}

func (r *reader) take(k int32, one reading) error {
	if r.table != nil {
		return r.table.count(one)
	}
	if text := fieldOf(one.text, r.query.Field); text != nil && one.at < r.end { // The end may have moved within the block.
		r.keep(entry{summary: summary{start: one.at}, key: k, text: string(text)})
	}
	return nil
}

func (r *reader) takeTable(k int32) {
	columns := r.table.columns
	if r.table.columns, r.table.recent = nil, 0; r.table.full {
		r.check(ErrTooManyFields)
	}
	slices.SortFunc(columns, func(a, b column) int { return cmp.Compare(a.field, b.field) })
	for _, c := range columns {
		for i := 0; i < len(c.rows) && c.rows[i].start < r.end; i++ {
			if start := c.rows[i].start; start < r.gap[0] || start >= r.gap[1] {
				r.keep(entry{summary: c.rows[i], key: k, text: c.field})
			}
		}
		r.table.spare = append(r.table.spare, c.rows[:0])
	}
}

// ErrTooManyFields is the failure of a query that would have to leave some out.
var ErrTooManyFields = errors.New("a key has too many fields to sum up together, or one whose name is too long; ask for one field")

func (r *reader) keep(e entry) {
	r.found, r.bytes = append(r.found, e), r.bytes+len(e.text)
	if len(r.found) > 2*max(r.query.Limit, r.sifted) || r.bytes > 2*max(answerBytes, r.siftedBytes) {
		r.sift()
		r.found = slices.DeleteFunc(r.found, func(e entry) bool { return e.start >= r.end })
	}
}

// fieldOf returns the part of a value that a path of fields names, or nil.
func fieldOf(text []byte, path string) (part []byte) {
	if path == "" {
		return text
	}
	_ = jx.DecodeBytes(text).ObjBytes(func(d *jx.Decoder, name []byte) error { // What is no record has no field.
		inner, err := d.Raw()
		if rest, starts := strings.CutPrefix(path, wire.View(name)); starts && part == nil && (rest == "" || rest[0] == '.') {
			part = fieldOf(inner, strings.TrimPrefix(rest, "."))
		}
		return err
	})
	return part
}
