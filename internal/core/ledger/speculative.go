package ledger

import (
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/invariant"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/prefetch"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Speculative is the leader's Metadata, run ahead over the records that it has proposed. It holds the
// values of those records only until they are saved.
type Speculative struct {
	judge.Metadata
	handed handed
	// Handed is set from when a value enters an outbox until EndEntry.
	Handed bool

	// downFrom is when the Body is last known to have had a leader before this term, and downUntil its first plan.
	downFrom, downUntil view.Noted

	saved   *Ledger
	term    uint64
	tidied  uint64
	unsaved tail
	bulky   []bulkyChunk
	senders map[string]unsavedValue
	// entryBytes have been applied at entryTime.
	entryTime  int64
	entryBytes int
	touched    touched
	passing    passing
}

// NewSpeculative starts from a Ledger that has applied the whole log of the leader of this term.
func NewSpeculative(saved *Ledger, term uint64) *Speculative {
	t := &Speculative{saved: saved, term: term, downFrom: saved.Now()}
	t.Metadata = saved.Clone(unsavedShelf{t})
	return t
}

// Apply judges a record for the entry being built, whose time is Time, and advances by it if it
// is accepted. Only accepted records may be proposed, and the record must not change afterwards.
func (t *Speculative) Apply(record []byte) (record.Result, *record.Rejection) {
	if t.Time != t.entryTime { // an entry is likely to be as large as the one before
		if t.Prefetch(t.entryBytes) {
			t.unsaved.prefetch()
		}
		t.entryTime, t.entryBytes = t.Time, 0
	}
	t.entryBytes += len(record)
	result, rejection := t.Judge(t.term, record)
	if t.entryTime = t.Time; rejection == nil {
		t.noteAccepted(record)
	}
	if t.downUntil.At == 0 && t.View.Plan.Term == t.term {
		t.downUntil = t.Now()
	}
	return result, rejection
}

// WasLed says that the Body still had a leader at a time before this term, though it may have saved nothing.
func (t *Speculative) WasLed(at int64) { t.downFrom.At = max(t.downFrom.At, at) }

// DownFrom is when the Body is last known to have had a leader before this term.
func (t *Speculative) DownFrom() view.Noted { return t.downFrom }

// Down returns the time for which the Body had no leader before this term.
func (t *Speculative) Down() (from, until int64) {
	return t.Corrected(t.downFrom), t.Corrected(t.downUntil)
}

// Read returns the values of a stream from seq on, saved or not, as Ledger.Read does.
// It needs the speculative state and the saved ledger to have the same program.
func (t *Speculative) Read(stream int, seq uint64, maxBytes int, into []record.Chunk) []record.Chunk {
	if prefetch.Note(&t.Habit, &t.saved.Flows[stream].Head); seq <= t.saved.Flows[stream].Head {
		return t.saved.Read(stream, seq, maxBytes, into)
	}
	found, _ := t.unsaved.read(stream, seq, maxBytes, math.MaxInt, into)
	return found
}

// Touched returns the streams that have gained values since the last call.
func (t *Speculative) Touched() []int { return t.touched.take() }

// Tidy lets go of the values that have been saved.
func (t *Speculative) Tidy() {
	if t.tidied == t.saved.Index || t.Graph.Hash != t.saved.Graph.Hash {
		return
	}
	invariant.Check(t.View.Height >= t.saved.View.Height, "the tip is not behind the saved history")
	t.tidied = t.saved.Index
	t.Graph = t.saved.Graph // one copy is enough
	t.tidySenders()
	t.bulky = slices.DeleteFunc(t.bulky, func(c bulkyChunk) bool {
		saved := &t.saved.Flows[c.stream]
		return saved.ID == t.Flows[c.stream].ID && c.last <= saved.Head
	})
	t.unsaved.dropWhile(func(c *tailChunk) bool {
		// Two unsaved deploys can leave the same program, with a stream that starts again from 1.
		saved, ahead := &t.saved.Flows[c.stream], &t.Flows[c.stream]
		invariant.Check(saved.ID != ahead.ID || ahead.Head >= saved.Head, "the speculative state is not behind a saved stream")
		return saved.ID == ahead.ID && c.Last() <= saved.Head
	})
}

// Saved returns the Ledger that the Speculative runs ahead of.
func (t *Speculative) Saved() *Ledger { return t.saved }

// unsavedShelf is a Speculative as the judge sees it. It keeps only the values that components have yet to be fed.
type unsavedShelf struct{ *Speculative }

func (t unsavedShelf) AddChunk(stream int, chunk record.Chunk, last []byte) {
	t.notePassing(stream, &chunk, last)
	if t.noteBulk(stream, &chunk); t.Graph.IsOutbox(stream) && !t.Graph.IsBrokers(stream) { // The broker works ahead of the commit too.
		t.Handed = true
		return
	}
	t.unsaved.add(stream, chunk)
	t.touched.add(stream)
}

func (t unsavedShelf) Reshape(_ []byte, kept []int) {
	before := t.unsaved
	t.unsaved, t.touched = tail{}, touched{}
	moved := judge.Heirs(kept, len(before.newest)+slices.Max(kept)+1)
	for i := range t.bulky {
		t.bulky[i].stream = slices.Index(kept, t.bulky[i].stream)
	}
	t.bulky = slices.DeleteFunc(t.bulky, func(c bulkyChunk) bool { return c.stream == graph.None })
	before.dropWhile(func(c *tailChunk) bool {
		if moved[c.stream] != graph.None {
			t.unsaved.add(moved[c.stream], c.Chunk)
		}
		return true
	})
}

func (unsavedShelf) LetGo(blob.ID)                     {}
func (unsavedShelf) Leave(*judge.Carry)                {}
func (unsavedShelf) AddLink(record.Link)               {}
func (unsavedShelf) Write(uint64, *record.Part)        {}
func (unsavedShelf) KeepDoubt(int, uint64)             {}
func (unsavedShelf) ForgetDoubt(int, uint64)           {}
func (unsavedShelf) Requeue(int, uint64, record.Chunk) {}

func carryOver[T any](before []T, kept []int) []T {
	after := make([]T, len(kept))
	for i, old := range kept {
		if old != graph.None {
			after[i] = before[old]
		}
	}
	return after
}

// touched is a set of streams, in order of arrival.
type touched struct {
	list []int
	has  []bool
}

func (t *touched) add(stream int) {
	if stream >= len(t.has) {
		t.has = append(t.has, make([]bool, stream+1-len(t.has))...)
	}
	if !t.has[stream] {
		t.has[stream] = true
		t.list = append(t.list, stream)
	}
}

// take empties the set. The result is valid until the next add.
func (t *touched) take() []int {
	list := t.list
	for _, stream := range list {
		t.has[stream] = false
	}
	t.list = list[:0]
	return list
}

func (t *touched) retain(keep func(stream int) bool) {
	t.list = slices.DeleteFunc(t.list, func(stream int) bool {
		t.has[stream] = keep(stream)
		return !t.has[stream]
	})
}
