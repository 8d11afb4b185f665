package runner

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/keytable"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// rowSteps is the price of taking one value through a chain, besides its instructions.
const rowSteps = 8

func (u *unit) leads() bool { return u.chain != nil && u.head }

// isClear reports whether a value could go through the whole chain without overtaking another.
func (c *chain) isClear() bool {
	if c.clear {
		return true
	}
	for _, u := range c.units[1:] {
		if in := &u.inlets[0]; in.available() > 0 || in.window.shared != nil || !u.begun || !u.mayRun() || u.errand != nil || u.long ||
			u.floor > c.units[0].clock {
			return false
		}
	}
	if c.current().fine && !c.keepsOrder() {
		return false
	}
	// What calls have emitted in this round goes ahead of what the chain will.
	r := c.runner
	for i := range c.code.links {
		if l := &c.code.links[i]; l.way != waits && l.window.fresh > 0 {
			r.addEmission(l.window)
			c.ranIn = r.rounds
		}
	}
	c.clear = true
	return true
}

// disturb comes before anything that uses a unit by itself, or may keep it from running in its chain.
func (u *unit) disturb() {
	if u == nil || u.chain == nil || !u.chain.clear {
		return
	}
	u.runner.endWave()
	u.chain.clear = false
	for i := range u.chain.code.links {
		if l := &u.chain.code.links[i]; l.unnoted > 0 {
			l.window.skip(l.unnoted)
			for _, in := range l.joined {
				in.cursor += l.unnoted
			}
			l.unnoted = 0
		}
	}
}

// current returns code that writes the streams which are now written.
func (c *chain) current() *chainCode {
	for i := 0; c.code != nil && i < len(c.code.links); i++ {
		if l := &c.code.links[i]; l.written != l.window.written() {
			c.code = nil
		}
	}
	if c.code == nil {
		c.code = c.assemble()
	}
	return c.code
}

// wave is values on their way through a chain.
type wave struct {
	*chainCode
	chain   *chain
	machine *vm.Machine
	from    items
	origins origins
	// It ends once it has done steps of work, or produced so many bytes.
	steps, room int
	// apart is set if it may be taken off the loop, where it can use only the keys that are cached.
	apart bool

	// rows gathers the values of each link, and runs their origins, counting from 1.
	rows                        [][]byte
	runs                        []record.Runs
	done, bytes, work, produced int
	// The present run of values has the origin, from when began were done.
	origin record.Origin
	began  int
	// open is set from when it has taken a value until it is delivered.
	open bool
	// fetched values have had their keys fetched.
	fetched int
	// refused is set if the next value needs ordinary calls.
	refused bool
	// told has the count and the time of each run, if the Runner has a Witness.
	told []Testimony
}

func (w *wave) begin(c *chain, from items, origins origins, steps, room int) {
	w.chainCode, w.chain, w.from, w.origins, w.steps, w.room = c.code, c, from, origins, steps, room
	w.done, w.bytes, w.work, w.produced, w.fetched, w.refused, w.told = 0, 0, 0, 0, 0, false, w.told[:0]
	for len(w.rows) < len(w.links) {
		w.rows = append(w.rows, nil)
	}
	for len(w.runs) < len(w.links) {
		w.runs = append(w.runs, nil)
	}
}

// run takes values of the head's inlet through the chain, and at most share bytes. It stops before the first that
// needs ordinary calls, and returns how many it took, and their bytes. The wave goes on with the head's other inlets, until endWave.
func (c *chain) run(from *items, origins *origins, share int) (done, bytes int) {
	r := c.runner
	w := &r.wave
	if w.chain != c {
		r.endWave()
	}
	w.begin(c, *from, *origins, r.turnEnd-r.work, r.room())
	w.take((*vm.Machine)(&r.call.evaluator), share)
	*from, *origins = w.from, w.origins
	w.charge()
	return w.done, w.bytes
}

func (r *Runner) endWave() {
	if r.draft != nil {
		r.wave.deliver()
	}
}

