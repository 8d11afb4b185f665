// Package tracer writes the notes that package trace joins into chains, and decides which calls are worth one.
//
// A runner tells it of every call that it keeps, by Note or by Skip, and puts what Take gives in the step that has those calls.
// A nil Tracer traces nothing.
package tracer

import (
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/trace"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Tracer serves one member's runners, one after another.
type Tracer struct {
	// crowd and flood are the levels of those paces. Nothing is traced before from.
	crowd, flood, from int64
	overheard          overheard

	room       int
	chunkBytes int
	graph      *graph.Graph
	instances  []component.Instance
	// trusted is set for each component whose waits and slots may have chains, until a gap is noted.
	trusted []bool
	// notes are for the next step. Their texts and runs are in the lists after them.
	notes []trace.Note
	texts []byte
	runs  []trace.Run
	arena value.Arena
	call  Call
}

// Begin forgets the notes of the runner before. A snapshot has chunks of chunkBytes.
func (t *Tracer) Begin(g *graph.Graph, instances []component.Instance, chunkBytes int) {
	*t = Tracer{crowd: t.crowd, flood: t.flood, from: t.recoveryEnd(), overheard: t.overheard, room: t.room, chunkBytes: chunkBytes, graph: g, instances: instances, trusted: make([]bool, len(instances))}
	for c := range instances {
		_, waits := instances[c].Processor.(component.Waker)
		t.trusted[c] = waits || len(g.Components[c].Slots) > 0 || trace.SlotOf(&g.Components[c], component.Inbox) != ""
	}
}

// Skip says that a component has made, or is about to make, calls without notes.
func (t *Tracer) Skip(c int) {
	if t != nil && t.trusted[c] {
		t.trusted[c], t.notes = false, append(t.notes, trace.Note{Component: c, Deed: trace.Deed{Facts: trace.Gap}})
	}
}

// Call is one that a runner has made, and keeps.
type Call struct {
	Component int
	// Time is the one that the call saw.
	Time int64
	// Type is nil unless the call took a value: the one numbered Seq of its Input, as a Row or else as a Value.
	Type  *component.Type
	Input int
	Seq   uint64
	Row   []byte
	Value component.Value
	// Rang is nil unless it was for the timer of that name.
	Rang *string
	Err  error
	// State is what the component holds under the last key that the call used, if HasState. Packed, unless nil, stands for it.
	State    component.Value
	Packed   []byte
	HasState bool
	// Primed is set if a deploy gave the call present values. Handed, unless nil, is the only one that an output then took.
	Primed bool
	Handed *component.Value

	emitted []trace.Run
	keys    []keyChange
	timers  []timerChange
}

type keyChange struct {
	name    string
	present bool
}

type timerChange struct {
	name    string
	was, is bool
	due     int64
}

// Open starts the account of a call. The result is valid until Note.
func (t *Tracer) Open(c Call) *Call {
	c.emitted, c.keys, c.timers = t.call.emitted[:0], t.call.keys[:0], t.call.timers[:0]
	t.call = c
	return &t.call
}

// Emitted adds a value on one of the component's ports, or in the outbox that follows them.
func (c *Call) Emitted(outlet int, seq uint64) {
	if i := slices.IndexFunc(c.emitted, func(run trace.Run) bool { return run.Outlet == outlet }); i >= 0 {
		c.emitted[i].Count++
	} else {
		c.emitted = append(c.emitted, trace.Run{Outlet: outlet, First: seq, Count: 1})
	}
}

// Wrote adds a key that the call has stored or deleted.
func (c *Call) Wrote(key string, present bool) {
	if len(c.keys) <= mostChanges {
		c.keys = append(c.keys, keyChange{key, present})
	}
}

// Timed adds a timer that the call has set or cancelled.
func (c *Call) Timed(name string, was, is bool, due int64) {
	if len(c.timers) <= mostChanges {
		c.timers = append(c.timers, timerChange{name, was, is, due})
	}
}

// noteBytes is about what a note takes in a step, besides its texts.
const noteBytes = 16

// Note ends the account that Open began, and returns about how many bytes it adds to the step.
func (t *Tracer) Note() int {
	c, spec, before := &t.call, &t.graph.Components[t.call.Component], len(t.texts)
	defer func() {
		clear(c.keys)
		t.Open(Call{})
		t.arena.Reset()
	}()
	n := trace.Note{Component: c.Component, Deed: trace.Deed{Facts: trace.Began, Time: c.Time}}
	switch {
	case c.Rang != nil:
		n.Facts, c.Input = trace.Rang, component.Inbox
	case c.Type == nil:
		if c.Input = component.Inbox; c.Primed {
			n.Facts |= trace.Orphan
		}
	case c.Input == component.Inbox && spec.Edge == shape.Effect:
		n.Facts = trace.Entered | trace.Answered
	case c.Input == component.Inbox && spec.TakesSends():
		n.Facts, n.Seq = trace.Entered|trace.Numbered, c.Seq
	case c.Input == component.Inbox:
		n.Facts = trace.Entered
	default:
		n.Facts, n.Link, n.Seq = trace.Linked, c.Input, c.Seq
	}
	if c.Err != nil {
		c.emitted, c.keys, c.timers = c.emitted[:0], c.keys[:0], c.timers[:0]
		n.Facts |= trace.Failed
	} else if spec.History || !n.Facts.Has(trace.Linked|trace.Rang) && len(c.emitted)+len(c.keys)+len(c.timers) == 0 {
		return 0
	}
	if slices.ContainsFunc(c.keys, func(k keyChange) bool { return k.present }) {
		if n.Facts |= trace.Stored; trace.SlotOf(spec, c.Input) != "" {
			n.Facts |= trace.Filled
		}
	}
	if slices.ContainsFunc(c.emitted, func(run trace.Run) bool { return run.Outlet == len(spec.Ports) }) {
		n.Facts |= trace.Handed
	}
	t.runs = append(t.runs, c.emitted...)
	n.Emitted = t.runs[len(t.runs)-len(c.emitted):]
	t.noteValues(&n, spec)
	c.noteWaits(&n, spec)
	t.trusted[c.Component] = t.trusted[c.Component] || len(n.Begins) > 0 || n.Facts.Has(trace.Filled)
	t.notes = append(t.notes, n)
	return noteBytes + len(t.texts) - before
}

// keptNotes is the most for which memory is kept between steps.
const keptNotes = 32

// Take encodes the notes of some components, or of all if of is nil, and forgets them.
func (t *Tracer) Take(of func(c int) bool) []byte {
	if t == nil || len(t.notes) == 0 {
		return nil
	}
	encoded, before := trace.Begin(make([]byte, 0, len(t.texts)+noteBytes*(1+len(t.notes))), t.share()), trace.Deed{}
	t.notes = slices.DeleteFunc(t.notes, func(n trace.Note) bool {
		taken := of == nil || of(n.Component)
		if taken {
			encoded, before = n.Append(encoded, &before), n.Deed
		}
		return taken
	})
	if len(t.notes) == 0 && cap(t.notes) > keptNotes {
		t.notes, t.texts, t.runs = nil, nil, nil
	} else if len(t.notes) == 0 {
		t.texts, t.runs = t.texts[:0], t.runs[:0]
	}
	return encoded
}
