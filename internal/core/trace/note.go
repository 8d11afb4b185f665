package trace

import "github.com/hearthnet/bodyline/internal/core/wire"

// Facts say what a call was, and what it did. Their numbers are stored.
type Facts uint64

const (
	// Linked marks a call for a value from another component, Entered one for a value from outside, Rang one for
	// a timer, and Began the first after a deploy.
	Linked Facts = 1 << iota
	Entered
	// Same stands for a Took that equals the one before it.
	Same
	Stored
	Handed
	// Filled is set if the value is now the latest in a slot.
	Filled
	Rang
	Began
	// Cancelled is set if it ended a wait before its time.
	Cancelled
	Failed
	// Followed is set if it took no value, but a change of its variables.
	Followed
	// These mark texts that are only the start of a value, or empty for its size.
	TookIsCut
	WithIsCut
	HeldIsCut
	// Orphan marks a hop whose cause is not kept.
	Orphan
	// Resumed is set if it carries on from one of its component's waits.
	Resumed
	// Answered is set if what entered is the result of an effect's action.
	Answered
	// Gap says that calls without notes may have changed the component's waits and slots. Alone, it is no call.
	Gap
	// detailed is set in an encoding that has the rarer fields.
	detailed
	// Numbered marks a note of a value that Entered, which has its Seq. Signed marks a hop that has By.
	Numbered
	Signed
)

// Has reports whether any of some facts holds.
func (f Facts) Has(some Facts) bool { return f&some != 0 }

// Deed is what a note and a hop both say of a call.
type Deed struct {
	Facts Facts
	// Time is the one that it saw, in Unix nanoseconds. Due, unless zero, ends a wait that the call began.
	Time, Due int64
	// Took is its value, With the variables that it saw, and Held the value of a variable or of a gate's by, all as JSON.
	// What it emitted is the Took of the next hop. Failure is why it failed.
	Took, With, Held, Failure []byte
	// By names the token or member that sent the value.
	By []byte
}

// append encodes how the deed differs from the one before.
func (d Deed) append(dst []byte, before *Deed) []byte {
	if d.Facts &^= Same | detailed; string(d.Took) == string(before.Took) {
		d.Facts |= Same
	}
	if d.Due != 0 || len(d.With)+len(d.Held)+len(d.Failure) > 0 {
		d.Facts |= detailed
	}
	if dst = wire.AppendInt(wire.AppendUint(dst, uint64(d.Facts)), d.Time-before.Time); !d.Facts.Has(Same) {
		dst = wire.AppendBytes(dst, d.Took)
	}
	if d.Facts.Has(detailed) {
		dst = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(wire.AppendInt(dst, d.Due), d.With), d.Held), d.Failure)
	}
	if d.Facts.Has(Signed) {
		dst = wire.AppendBytes(dst, d.By)
	}
	return dst
}

func readDeed(r *wire.Reader, before *Deed) Deed {
	d := Deed{Facts: Facts(r.Uint()), Time: before.Time + r.Int(), Took: before.Took}
	if !d.Facts.Has(Same) {
		d.Took = r.Bytes()
	}
	if d.Facts.Has(detailed) {
		d.Due, d.With, d.Held, d.Failure = r.Int(), r.Bytes(), r.Bytes(), r.Bytes()
	}
	if d.Facts.Has(Signed) {
		d.By = r.Bytes()
	}
	d.Facts &^= Same | detailed
	return d
}

// Note is a runner's account of one call.
type Note struct {
	Component int
	Deed
	// A Linked call took the value numbered Seq from that Link of its component.
	Link int
	Seq  uint64
	// Emitted is what it put on its ports or in its outbox.
	Emitted []Run
	// Resumes is the wait that a Resumed call carries on from. Begins are those that it started, and Ends those that are over.
	Resumes      uint64
	Begins, Ends []uint64
}

// Run is Count values, from First on, of the stream at a position among their component's.
type Run struct {
	Outlet       int
	First, Count uint64
}

// Append encodes the note after another of the same step, or after the zero Deed.
func (n *Note) Append(dst []byte, before *Deed) []byte {
	if dst = n.append(wire.AppendUint(dst, uint64(n.Component)), before); n.Facts.Has(Linked) {
		dst = wire.AppendUints(dst, uint64(n.Link), n.Seq)
	} else if n.Facts.Has(Numbered) {
		dst = wire.AppendUint(dst, n.Seq)
	}
	if n.Facts.Has(Resumed) {
		dst = wire.AppendUint(dst, n.Resumes)
	}
	dst = wire.AppendUint(dst, uint64(len(n.Emitted)))
	for _, run := range n.Emitted {
		dst = wire.AppendUints(dst, uint64(run.Outlet), run.First, run.Count)
	}
	dst = wire.AppendUints(wire.AppendUint(dst, uint64(len(n.Begins))), n.Begins...)
	return wire.AppendUints(wire.AppendUint(dst, uint64(len(n.Ends))), n.Ends...)
}

// readNext replaces the note with the one after it.
func (n *Note) readNext(r *wire.Reader) {
	before := n.Deed
	*n = Note{Component: r.Small(), Deed: readDeed(r, &before), Emitted: n.Emitted[:0], Begins: n.Begins[:0], Ends: n.Ends[:0]}
	if n.Facts.Has(Linked) {
		n.Link, n.Seq = r.Small(), r.Uint()
	} else if n.Facts.Has(Numbered) {
		n.Seq = r.Uint()
	}
	if n.Facts.Has(Resumed) {
		n.Resumes = r.Uint()
	}
	for range r.Count() {
		n.Emitted = append(n.Emitted, Run{r.Small(), r.Uint(), r.Uint()})
	}
	for range r.Count() {
		n.Begins = append(n.Begins, r.Uint())
	}
	for range r.Count() {
		n.Ends = append(n.Ends, r.Uint())
	}
}