func (w *wave) take(m *vm.Machine, share int) {
	w.machine = m
	m.Start(w.Program)
	for {
		var count uint64
		if w.origin, count = w.origins.peek(); w.fine && count > 0 {
			count = w.inTurn(count)
		}
		if count == 0 {
			return
		}
		w.began, m.Now = w.done, w.chain.units[0].timeAt(w.origin.Now, w.chain.runner.now)
		w.relay(int(count), share)
		if w.takeRun(w.began+int(count), share); w.done == w.began {
			return
		}
		if w.chain.runner.Witness != nil {
			w.told = append(w.told, Testimony{Count: w.done - w.began, Now: w.origin.Now})
		}
		if w.origins.skip(uint64(w.done-w.began), &w.origin); w.fine {
			w.endRun()
		}
		for i := range w.sites {
			w.sites[i].through = 0
		}
		if w.done < w.began+int(count) {
			return
		}
	}
}

// relay takes up to count values all at once, if the chain only passes them on, as an output's host does.
func (w *wave) relay(count, share int) {
	rows, steps := w.from.rows, rowSteps+w.Length()
	if !w.Idle() || count < 2 || slices.ContainsFunc(w.sites[0].writes, func(i int) bool { return !w.links[i].unchanged }) {
		return
	}
	site := &w.sites[0]
	most := max(min(len(rows), share-w.bytes, (w.room-w.produced)/max(len(site.writes), 1)), 0)
	count, rest := w.of.SkipRows(rows[:most], min(count, (w.steps-w.work)/steps), min(w.small, w.tiny))
	if rows = rows[:most-len(rest)]; count == 0 {
		return
	}
	for _, i := range site.writes {
		w.runs[i].Note(uint64(site.passes+1), w.links[i].originAfter(w.origin))
		w.rows[i], w.produced = append(w.rows[i], rows...), w.produced+len(rows)
	}
	w.from.rows, w.done, w.bytes, w.work = w.from.rows[len(rows):], w.done+count, w.bytes+len(rows), w.work+count*steps+len(rows)/vm.BytesPerStep
	site.passes, site.through = site.passes+count, w.done
}

// takeRun goes on until so many values are done. They all have one time.
func (w *wave) takeRun(count, share int) {
	defer func() {
		if w.refused {
			_ = recover() // an ordinary call will fail in the same way, and say why
		}
	}()
	m := w.machine
	for steps := rowSteps + w.Length(); w.done < count && w.bytes < share && w.work < w.steps && w.produced < w.room; w.done++ {
		if w.done >= w.fetched && count > w.done+1 {
			w.fetchKeys(uint64(count - w.done))
		}
		row, size := w.from.peek()
		if w.refused, m.Spent, m.Trail = true, 0, m.Trail[:0]; size > w.small {
			return
		}
		if row == nil {
			m.Set(&w.value, w.from.made[0].value)
		} else if !m.DecodeRow(w.layout, row) {
			return
		}
		for pc, request := m.Run(0); request != vm.Done; pc, request = m.Run(pc) {
			if !w.load(&w.loads[request]) {
				return
			}
		}
		if size > w.tiny && !w.fits() || w.rivals != nil && m.PassedTwo(w.rivals) {
			return
		}
		w.refused = false
		for _, site := range m.Trail {
			w.commit(&w.sites[site], row)
		}
		w.from.skip()
		w.bytes, w.work = w.bytes+size+1, w.work+steps+int(m.Spent)+size/vm.BytesPerStep
	}
}

func (w *wave) load(l *keyLoad) bool {
	m, u := w.machine, l.unit
	key := m.Key(&l.key)
	if l.cell = u.cached(key); l.cell == keytable.NoCell && !w.apart {
		r := u.runner
		l.cell = u.find(key)
		r.cache.missing, w.steps = keytable.Missing{}, r.turnEnd-r.work // if it is missing, the ordinary call asks for it
	}
	if l.cell == keytable.NoCell {
		return false
	}
	holds := u.Cell(l.cell).Holds
	switch m.SetBool(&l.found, holds != keytable.Absent); holds {
	case keytable.Present:
		m.CopyFrom(u.Registers(l.cell), l.layout)
	case keytable.Packed:
		encoded := u.Registers(l.cell).Values[0].Bytes()
		return len(encoded) <= packedBytes && m.Decode(l.layout, encoded, m.Arena)
	}
	return holds != keytable.Stale
}

// fits reports whether all that the present value would write is small enough for an ordinary step.
func (w *wave) fits() bool {
	size := 0
	for _, site := range w.machine.Trail {
		for _, i := range w.sites[site].writes {
			size += w.machine.Size(w.links[i].layout)
		}
		for _, store := range w.sites[site].stores {
			size += w.machine.Size(store.layout)
		}
	}
	return size <= w.chain.runner.LargeBytes
}

