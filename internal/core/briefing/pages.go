package briefing

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	// A page takes some milliseconds to read. The first comes with the start, and is smaller.
	pageBytes, firstPageBytes = 512 << 10, 128 << 10
	// Each timer counts for pagedTimerBytes, besides its name.
	pagedTimerBytes = 32
)

// TimersInPage is the most timers of one component that a page holds.
const TimersInPage = pageBytes/pagedTimerBytes + 1

// TimersInStart is about as many as come with a start, if their names have 32 bytes.
const TimersInStart = firstPageBytes / (2 * pagedTimerBytes)

// A page has at most keysInPage keys, whose states have about pageBytes together.
const keysInPage = 4096

// AskForTimers is the question for some of one component's timers, by name. It names that component at least twice, which no question for pages
// does. A leader of an earlier release takes it for one all the same, and so answers for the first few names, with pages that begin at them.
func AskForTimers(c int, names []string) []byte {
	question := wire.AppendUints(nil, AboutTimers)
	for i := range max(len(names), 2) {
		question = wire.AppendBytes(wire.AppendUints(question, uint64(c)), names[i%len(names)])
	}
	return question
}

// appendTimers answers a list of components, each with the name to go on from. Those with few timers go first.
func appendTimers(dst []byte, saved *ledger.Ledger, wanted *wire.Reader, room int) (answer []byte, ok bool) {
	type place struct {
		c    int
		from []byte
	}
	var places []place
	for wanted.More() {
		if places = append(places, place{wanted.Small(), wanted.Bytes()}); places[len(places)-1].c >= len(saved.Accounts) {
			return nil, false
		}
	}
	slices.SortStableFunc(places, func(a, b place) int { return cmp.Compare(saved.Accounts[a.c].Timers, saved.Accounts[b.c].Timers) })
	for byName := len(places) > 1 && places[0].c == places[1].c; len(places) > 0 && room > 0; places = places[1:] {
		var timers []ledger.Pair
		more := true
		if !byName {
			timers, more = saved.TimersFrom(places[0].c, places[0].from, 1+room/pagedTimerBytes, room)
		} else if stored := saved.Timer(places[0].c, places[0].from); stored != nil {
			timers = []ledger.Pair{{Key: places[0].from, Value: stored}}
		}
		dst = appendPairs(wire.AppendBool(wire.AppendUints(dst, uint64(places[0].c)), more), timers)
		for _, t := range timers {
			room -= pagedTimerBytes + len(t.Key)
		}
	}
	return dst, wanted.Err() == nil
}

// appendKeys answers with a page of one component's keys, from a given key on.
func appendKeys(dst []byte, saved *ledger.Ledger, wanted *wire.Reader) (answer []byte, ok bool) {
	c, from := wanted.Small(), wanted.Bytes()
	if wanted.Err() != nil || c >= len(saved.Accounts) {
		return nil, false
	}
	dst = wire.AppendUints(dst, uint64(c))
	for _, pair := range saved.StateFrom(c, from, keysInPage, pageBytes) {
		dst = wire.AppendBytes(dst, pair.Key)
	}
	return dst, true
}
