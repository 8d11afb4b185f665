package sim

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// bulkCrossings is how often a large value may have to cross one link: as it was sent, and as its host passed it on.
const bulkCrossings = 2

// bulkPath judges the first path of a program, whose values take a link longer than recovery may.
// In place of a new value within that time, it must be placed again, and get half of what the links
// could carry. The other path shares its hosts and links, and keeps the usual rule.
type bulkPath struct {
	*world
	output  string
	feeders []*sender
	// reached holds the last value of each sender that has arrived, and passed counts the large ones up to those.
	reached map[int64]int64
	passed  int
}

func (w *world) watchBulk() *bulkPath {
	reader := w.readers[0]
	b := &bulkPath{world: w, output: reader.request.Component, reached: map[int64]int64{}}
	b.feeders = filter(w.senders, func(s *sender) bool { return s.input == w.workload.Components[w.workload.Inputs[0]].Name })
	for _, s := range b.feeders {
		// A client does not take a host for lost because a value is long on its way.
		if b.reached[s.record.ID] = s.last; s.pinned == nil {
			s.pinned = pick(&w.timeline, w.members()...)
		}
	}
	reader.unhurried = true
	take := reader.take
	reader.take = func(seq uint64, chunk record.Chunk, v component.Value) {
		take(seq, chunk, v)
		value := w.delivery(seq, chunk, reader.of, v).Value
		for _, s := range b.feeders {
			if s.record.ID == value.Sender && value.N > b.reached[value.Sender] {
				b.passed += largeAmong(s, b.reached[value.Sender], value.N)
				b.reached[value.Sender] = value.N
			}
		}
	}
	w.checker.Stalled(b.output, true)
	return b
}

func largeAmong(s *sender, after, last int64) (count int) {
	for n := after + 1; n <= last; n++ {
		if len(s.record.Value(n).Pad) == bulkBytes {
			count++
		}
	}
	return count
}

// waiting counts the large values that have been offered and have not arrived.
func (b *bulkPath) waiting() (count int) {
	for _, s := range b.feeders {
		count += largeAmong(s, b.reached[s.record.ID], s.last)
	}
	return count
}

// topUp offers enough to keep the links full.
func (b *bulkPath) topUp() {
	for b.waiting() < 8 && !b.feeders[0].pipeline.Full() {
		b.feeders[0].produce()
	}
}

// thin thins the links to each of these sets of machines once.
func (b *bulkPath) thin(sets ...[]*machine) heal {
	var widen []heal
	for _, to := range sets {
		widen = append(widen, b.impair(b.machines, to, thinning))
	}
	return b.meter(thinRate/len(sets), all(widen...))
}

func (b *bulkPath) limitLinks(rate int) heal {
	b.linkRate = rate
	return b.meter(rate, func() { b.linkRate = 0 })
}

// meter requires, when the links widen, that the path has had its share of them.
func (b *bulkPath) meter(rate int, widen heal) heal {
	began, before := b.now, b.passed
	return b.bring("thin links", func() {
		// The first value crosses once for each host on its way, and to its reader, before any arrives.
		crossings := int((b.now-began)*time.Duration(rate)/time.Second)/bulkBytes - len(b.members()) - 1
		got := b.passed - before
		if possible := min(crossings/bulkCrossings, got+b.waiting()); 2*got < possible-1 {
			b.fail("%d large values arrived in %v, where the links could have carried %d", got, (b.now - began).Round(time.Second), possible)
		}
		widen()
	})
}

// recover requires that the small values flow, and that every component has a running host. Both have
// the same time, which starts again whenever the promises are reviewed.
func (b *bulkPath) recover() {
	for !b.placed() && b.recovery != nil {
		current := b.recovery
		b.await("every component to run again", history.RecoveryLimit, func() bool { return b.placed() || b.recovery != current })
	}
	b.world.recover()
}

func (b *bulkPath) placed() bool {
	plan := &b.newest.Plan
	for c := range plan.Placement {
		host, placed := plan.HostOf(c)
		if placed && !slices.ContainsFunc(b.fit(), func(m *machine) bool { return m.process.member.Self() == host }) {
			return false
		}
	}
	return true
}

// drain waits for all the large values.
func (b *bulkPath) drain() {
	b.draining = true
	b.checker.Stalled(b.output, false)
	b.review()
	for owed := b.owed(); owed > 0; owed = b.owed() {
		b.await("another large value to arrive", settleLimit, func() bool { return b.owed() != owed })
	}
	b.rest(0)
}

// owed counts the values that are saved and have not arrived, and the batches that are not yet saved.
func (b *bulkPath) owed() int64 {
	owed := b.checker.Outstanding()
	for _, s := range b.feeders {
		owed += s.last - s.told
	}
	return owed
}