func (w *wave) commit(site *chainSite, row []byte) {
	m := w.machine
	breaks := site.through == 0 || w.fine && site.through != w.done
	site.passes, site.through = site.passes+1, w.done+1
	for _, i := range site.writes {
		if breaks {
			w.runs[i].Note(uint64(site.passes), w.links[i].originAfter(w.origin.After(uint64(w.done-w.began))))
		}
		rows := w.rows[i]
		if l := &w.links[i]; l.unchanged && row != nil {
			w.rows[i] = wire.AppendBytes(rows, row)
		} else {
			w.rows[i] = value.EndRow(m.AppendAlong(append(rows, 0), l.layout, row), len(rows), 1)
		}
		w.produced += len(w.rows[i]) - len(rows)
	}
	for i := range site.stores {
		l := &w.loads[site.stores[i].load]
		size, c := m.CopyTo(l.unit.Registers(l.cell), site.stores[i].layout), l.unit.Cell(l.cell)
		if c.Holds = keytable.Present; !c.Dirty {
			w.produced += size + int(c.Length)
			l.unit.changeCell(l.cell)
		}
	}
}

// charge follows take, on the loop.
func (w *wave) charge() {
	r, head := w.chain.runner, w.chain.units[0]
	if w.from, w.origins.runs = (items{}), nil; w.done == 0 {
		return
	}
	if head.fine || head.keepsClock && head.clock != w.origins.clock {
		head.touch()
	}
	w.open, head.clock = true, w.origins.clock
	w.chain.ranIn, r.work, r.produced = r.rounds, r.work+w.work, r.produced+w.produced
}

// deliver accounts for all that the wave has emitted, as if each unit had taken its values in turn.
func (w *wave) deliver() {
	if !w.open {
		return
	}
	r := w.chain.runner
	w.open = false
	for i := range w.links {
		if l := &w.links[i]; w.sites[l.site].passes > 0 {
			rows := w.rows[i]
			if !w.apart { // its memory is used again within the round
				rows = wire.Keep(&r.buffer, rows)
			}
			r.emitWave(l, w.sites[l.site].passes, rows, w.runs[i])
			if w.rows[i], w.runs[i] = w.rows[i][:0], w.runs[i][:0]; l.route != nil {
				l.tellReaders()
			}
		}
	}
	for i := range w.loads {
		if u := w.loads[i].unit; len(u.dirtyCells) > 0 {
			u.touch()
		}
	}
	for i := range w.sites {
		w.sites[i].passes = 0
	}
}

func (r *Runner) emitWave(l *link, count int, rows []byte, rs record.Runs) {
	switch l.way {
	case passes:
		r.step.Passes = append(r.step.Passes, record.Pass{Stream: int(l.stream), Count: count})
		l.unnoted, r.calls, r.produced = l.unnoted+uint64(count), r.calls+count*len(l.joined), r.produced+1
	case leaves:
		origins := r.originsOf(int(l.stream), rs, 1, uint64(count))
		r.step.Emissions = append(r.step.Emissions, record.Emission{Stream: int(l.stream), Count: count, Written: count, Values: rows, Origins: origins})
		l.unnoted, r.produced = l.unnoted+uint64(count), r.produced+len(origins)
	case waits:
		out := l.window
		r.buffer = out.seal(out.sealed, r.buffer)
		for _, one := range rs {
			out.runs.Note(out.last()+one.First, one.Origin)
		}
		out.add(rows, count)
		out.borrowed, out.fresh, out.writer.emitted = out.borrowed+1, out.fresh+count, true
		out.writer.touch()
		for _, in := range l.joined {
			in.cursor += uint64(count)
			r.addTake(in, count)
		}
		r.announce(out)
	}
}

// catchUp follows an ordinary call of the head, and has the others take what that led to.
func (c *chain) catchUp() {
	r := c.runner
	defer func(end int) { r.turnEnd = end }(r.turnEnd)
	for _, u := range c.units[1:] {
		if len(u.waiting) > 0 && u.mayRun() && r.hasRoom() {
			r.lull(u)
			u.turn(roundBytes)
		}
	}
}
