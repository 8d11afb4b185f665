package history

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Every change of state is written to the log whole, so a value goes to a short tail, and moves to larger
// things less and less often. The names in the state, where KEY has its length in front, are:
//
//	""                      the tally
//	r KEY                   the key's open run, with its tail
//	p KEY number            an earlier tail of that run: a piece
//	v KEY last-time number  a block of values, compressed
//	h KEY period            a block of hourly summaries
//	d KEY period            a block of daily summaries
//	q tier number           a ticket, which names a block, in the order in which they were made
//
// All times are in Unix milliseconds.

// tier is one of the forms in which a history keeps things.
type tier int

const (
	values tier = iota
	hours
	days
	runs
	tiers
)

const (
	tallyKey    = ""
	tierLetters = "vhdr"
	day         = 24 * time.Hour
	dayMillis   = int64(day / time.Millisecond)
)

// periodOf is how far past the time in its name a block reaches.
var periodOf = [...]int64{values: 1, hours: 2 * dayMillis, days: 32 * dayMillis}

func floor(n, unit int64) int64 { return n - (n%unit+unit)%unit }

func prefixed(letter byte, key string) string {
	return string(wire.AppendBytes(append(make([]byte, 0, 64), letter), key))
}

// folder starts the names of all that a tier has of one key.
func folder(in tier, key string) string { return prefixed(tierLetters[in], key) }

// sortable gives the bytes of a number, in an order that is the numbers' own.
func sortable(n int64) string { return string(binary.BigEndian.AppendUint64(nil, uint64(n)^1<<63)) }

// past follows every name in a folder.
func past(folder string) string { return folder + "\xff" }

func pieceKey(key string, number int) string { return prefixed('p', key) + string(rune(number)) }

func valuesKey(key string, last, number int64) string {
	return folder(values, key) + sortable(last) + sortable(number)
}

func summariesKey(in tier, key string, period int64) string {
	return folder(in, key) + sortable(period)
}

func ticketKey(in tier, number int64) string { return "q" + tierLetters[in:in+1] + sortable(number) }

// keyIn returns the KEY in a name.
func keyIn(name string) string {
	in := wire.NewReader([]byte(name[1:]))
	return string(in.Bytes())
}

// timeIn returns the time in a block's name.
func timeIn(name string) int64 {
	return int64(binary.BigEndian.Uint64([]byte(name[len(folder(values, keyIn(name))):])) ^ 1<<63)
}

// entryBytes is about what the Body counts for a key of state, beyond its name and data.
const entryBytes = 4

func weight(name string, data []byte) int64 { return int64(len(name) + len(data) + entryBytes) }

// runWeight is the most that a run and its timer take, so that the tally need not follow its tail.
func runWeight(name string) int64 { return 2*weight(name, nil) + pieceBytes + 32 }

// tally is what a history knows of itself as a whole.
type tally struct {
	tiers [tiers]queue
	// zone is that of the latest summaries. Those from before rezoned, unless that is 0, had another.
	zone    string
	rezoned int64
	// Only earlier releases set these: its size when a holder ran short of room, and how many values it has skipped since.
	ceiling, skipped int64
}

// queue describes one tier, whose tickets are numbered from first up to next.
type queue struct {
	first, next, bytes int64
	// Nothing has been dropped from complete on.
	complete int64
	// ahead, unless it is 0, is what complete was before the clock went far back. It counts again if the clock leaps past it.
	ahead int64
}

func (t *tally) bytes() (total int64) {
	for _, q := range t.tiers {
		total += q.bytes
	}
	return total
}

func (t *tally) encode() []byte {
	data := wire.AppendInt(wire.AppendBytes(make([]byte, 0, 96), t.zone), t.rezoned)
	data = wire.AppendInt(wire.AppendInt(data, t.ceiling), t.skipped)
	for _, q := range t.tiers {
		for _, n := range [...]int64{q.first, q.next, q.bytes, q.complete} {
			data = wire.AppendInt(data, n)
		}
	}
	if slices.ContainsFunc(t.tiers[:], func(q queue) bool { return q.ahead != 0 }) {
		for _, q := range t.tiers {
			data = wire.AppendInt(data, q.ahead)
		}
	}
	return data
}

func readTally(data []byte) (t tally, err error) {
	if len(data) == 0 {
		return t, nil
	}
	in := wire.NewReader(data)
	t.zone, t.rezoned, t.ceiling, t.skipped = wire.View(in.Bytes()), in.Int(), in.Int(), in.Int()
	for i := range t.tiers {
		t.tiers[i] = queue{first: in.Int(), next: in.Int(), bytes: in.Int(), complete: in.Int()}
	}
	if in.More() {
		for i := range t.tiers {
			t.tiers[i].ahead = in.Int()
		}
	}
	return t, in.Err()
}

// run is a key's newest values. Its pieces and then its tail hold rows: the time since the row before, and a value's JSON.
type run struct {
	last int64
	// Its pieces have so many bytes together.
	pieces, bytes int
	tail          []byte
}

func (r *run) add(at int64, text []byte) {
	tail := slices.Grow(slices.Clip(r.tail), len(text)+2*binary.MaxVarintLen64)
	r.tail, r.last = wire.AppendBytes(wire.AppendInt(tail, at-r.last), text), at
}

func (r *run) encode() []byte {
	data := wire.AppendInt(make([]byte, 0, 16+len(r.tail)), r.last)
	return append(wire.AppendUints(data, uint64(r.pieces), uint64(r.bytes)), r.tail...)
}

func readRun(data []byte) (run, error) {
	in := wire.NewReader(data)
	return run{in.Int(), in.Small(), in.Small(), in.Rest()}, in.Err()
}

// reading is one value, as JSON, and its time.
type reading struct {
	at   int64
	text []byte
}

func appendReadings(readings []reading, rows []byte) ([]reading, error) {
	in, at := wire.NewReader(rows), int64(0)
	for in.More() {
		at += in.Int()
		readings = append(readings, reading{at, in.Bytes()})
	}
	return readings, in.Err()
}
