package value

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

var rowSamples = [][2]string{
	{"int", "-70000"},
	{"string", `"größer als acht"`},
	{"{a = bool, b = float, c = int, d = string, e = string}", `{"a": true, "b": 1e308, "c": 9223372036854775807, "d": "k1", "e": "é"}`},
	{"{a = bool, b = float, c = int, d = string, e = string}", `{"a": true, "b": 1e308, "c": 300, "d": "` + strings.Repeat("d", 120) + `", "e": "twenty-one characters"}`},
	{"{a = int, b = list(int)}", `{"a": 1, "b": [2]}`},
}

func sampleRows(t testing.TB, sample [2]string, count int) (typ *Type, rows []byte) {
	typ, err := ParseType(sample[0])
	if err != nil {
		t.Fatal(err)
	}
	row, err := typ.FromJSON(nil, []byte(sample[1]))
	if err != nil {
		t.Fatal(err)
	}
	for range count {
		rows = wire.AppendBytes(rows, row)
	}
	return typ, rows
}

func checkSkipped(t *testing.T, typ *Type, rows []byte) (count int) {
	count, rest := typ.SkipRows(rows, len(rows), len(rows))
	r := wire.NewReader(rows)
	for range count {
		if row, marked := r.Marked(); marked || r.Err() != nil || typ.Validate(row) != nil {
			t.Fatalf("%v passed over %x in %x", typ, row, rows)
		}
	}
	if len(rest) != len(r.Rest()) {
		t.Fatalf("%v leaves %d bytes after %d rows of %x", typ, len(rest), count, rows)
	}
	return count
}

func TestOnlyValidRowsAreSkipped(t *testing.T) {
	random, skipped := rand.New(rand.NewPCG(1, 2)), 0
	for _, sample := range rowSamples {
		typ, rows := sampleRows(t, sample, 6)
		for range 3000 {
			at, was := random.IntN(len(rows)), byte(random.Uint32())
			rows[at], was = was, rows[at]
			skipped += checkSkipped(t, typ, rows[:len(rows)-random.IntN(3)])
			valid := true
			for row := range wire.Each(rows) {
				valid = valid && typ.Validate(row) == nil
			}
			if wire.Holds(rows, 6, len(rows)) && valid != (typ.ValidateRows(rows) == nil) {
				t.Fatalf("%v judges %x otherwise as a whole", typ, rows)
			}
			rows[at] = was
		}
	}
	if skipped == 0 {
		t.Error("no row was skipped")
	}
}

func FuzzSkipRows(f *testing.F) {
	var types []*Type
	for i, sample := range rowSamples {
		typ, rows := sampleRows(f, sample, 4)
		types = append(types, typ)
		f.Add(uint8(i), rows)
	}
	f.Fuzz(func(t *testing.T, i uint8, rows []byte) { checkSkipped(t, types[int(i)%len(types)], rows) })
}

// BenchmarkRows times what a client and its host do to each value of a wave.
func BenchmarkRows(b *testing.B) {
	type item struct {
		Hash, N, Route, Sender int64
		Key, Pad               string
	}
	typ, err := ParseType("{Hash = int, Key = string, N = int, Pad = string, Route = int, Sender = int}")
	if err != nil {
		b.Fatal(err)
	}
	bound, random, items, rows := Bind[item](typ), rand.New(rand.NewPCG(1, 2)), make([]item, 10_000), []byte(nil)
	for i := range items {
		items[i] = item{random.Int64N(1 << 31), int64(i), 7, 3, "k" + strconv.Itoa(random.IntN(1+random.IntN(200))), strings.Repeat("p", 28)}
	}
	for _, part := range []struct {
		name string
		run  func()
	}{
		{"encode", func() {
			rows = rows[:0]
			for i := range items {
				start := len(rows)
				rows, _ = bound.From(append(rows, 0), &items[i])
				rows = EndRow(rows, start, 1)
			}
		}},
		{"validate singly", func() {
			for row := range wire.Each(rows) {
				_ = typ.Validate(row)
			}
		}},
		{"validate", func() { _ = typ.ValidateRows(rows) }},
		{"decode", func() {
			for row := range wire.Each(rows) {
				_ = bound.To(&items[0], row)
			}
		}},
	} {
		part.run()
		b.Run(part.name, func(b *testing.B) {
			for n := 0; n < b.N; n += len(items) {
				part.run()
			}
		})
	}
}
