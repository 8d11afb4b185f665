package history

import (
	"cmp"
	"encoding/json"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"
)

var sampleLines = []string{
	"1\n1\n1\n-2.5e-7\ntrue\nfalse\n\"3\"\n[4]\nnull\n0\n0",
	"21.05\n21.1\n21\n21\n-3.25",
	"0.1234567890123456\n1e300\n-1e300\n9007199254740993",
	"4503599627370\n0.000001",
	`{"a":null,"b":2}` + "\n" + `{"a":1,"b":2}` + "\n" + `{"a":1,"c":2}` + "\n" + `{"c":3}` + "\n" + `{"a":31,"b":-0.5}`,
	`{"a.b":1,"a":{"b":2}}` + "\n" + `{"on":true,"a":{"b":3},"at":"12:01"}`,
	`{"` + strings.Repeat("long", maxFieldBytes) + `":1,"a":2}`,
	`"no number"`,
}

func blockOf(lines string) ([]reading, []byte, error) {
	readings := []reading{{0, []byte("null")}}
	for i, line := range strings.Split(lines, "\n") {
		if json.Valid([]byte(line)) {
			readings = append(readings, reading{int64(i/2) * 25_000, []byte(line)})
		}
	}
	block, err := packValues(readings)
	return readings, block, err
}

func FuzzAnExtractCountsAsItsValuesDo(f *testing.F) {
	for _, lines := range sampleLines {
		f.Add(lines, "", int64(0), int64(math.MaxInt64))
		f.Add(lines, "a", int64(25_000), int64(100_000))
	}
	f.Fuzz(func(t *testing.T, lines, only string, since, end int64) {
		readings, block, err := blockOf(lines)
		if err != nil {
			t.Skip("a number is out of range")
		}
		got, want := newTable(step{span: time.Minute}, time.UTC), newTable(step{span: time.Minute}, time.UTC)
		got.only, want.only = only, only
		var u unpacker
		err = cmp.Or(u.open(block), u.count(got, since, end))
		for _, r := range readings {
			if since <= r.at && r.at < end {
				err = cmp.Or(err, want.count(r))
			}
		}
		rows := func(t *table) map[string][]summary {
			byField := map[string][]summary{}
			for _, c := range t.columns {
				byField[c.field] = c.rows
			}
			return byField
		}
		if err != nil || got.full != want.full || !reflect.DeepEqual(rows(got), rows(want)) {
			t.Errorf("got %v, %v; want %v", rows(got), err, rows(want))
		}
	})
}

func FuzzADamagedBlockGivesAnErrorOrWholeRows(f *testing.F) {
	for _, lines := range sampleLines {
		_, block, _ := blockOf(lines)
		f.Add(block)
		f.Add(block[:len(block)/2])
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		var u unpacker
		minutes := newTable(step{span: time.Minute}, time.UTC)
		if u.open(block) != nil || u.count(minutes, earliest, latest) != nil {
			return
		}
		for _, c := range minutes.columns {
			for i, row := range c.rows {
				if row.count < 1 || i > 0 && row.start <= c.rows[i-1].start {
					t.Fatalf("%s has the rows %v", c.field, c.rows)
				}
			}
		}
	})
}
