package runner

import (
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/vm"
)

// rowSteps is the price of taking one value through a chain, besides its instructions.
const rowSteps = 8

// isClear reports whether a value could go through the whole chain without overtaking another.
func (c *chain) isClear() bool {
	for _, u := range c.units[1:] {
		if in := &u.inlets[0]; in.available() > 0 || in.window.shared != nil || !u.begun || !u.mayRun() || u.errand != nil || u.long {
			return false
		}
	}
	return true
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
	runner  *Runner
	machine *vm.Machine
	done    int
}

// run takes up to count values of the head's inlet through the chain, and at most share bytes. It
// stops before the first that needs ordinary calls, and returns how many it took, and their bytes.
func (c *chain) run(from *items, count uint64, share int) (done, bytes int) {
	r := c.units[0].runner
	w := wave{chainCode: c.current(), runner: r, machine: (*vm.Machine)(r.call.Evaluator())}
	for len(r.rows) < len(w.links) {
		r.rows = append(r.rows, nil)
	}
	w.machine.Start(w.Program)
	left := share
	w.take(from, count, &left)
	if w.done > 0 {
		c.ranIn = r.rounds
		w.deliver()
	}
	return w.done, share - left
}

func (w *wave) take(from *items, count uint64, share *int) {
	r, m, computing := w.runner, w.machine, false
	defer func() {
		if computing {
			_ = recover() // an ordinary call will fail in the same way, and say why
		}
	}()
	for steps := rowSteps + w.Length(); uint64(w.done) < count && *share > 0 && r.inTurn(); w.done++ {
		next := from.peek()
		if next.size > w.small {
			return
		}
		computing, m.Spent, m.Trail = true, 0, m.Trail[:0]
		if next.row == nil {
			m.Set(&w.value, next.value)
		} else if !m.Decode(w.layout, next.row, m.Arena) {
			return
		}
		for pc, request := m.Run(0); request != vm.Done; pc, request = m.Run(pc) {
			if !w.load(&w.loads[request]) {
				return
			}
		}
		computing = false
		for _, site := range m.Trail {
			w.commit(&w.sites[site], next.row)
		}
		from.skip()
		*share, r.work = *share-next.size-1, r.work+steps+int(m.Spent)+next.size/vm.BytesPerStep
	}
}

func (w *wave) load(l *keyLoad) bool {
	m, u := w.machine, l.unit
	if l.cell = u.find(m.Get(&l.key, nil).Text()); l.cell == noCell {
		w.runner.cache.missing = missing{} // the ordinary call asks for it
		return false
	}
	holds := u.cell(l.cell).holds
	switch m.Set(&l.found, value.Bool(holds != absent)); holds {
	case present:
		m.CopyFrom(u.registers(l.cell), l.layout)
	case packed:
		return m.Decode(l.layout, u.registers(l.cell).Values[0].Bytes(), m.Arena)
	}
	return holds != stale
}

func (w *wave) commit(site *chainSite, row []byte) {
	r, m := w.runner, w.machine
	site.passes++
	for _, i := range site.writes {
		rows := r.rows[i]
		if l := &w.links[i]; l.unchanged && row != nil {
			r.rows[i] = wire.AppendBytes(rows, row)
		} else {
			r.rows[i] = value.EndRow(m.Append(append(rows, 0), l.layout), len(rows), 1)
		}
		r.produced += len(r.rows[i]) - len(rows)
	}
	for i := range site.stores {
		l := &w.loads[site.stores[i].load]
		size, c := m.CopyTo(l.unit.registers(l.cell), site.stores[i].layout), l.unit.cell(l.cell)
		if c.holds = present; !c.dirty {
			r.produced += size + int(c.length)
			l.unit.changeCell(l.cell)
		}
	}
}

// deliver accounts for all that the wave has emitted, as if each unit had taken its values in turn.
func (w *wave) deliver() {
	r := w.runner
	for i := range w.links {
		l := &w.links[i]
		out, count := l.window, w.sites[l.site].passes
		if count == 0 {
			continue
		}
		if l.layout == nil {
			out.skip(count)
		} else {
			r.buffer = out.seal(out.sealed, r.buffer)
			r.buffer = append(r.buffer, r.rows[i]...)
			out.add(r.buffer[len(r.buffer)-len(r.rows[i]):], count)
			out.borrowed, r.rows[i] = out.borrowed+1, r.rows[i][:0]
		}
		out.fresh += count
		for _, in := range l.joined {
			in.cursor += uint64(count)
			in.unit.count(in, count)
		}
		if l.layout != nil {
			r.announce(out)
		}
	}
	for i := range w.sites {
		w.sites[i].passes = 0
	}
}

// catchUp follows an ordinary call of the head, and has the others take what that led to.
func (c *chain) catchUp() {
	r := c.units[0].runner
	defer func(end int) { r.turnEnd = end }(r.turnEnd)
	for _, u := range c.units[1:] {
		if len(u.waiting) > 0 && u.mayRun() && r.hasRoom() {
			r.lull(u)
			u.turn(roundBytes)
		}
	}
}
