package ledger

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var alterations = flag.Int("alterations", 2, "alter records at this many places of each stored log")

// A leader judges a record without storing it, so whatever it accepts first meets the ledger after the commit, on every holder.
// The stored logs have every kind of record, with traces, deploys and the broker's keys.
func TestWhatALeaderAcceptsNoHolderStumblesOver(t *testing.T) {
	testkit.Long(t)
	paths, _ := filepath.Glob("testdata/*.verdicts")
	for _, path := range paths {
		for i, log := range readPacked[[]judgedLog](t, path) {
			t.Run(fmt.Sprint(filepath.Base(path), " ", i), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(*alterations) {
					log.alter(t, rand.New(rand.NewPCG(uint64(i), seed)))
				}
			})
		}
	}
}

// alter replays the log to a random place, and from there offers a leader variants of the records that follow.
// One holder gets its entries whole, and one without their spent values.
func (log judgedLog) alter(t *testing.T, random *rand.Rand) {
	place := random.IntN(len(log.Entries))
	whole, disk := log.upTo(t, place)
	lean, _ := log.upTo(t, place)
	if !whole.View.HasFormat3Rules() { // Today's leaders propose nothing before they have brought in their rules.
		return
	}
	term := log.Entries[place].Term
	tip := NewSpeculative(lean, term)
	var accepted [][]byte
	defer func() {
		if cause := recover(); cause != nil {
			panic(fmt.Sprintf("%v, with the records %.2000q", cause, accepted))
		}
	}()
	for _, entry := range log.Entries[place:min(place+12, len(log.Entries))] {
		if accepted = nil; len(entry.Data) == 0 {
			continue
		}
		data, err := whole.unpackOwn(entry.Data)
		if testkit.Must(t, err); data == nil {
			data = entry.Data
		}
		time, _, records := record.ReadEntry(data)
		tip.Time = max(tip.Time, time)
		for _, original := range append(slices.Collect(records), entry.Strays...) {
			for tries := random.IntN(8); tries >= 0; tries-- {
				rec := original
				if tries > 0 {
					rec = altered(random, original)
				}
				if _, rejection := tip.Apply(rec); rejection == nil {
					accepted = append(accepted, rec)
					break
				}
			}
		}
		for l, spent := range map[*Ledger][]record.Spent{whole: nil, lean: tip.EndEntry()} {
			l.Apply(l.Index+1, term, record.AppendRecords(record.BeginEntry(nil, tip.Time, 0), accepted, spent), func(_ record.Result, rejection *record.Rejection) {
				if rejection != nil {
					t.Fatalf("a holder rejects one of %.2000q: %v", accepted, rejection)
				}
			})
			if l.Mishap != nil || l.Err() != nil {
				t.Fatalf("%.2000q gives %+v and %v", accepted, l.Mishap, l.Err())
			}
		}
		tip.Tidy()
	}
	compareObservations(t, "without spent values", observe(lean), observe(whole))
	checkThatACheckpointKeepsAll(t, whole, disk)
}

func (log judgedLog) upTo(t *testing.T, place int) (*Ledger, testkit.Memory) {
	disk := maps.Clone(log.Disk)
	l, err := Open(disk, 0)
	testkit.Must(t, err)
	for _, entry := range log.Entries[:place] {
		l.Apply(l.Index+1, entry.Term, entry.Data, func(record.Result, *record.Rejection) {})
	}
	return l, disk
}

var jsonNumber = regexp.MustCompile(`[:,\[]-?\d+[,}\]]`)

// altered changes one number of a record.
func altered(random *rand.Rand, rec []byte) []byte {
	if numbers := jsonNumber.FindAllIndex(rec, -1); len(numbers) > 0 && random.IntN(4) > 0 {
		at, odd := numbers[random.IntN(len(numbers))], []string{"0", "1", "2", "3", "-1", "255", "65536", "2147483647", "9223372036854775807", "18446744073709551615"}
		return slices.Concat(rec[:at[0]+1], []byte(odd[random.IntN(len(odd))]), rec[at[1]-1:])
	}
	if rec = bytes.Clone(rec); len(rec) > 0 {
		at := random.IntN(1 + random.IntN(len(rec))) // Lengths and counts come early.
		rec[at] = []byte{rec[at] + 1, rec[at] - 1, 0, 1, 127, byte(random.Uint32())}[random.IntN(6)]
	}
	return rec
}
