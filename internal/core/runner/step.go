package runner

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// keptBufferBytes is the most scratch space that is kept between steps, unless they are using it.
const keptBufferBytes = 1 << 20

// draft is the step that the current round is making.
type draft struct {
	step ledger.Step
	// buffer backs the step's values. Growing it leaves earlier slices valid.
	buffer []byte
}

// changes is one unit's share of the draft.
type changes struct {
	inStep      bool
	takenFrom   []*inlet
	dirtyCells  []int32
	dirtyTimers []*timer
	failed      int
	failures    []byte
}

func (u *unit) changeCell(id int32) {
	if c := u.cell(id); !c.dirty {
		c.dirty, u.dirtyCells = true, append(u.dirtyCells, id)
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
	if len(r.touched) == 0 {
		return
	}
	slices.SortFunc(r.touched, inGraphOrder)
	var bulk []byte
	if len(r.bulky) > 0 {
		bulk = r.setBulkAside()
	}
	if len(r.touched) > 0 {
		r.steps++
		size := r.Link.Step(r.compose(r.touched))
		r.unsaved, r.unsavedBytes = append(r.unsaved, size), r.unsavedBytes+size
	}
	if bulk != nil {
		r.Link.Ship(bulk)
	}

	r.step.Reset()
	r.touched = r.touched[:0]
}

// compose makes a step of these units' changes. It is valid until the next.
func (r *Runner) compose(units []*unit) *ledger.Step {
	step := &r.step
	step.Reset()
	step.Epoch, step.Host = r.Plan.Epoch, r.Host
	for _, u := range units {
		part := ledger.Part{Component: u.index, Version: u.version}
		r.addTakes(u)
		r.addEmissions(u)
		part.Bytes = r.addCells(u)
		r.addTimers(u, &part)
		step.Parts = append(step.Parts, part)
		if u.failed > 0 {
			step.Failed, step.Failures = step.Failed+u.failed, append(step.Failures, u.failures...)
			u.failed, u.failures = 0, nil
		}
		u.version++
		u.inStep = false
	}
	return step
}

func (r *Runner) addTakes(u *unit) {
	for _, in := range u.takenFrom {
		r.step.Takes = append(r.step.Takes, ledger.Take{Edge: in.edge, Count: in.taken})
		in.taken = 0
	}
	u.takenFrom = u.takenFrom[:0]
}

func (r *Runner) addEmissions(u *unit) {
	for _, w := range u.outlets {
		if w.fresh == 0 {
			continue
		}
		written := w.unconsumed()
		r.step.Emissions = append(r.step.Emissions,
			ledger.Emission{Stream: w.stream, Count: w.fresh, Written: written, Values: r.rowsAfter(w, w.last()-uint64(written))})
		w.fresh = 0
	}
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

func (r *Runner) addCells(u *unit) (growth int64) {
	for _, id := range u.dirtyCells {
		c, key := u.cell(id), r.keep(u.key(id))
		start, stored := len(r.buffer), 0
		if r.buffer = u.appendStored(r.buffer, id); c.holds != absent {
			stored = len(key) + len(r.buffer) - start
		}
		r.step.Writes = append(r.step.Writes, ledger.Write{Component: u.index, Key: key, Value: r.buffer[start:]})
		growth += int64(stored) - int64(c.stored)
		r.cache.bytes += max(stored, len(key)) - max(int(c.stored), len(key))
		if c.stored, c.step, c.dirty = int32(stored), r.steps, false; r.shipping {
			c.shipment = r.madeShipments
		}
		// Dropping stops well before the cache is full, since it pins the other cells until it is saved.
		if stored == 0 && u.whole && c.shipment <= r.savedShipments && r.cache.bytes < r.CacheBytes/2 {
			u.forget(id)
			u.dropped = r.steps
		}
	}
	u.dirtyCells = u.dirtyCells[:0]
	return growth
}

func (r *Runner) addTimers(u *unit, part *ledger.Part) {
	for _, t := range u.dirtyTimers {
		name := r.keep(t.name)
		start := len(r.buffer)
		if t.set {
			r.buffer = wire.AppendUints(wire.AppendInt(r.buffer, t.due), r.Plan.Epoch)
			part.Timers, part.Bytes = part.Timers+1, part.Bytes+int64(t.size())
		}
		if t.stored {
			part.Timers, part.Bytes = part.Timers-1, part.Bytes-int64(t.size())
		}
		r.step.Writes = append(r.step.Writes, ledger.Write{Component: u.index, Timer: true, Key: name, Value: r.buffer[start:]})
		t.stored, t.dirty = t.set, false
		u.tidyTimer(t)
	}
	u.dirtyTimers = u.dirtyTimers[:0]
}

func (r *Runner) keep(text string) []byte {
	r.buffer = append(r.buffer, text...)
	return r.buffer[len(r.buffer)-len(text):]
}
