package runner

import (
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/keytable"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/tracer"
)

// isTraced reports whether the next value needs an ordinary call, for its note. A chain makes none, and has no waits or slots to leave a gap in.
func (in *inlet) isTraced() bool {
	return in.unit.runner.Tracer.Wants(&in.meter, in.unit.runner.now, in.available())
}

func (in *inlet) valueType() *component.Type {
	if in == nil {
		return nil
	}
	return in.window.valueType
}

// trace tells the Tracer of a call that will not be made again.
func (c *call) trace(err error, in *inlet, v *item) {
	r, u := c.runner, c.unit
	if r.Witness != nil {
		c.testify(in)
	}
	if in == nil {
		r.Tracer.Count(&u.meter, r.now, 1, false)
	}
	if in == nil && !r.Tracer.Wants(&u.meter, r.now, 0) || in != nil && !in.isTraced() {
		r.Tracer.Skip(u.index)
		return
	}
	told := r.Tracer.Open(tracer.Call{Component: u.index, Time: c.now, Type: in.valueType(), Err: err})
	if in != nil {
		told.Input, told.Seq, told.Row, told.Value = in.input, in.cursor+1, v.row, v.value
	} else if c.ringing {
		told.Rang = &c.timer
	} else if told.Primed = u.unprimed && len(u.inlets) > 0; told.Primed && len(c.emitted) == 1 && r.graph.Components[u.index].Edge == shape.Output {
		made := c.emitted[0].made
		told.Handed = &made[len(made)-1].value
	}
	if c.found != keytable.NoCell && u.Cell(c.found).Holds != keytable.Stale {
		told.State, told.Packed, told.HasState = u.load(c.found, &r.arena)
	}
	for _, e := range c.emitted {
		told.Emitted(e.stream-r.graph.Nodes[u.index].Out, e.seq)
	}
	for _, undo := range c.cells {
		told.Wrote(u.Key(undo.id), u.Cell(undo.id).Holds != keytable.Absent)
	}
	for _, undo := range c.timers {
		told.Timed(undo.timer.name, undo.set, undo.timer.set, undo.timer.due)
	}
	r.produced += r.Tracer.Note()
}
