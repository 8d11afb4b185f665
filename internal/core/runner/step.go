package runner

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/hearthnet/bodyline/internal/core/keytable"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/payload"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// keptBufferBytes is the most scratch space that a Runner keeps between steps.
const keptBufferBytes = 1 << 20

// draft is the step that the current round is making. Takes, passes and a chain's emissions join it
// as they happen, and what calls have changed at the end.
type draft struct {
	step record.Step
	// buffer backs the step's values. Growing it leaves earlier slices valid.
	buffer  []byte
	touched []*unit
	wave    wave
	// payloads has those that sources have parsed in the round.
	payloads payload.Trees
}

// Payloads lets the sources that get the same message share one parse of it.
func (c *call) Payloads() *payload.Trees {
	c.runner.payloads.Arena = &c.runner.arena
	return &c.runner.payloads
}

// A Runner has a draft only during a round. All share the same few, which so stay in the processor's cache.
var spareDrafts = sync.Pool{New: func() any { return new(draft) }}

func (d *draft) giveBack() {
	wire.Spoil(d.buffer)
	for _, rows := range d.wave.rows {
		wire.Spoil(rows)
	}
	if cap(d.buffer) > 2*stepBytes {
		d.buffer, d.wave.rows = nil, nil
	}
	d.step.Reset()
	d.payloads.Reset()
	d.payloads.Arena = nil
	clear(d.touched)
	d.buffer, d.touched, d.wave = d.buffer[:0], d.touched[:0], wave{rows: d.wave.rows, runs: d.wave.runs}
	spareDrafts.Put(d)
}

// changes is one unit's share of the draft.
type changes struct {
	// emitted is set if its outlets may have fresh values.
	inStep, emitted bool
	hasSkimmed      bool
	dirtyCells      []int32
	dirtyTimers     []*timer
	failed          int
	failures        []byte
	// counts and lastMessage become record.Part's Counts and Counted.
	counts      bool
	lastMessage []byte
}

func (u *unit) keepCounted(message []byte) {
	if u.counts, u.lastMessage = true, u.lastMessage[:0]; len(message) <= ledger.MaxHeardBytes {
		u.lastMessage = append(u.lastMessage, message...)
	}
}

func (u *unit) changeCell(id int32) {
	if c := u.Cell(id); !c.Dirty {
		c.Dirty, u.dirtyCells = true, append(u.dirtyCells, id)
	}
}

func (u *unit) changeTimer(t *timer) {
	if !t.dirty {
		t.dirty = true
		u.dirtyTimers = append(u.dirtyTimers, t)
	}
	u.touch()
}

// submit sends the round's work as one step, or as two if some of it is bulk.
func (r *Runner) submit() {
	slices.SortFunc(r.touched, inGraphOrder)
	var bulk []byte
	if len(r.bulky) > 0 {
		bulk = r.setBulkAside()
	}
	if len(r.touched)+len(r.step.Takes) > 0 {
		r.step.Version, r.step.Notes = r.firstVersion+r.steps, r.Tracer.Take(nil)
		r.steps++
		size := r.Link.Step(r.compose(r.touched))
		r.unsaved, r.unsavedBytes = append(r.unsaved, size), r.unsavedBytes+size
	}
	if bulk != nil {
		r.Link.Ship(bulk)
	}
}

// compose completes the draft's step with these units' changes.
func (r *Runner) compose(units []*unit) *record.Step {
	step := &r.step
	step.Epoch, step.Host = r.Plan.Epoch, r.Host
	for _, u := range units {
		if u.emitted {
			for _, w := range u.outlets {
				r.addEmission(w)
			}
		}
		part := record.Part{Component: u.index, Owed: len(u.turns) > 0 && !u.paid}
		if u.parts, u.paid = u.parts+1, false; part.Owed {
			u.parts = math.MinInt64
		}
		u.noteComposed()
		if u.keepsClock || u.clock == u.floor {
			part.Clock = u.clock
		}
		if u.keepsClock && u.live { // an edit may end that
			part.Clock = r.now - int64(r.Margin)
		}
		if u.fine && u.last.Seq != 0 {
			part.Last = u.last.Turn()
			part.Last.Led = max(u.led-u.last.Time, 0)
		}
		if len(u.pending) > 0 {
			part.Due = u.pending[0].order
		}
		if u.counts {
			part.Counts, part.Counted, u.counts = true, u.lastMessage, false
		}
		if u.hasSkimmed {
			r.addSkims(u)
		}
		r.addCells(u, &part)
		r.addTimers(u, &part)
		step.Parts = append(step.Parts, part)
		if u.failed > 0 {
			step.Failed, step.Failures = step.Failed+u.failed, append(step.Failures, u.failures...)
			u.failed, u.failures = 0, nil
		}
		u.inStep, u.emitted = false, false
	}
	if r.Witness != nil {
		r.Witness.Composed(step)
	}
	return step
}

