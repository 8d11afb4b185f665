package runner

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// feedsPerWindow feeds get a whole window of credit each. More than that share it.
const feedsPerWindow = 16

// feeds fill the windows whose streams are written elsewhere, and those of readers that have fallen behind.
type feeds struct {
	// The shared windows' feeds have the first numbers, from 1, and last as long as the Runner.
	sharedFeeds []feed
	ownFeeds    map[uint64]*feed
	lastFeed    uint64
	credit      int // for each feed
}

type feed struct {
	window *window
	// needs is the memory that values are likely to need on their way from the window.
	needs  prefetch.List
	chunks uint64
}

func (r *Runner) openFeeds() {
	var windows []*window
	for stream := range r.graph.Streams {
		if w := r.shared[stream]; w != nil {
			windows = append(windows, w)
			if !w.local {
				r.sharedFeeds = append(r.sharedFeeds, feed{window: w})
			}
		}
	}
	r.credit = max(r.WindowBytes*feedsPerWindow/max(len(r.sharedFeeds), feedsPerWindow), r.WindowBytes/32)
	for _, f := range r.sharedFeeds {
		r.openFeed(f.window)
	}
	for _, w := range windows {
		r.separate(w, w.base)
	}
}

func (r *Runner) openFeed(w *window) {
	r.lastFeed++
	if w.feed = r.lastFeed; w.shared != nil {
		r.ownFeeds[w.feed] = &feed{window: w}
	}
	r.Link.Open(w.feed, w.stream, w.last()+1, r.credit)
}

// feedOf returns nil for one that is closed.
func (r *Runner) feedOf(number uint64) *feed {
	if number-1 < uint64(len(r.sharedFeeds)) {
		return &r.sharedFeeds[number-1]
	}
	return r.ownFeeds[number]
}

// Feeds reports whether Link.Open has asked for a feed, and Link.Close has not ended it.
func (r *Runner) Feeds(number uint64) bool { return r.feedOf(number) != nil }

// Feed takes values that Link.Open asked for. Their memory must never change.
func (r *Runner) Feed(number uint64, chunk record.Chunk) error {
	f := r.feedOf(number)
	if f == nil {
		return nil
	}
	w := f.window
	// Code is assembled, and lists grow, with the first values. After that they seldom move.
	if f.chunks++; f.chunks >= 4 && f.chunks&(f.chunks-1) == 0 {
		var needs prefetch.List
		w.listNeeds(&needs, 0)
		f.needs = slices.Clone(needs)
	}
	if f.needs.Fetch(); chunk.First != w.last()+1 {
		return fmt.Errorf("a feed went from value %d to %d", w.last(), chunk.First)
	}
	seq, shared := chunk.First, cmp.Or(w.shared, w)
	for count, origin := range chunk.Runs() {
		if origin = origin.Corrected(&r.Clock, chunk.Epoch); r.fine[r.graph.Owner(w.stream)] {
			origin = origin.Refined(seq) // its paths may not have met in the program that made it
		}
		w.runs.Note(seq, origin)
		if news := max(seq, shared.promised+1); news < seq+uint64(count) && !shared.local {
			surprise := origin.After(news - seq)
			if surprise.IsPassing() { // it would void every answer
				surprise = record.Through(surprise.Time - 1)
			}
			r.surprise.Lower(surprise)
		}
		seq, r.seen = seq+uint64(count), max(r.seen, origin.Now)
	}
	if !shared.local { // a reader's own feed may be ahead of the others'
		shared.promised = max(shared.promised, chunk.Last())
	}
	w.add(chunk.Values, chunk.Count)
	r.unblock()
	r.fed += chunk.Count
	r.announce(w)
	return nil
}
