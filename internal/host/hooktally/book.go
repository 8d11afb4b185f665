// Package hooktally keeps, on one host, the count of the webhooks that one Body has not heard of.
//
// A device tells nobody what it was answered, and the Body may be unable to save anything just then. So the counts
// are kept in the host's folder until they are reported or dismissed. See journal/bugs/webhook-refusal-unseen.md.
package hooktally

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// writeGap is how long a higher count may wait to be written, so that no flood wears out a card.
const writeGap = time.Minute

// Sort says what became of some webhooks.
type Sort string

const (
	// Faulty ones were refused, and would be again.
	Faulty Sort = "faulty"
	// Unconfirmed ones were answered 503 or 504, and their devices may have sent them again.
	Unconfirmed Sort = "unconfirmed"
	// BadToken ones never reach the Body, or strangers could write to it.
	BadToken Sort = "bad_token"
)

// Tally counts the webhooks of one sort for one input.
type Tally struct {
	Sort  Sort   `json:"sort"`
	Count uint64 `json:"count"`
	// Last is the latest of them, and names the input. At is its time.
	Last record.Failure `json:"last"`
	At   time.Time      `json:"at"`
}

func (t Tally) matches(other Tally) bool {
	return t.Sort == other.Sort && t.Last.Component == other.Last.Component
}

// Book has a Body's tallies. It is safe for concurrent use.
type Book struct {
	// writing guards write. It is held from before a copy is taken, so that an older never replaces a newer.
	writing sync.Mutex
	write   func([]Tally)

	mu      sync.Mutex
	tallies []Tally
	// due runs while the tallies differ from those written.
	due       *time.Timer
	reporting bool
}

// Open makes a Book of the tallies that write was last given.
func Open(tallies []Tally, write func([]Tally)) *Book { return &Book{write: write, tallies: tallies} }

// Add counts one webhook. If that begins a tally, the caller should Flush. A crash may then lower the count, but not hide it.
func (b *Book) Add(sort Sort, last record.Failure) (began bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.touch()
	one := Tally{Sort: sort, Count: 1, Last: last, At: time.Now()}
	i := slices.IndexFunc(b.tallies, one.matches)
	if i < 0 {
		b.tallies = append(b.tallies, one)
		return true
	}
	one.Count += b.tallies[i].Count
	b.tallies[i] = one
	return false
}

// Clear takes tallies off that have been reported or dismissed. What has been added to them since stays.
func (b *Book) Clear(tallies ...Tally) {
	b.mu.Lock()
	for _, cleared := range tallies {
		if i := slices.IndexFunc(b.tallies, cleared.matches); i >= 0 {
			b.tallies[i].Count -= min(cleared.Count, b.tallies[i].Count)
			b.touch()
		}
	}
	b.tallies = slices.DeleteFunc(b.tallies, func(t Tally) bool { return t.Count == 0 })
	b.mu.Unlock()
	b.Flush()
}

func (b *Book) touch() {
	if b.due == nil {
		b.due = time.AfterFunc(writeGap, b.Flush)
	}
}

// Flush writes the tallies if they have changed.
func (b *Book) Flush() {
	b.writing.Lock()
	defer b.writing.Unlock()
	b.mu.Lock()
	due, tallies := b.due, slices.Clone(b.tallies)
	b.due = nil
	b.mu.Unlock()
	if due != nil {
		due.Stop()
		b.write(tallies)
	}
}

// Close writes for the last time.
func (b *Book) Close() {
	b.Flush()
	b.writing.Lock()
	defer b.writing.Unlock()
	b.write = func([]Tally) {}
}

// BadTokens lists those tallies of one input or, if that is "", of all.
func (b *Book) BadTokens(input string) []Tally {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(b.tallies), func(t Tally) bool {
		return t.Sort != BadToken || cmp.Or(input, t.Last.Component) != t.Last.Component
	})
}

// BeginReporting reports whether the caller is to call Unreported until that gives nothing. One caller does at a time.
func (b *Book) BeginReporting() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	idle := !b.reporting
	b.reporting = true
	return idle
}

// Unreported lists the tallies that the Body has yet to hear of.
func (b *Book) Unreported() []Tally {
	b.mu.Lock()
	defer b.mu.Unlock()
	list := slices.DeleteFunc(slices.Clone(b.tallies), func(t Tally) bool { return t.Sort == BadToken })
	b.reporting = len(list) > 0
	return list
}