// addTake has an inlet consume values.
func (r *Runner) addTake(in *inlet, count int) {
	r.calls += count
	const reach = 8 // where paths meet, a few edges take turns
	for n := len(r.step.Takes) - 1; n >= max(0, len(r.step.Takes)-min(reach, len(in.unit.inlets))); n-- {
		if r.step.Takes[n].Edge == in.edge {
			r.step.Takes[n].Count += count
			return
		}
	}
	r.step.Takes = append(r.step.Takes, record.Take{Edge: in.edge, Count: count})
}

// addEmission adds a window's fresh values.
func (r *Runner) addEmission(w *window) {
	if w.fresh == 0 {
		return
	}
	written := w.unconsumed()
	if n := len(w.made); n > 0 && w.writer.instance.Inbox != nil && w.made[n-1].size <= ledger.MaxHeardBytes && r.graph.HasReadings(w.stream) {
		written = max(written, 1) // for the owner to see
	}
	origins := r.originsOf(w.stream, w.runs, w.last()+1-uint64(written), w.last())
	r.step.Emissions = append(r.step.Emissions,
		record.Emission{Stream: w.stream, Count: w.fresh, Written: written, Values: r.rowsAfter(w, w.last()-uint64(written)), Origins: origins})
	w.fresh = 0
}

func (r *Runner) originsOf(stream int, rs record.Runs, first, last uint64) []byte {
	start := len(r.buffer)
	if r.graph.HasOrigins(stream) {
		r.buffer = rs.Append(r.buffer, first, last, r.Plan.Epoch)
	}
	return r.buffer[start:]
}

// rowsAfter returns a window's last values in one piece, and leaves none of them decoded.
func (r *Runner) rowsAfter(w *window, seq uint64) []byte {
	if seq == w.last() && len(w.made) == 0 {
		return nil
	}
	r.buffer = w.seal(seq, r.buffer)
	rest := w.after(seq)
	if len(rest.chunks) == 0 {
		return rest.rows
	}
	start := len(r.buffer)
	r.buffer = append(r.buffer, rest.rows...)
	for _, chunk := range rest.chunks {
		r.buffer = append(r.buffer, chunk.Values...)
	}
	return r.buffer[start:]
}

// written reports whether all of a local stream's values go into the log, whoever consumes them here.
func (w *window) written() bool { return w.remote || w.watched || w.strays > 0 }

// unconsumed counts the fresh values that someone may still need.
func (w *window) unconsumed() int {
	if w.written() {
		return w.fresh
	}
	var waiting uint64
	for _, in := range w.readers {
		if in.unit.stops > 0 {
			return int(min(uint64(w.fresh), w.last()-w.base)) // whatever it consumed is in a later step
		}
		waiting = max(waiting, in.available())
	}
	return int(min(waiting, uint64(w.fresh)))
}

func (r *Runner) addCells(u *unit, part *record.Part) {
	buffer := r.buffer
	for _, id := range u.dirtyCells {
		c, key := u.Cell(id), u.Key(id)
		buffer = append(wire.AppendBytes(buffer, key), 0)
		start, stored := len(buffer), 0
		if buffer = u.appendStored(buffer, id); c.Holds != keytable.Absent {
			stored = len(key) + len(buffer) - start
		}
		buffer = value.EndRow(buffer, start-1, 1)
		part.Bytes += int64(stored) - int64(c.Stored)
		r.cache.bytes += max(stored, len(key)) - max(int(c.Stored), len(key))
		if c.Stored, c.Step, c.Dirty = int32(stored), r.steps, false; r.shipping {
			c.Shipment = r.madeShipments
		}
		// Dropping stops well before the cache is full, since it pins the other cells until it is saved.
		if stored == 0 && u.whole && c.Shipment <= r.savedShipments && r.cache.bytes < r.CacheBytes/2 {
			u.forget(id)
			u.dropped = r.steps
		}
	}
	u.dirtyCells, part.StateWrites, r.buffer = u.dirtyCells[:0], buffer[len(r.buffer):], buffer
}

func (r *Runner) addTimers(u *unit, part *record.Part) {
	start := len(r.buffer)
	if len(u.dirtyTimers) > 0 {
		u.noteRewrite()
	}
	for _, t := range u.dirtyTimers {
		var room [6 * binary.MaxVarintLen64]byte
		stored := room[:0]
		if t.set {
			stored = appendLateness(wire.AppendUints(wire.AppendInt(stored, t.due), r.Plan.Epoch), t.late)
			t.saved = saveTimer(t.due, r.Plan.Epoch, t.late)
			part.Timers, part.Bytes = part.Timers+1, part.Bytes+int64(t.size())
		}
		if t.stored {
			part.Timers, part.Bytes = part.Timers-1, part.Bytes-int64(t.size())
		}
		r.buffer = wire.AppendBytes(wire.AppendBytes(r.buffer, t.name), stored)
		t.stored, t.dirty = t.set, false
		u.tidyTimer(t)
	}
	u.countTimers()
	u.dirtyTimers, part.TimerWrites = u.dirtyTimers[:0], r.buffer[start:]
}
