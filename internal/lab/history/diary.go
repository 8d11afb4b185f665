package history

import (
	"cmp"
	"slices"
	"time"
)

// Diary follows one writer of the numbers 1, 2, 3 and so on. The program gives each that enters the next page, and keeps
// those entries in a history block. Readers, queries, traces and restored backups must all tell of the same diary.
type Diary struct {
	// Register has the newest number that the history block keeps.
	*Register

	saved numbers
	// newestSaved is the highest of those, and pages has each entry as it was first shown.
	newestSaved uint64
	pages       map[uint64]Entry
}

// Entry is one number on its page. Only a query of the Body's own history gives a Time.
type Entry struct {
	N, Page uint64
	Time    time.Time `json:"-"`
}

// Diary begins to follow one.
func (c *Checker) Diary(name string) *Diary {
	return &Diary{Register: c.Register(name), pages: map[uint64]Entry{}}
}

// Saved records that the writer was told that n is saved.
func (d *Diary) Saved(n uint64) {
	d.checker.mutex.Lock()
	defer d.checker.mutex.Unlock()
	d.saved.add(n, n)
	d.newestSaved = max(d.newestSaved, n)
}

// NewestSaved is the number up to which a backup that begins now must have the diary.
func (d *Diary) NewestSaved() uint64 {
	d.checker.mutex.Lock()
	defer d.checker.mutex.Unlock()
	return d.newestSaved
}

// Saw records an entry that someone has shown.
func (d *Diary) Saw(who string, e Entry) {
	d.checker.mutex.Lock()
	defer d.checker.mutex.Unlock()
	d.saw(who, e)
}

func (d *Diary) saw(who string, e Entry) {
	first, seen := d.pages[e.Page]
	switch {
	case e.N > d.written || d.never.has(e.N):
		d.checker.violate(Phantom, "%s has %d in %s, which was refused, lost or never sent", who, e.N, d.name)
	case seen && first.N != e.N:
		d.checker.violate(Disagreement, "%s has %d on page %d of %s, where %d was shown", who, e.N, e.Page, d.name, first.N)
	case first.Time.IsZero():
		d.pages[e.Page] = e
		d.shown.add(e.N, e.N)
	case !e.Time.IsZero() && !e.Time.Equal(first.Time):
		d.checker.violate(Disagreement, "%s dates page %d of %s %v, where %v was shown", who, e.Page, d.name, e.Time, first.Time)
	}
}

// Whole judges all that a history block was shown to keep at one moment, and returns the newest number.
// The entries may come in any order, since a query sorts by time, and the Body's time can be corrected.
func (d *Diary) Whole(who string, entries []Entry) (newest uint64) {
	d.checker.mutex.Lock()
	defer d.checker.mutex.Unlock()
	d.checker.summary.Queries++
	var last Entry
	for _, e := range slices.SortedFunc(slices.Values(entries), func(a, b Entry) int { return cmp.Compare(a.Page, b.Page) }) {
		if e.Page == last.Page || e.N <= last.N {
			d.checker.violate(Repeated, "%s has %d on page %d of %s, after %d on page %d", who, e.N, e.Page, d.name, last.N, last.Page)
			return last.N
		}
		gap := e.Page > last.Page+1
		for n := last.N + 1; n < min(e.N, d.written+1); n++ {
			gap = gap || d.saved.has(n)
		}
		if gap {
			d.checker.violate(Missing, "%s lacks what %s saved between %d on page %d and %d on page %d", who, d.name, last.N, last.Page, e.N, e.Page)
		}
		d.saw(who, e)
		last = e
	}
	return last.N
}

// Summed judges a summary of the pages' numbers, which must be that of the first so many.
func (d *Diary) Summed(who string, count int64, sum float64) {
	if sum != float64(count*(count+1)/2) {
		d.checker.Report(WrongResult, "%s sums %d pages of %s up to %v", who, count, d.name, sum)
	}
}

// Traced judges a trace: the entry that it explains, and the number that each of its steps is about.
func (d *Diary) Traced(who string, e Entry, steps []uint64) {
	d.checker.mutex.Lock()
	defer d.checker.mutex.Unlock()
	d.checker.summary.Traces++
	if d.saw(who, e); slices.ContainsFunc(steps, func(n uint64) bool { return n != e.N }) {
		d.checker.violate(WrongResult, "%s explains %d in %s by steps that are about %v", who, e.N, d.name, steps)
	}
}

// Restored judges the history of a Body that was recovered from a backup. The numbers up to due were saved before that began.
func (d *Diary) Restored(who string, due uint64, entries []Entry) {
	newest := d.Whole(who, entries)
	d.checker.mutex.Lock()
	defer d.checker.mutex.Unlock()
	if d.checker.summary.Restores++; newest < due {
		d.checker.violate(Missing, "%s has %s up to %d, though %d was saved before the backup began", who, d.name, newest, due)
	}
}
