package brokerlink

import (
	"bytes"
	"iter"
	"time"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Wave is what a listener sends up to the broker.
type Wave struct {
	// Known is set once a broker has answered this listener. One that has no record of it has then forgotten it.
	Known bool
	// Received is the Number of the last Batch that has come.
	Received uint64
	// Settled is that of the last one that the broker may delete.
	Settled uint64
	// After counts the events that the listener knows to be saved.
	After uint64
	// First is set if Events start from there, as they do on a new leader stream. Otherwise they follow the last wave's.
	First bool
	// Next is how much later the listener expects to send events again, or 0 if it cannot tell.
	Next time.Duration
	// Left is set once the listener has closed all its connections.
	Left bool
	// Sent is when the wave left its host, or zero.
	Sent   Moment `since:"6"`
	Events []byte
}

// Moment is a reading of the steady time that a Body's members share, and the term of the leader which started that.
type Moment struct {
	Term uint64
	At   int64
}

// Since is how long after another a Moment is, or 0 if they cannot be compared.
func (m Moment) Since(earlier Moment) time.Duration {
	if earlier.Term == 0 || earlier.Term != m.Term {
		return 0
	}
	return time.Duration(max(m.At-earlier.At, 0))
}

// The flags of an encoded wave. Before version 6 they were one bool.
const first, dated = 1, 2

// never stands in the place of Next for a listener that has left. To an earlier broker, it is only a hint.
const never = 30 * time.Minute

// Append encodes the wave.
func (w Wave) Append(dst []byte) []byte {
	if w.Left {
		w.Next = never
	}
	var flags uint64
	if w.First {
		flags |= first
	}
	if w.Sent.Term != 0 && len(w.Events) > 0 {
		flags |= dated
	}
	dst = wire.AppendUints(wire.AppendBool(dst, w.Known), flags, w.Received, w.Settled, w.After, uint64(w.Next.Microseconds()))
	if flags&dated != 0 {
		dst = wire.AppendInt(wire.AppendUints(dst, w.Sent.Term), w.Sent.At)
	}
	return append(dst, w.Events...)
}

// ReadWave reads what Append wrote.
func ReadWave(data []byte) (w Wave, ok bool) {
	r := wire.NewReader(data)
	known, flags := r.Bool(), r.Uint()
	w = Wave{Known: known, First: flags&first != 0, Received: r.Uint(), Settled: r.Uint(), After: r.Uint()}
	w.Next = time.Duration(r.Small()) * time.Microsecond
	if flags&dated != 0 {
		w.Sent = Moment{r.Uint(), r.Int()}
	}
	w.Left, w.Events = w.Next == never, r.Rest()
	return w, r.Err() == nil
}

// Batch is what the broker sends down to a listener, once a majority has saved it.
type Batch struct {
	// Forgotten says that the broker has ended all of the listener's connections. Nothing else is then set.
	Forgotten bool
	// Taken counts the listener's events whose effects are saved.
	Taken uint64
	// Number counts the batches that have Orders, up to this one.
	Number uint64
	Orders []byte
	// Large has the large messages that the Orders name, once each.
	Large []Large
	// Deadlines has one for each order with a Lifetime, as of Dated, or else none.
	Deadlines []Deadline `since:"6"`
	Dated     Moment     `since:"6"`
}

// The flags of an encoded batch. Before version 6 they were one bool.
const forgotten, timed = 1, 2

// Large is an encoded message that several orders can share.
type Large struct {
	ID      uint64
	Message []byte
}

// Append encodes the batch.
func (b Batch) Append(dst []byte) []byte {
	if len(b.Deadlines) == 0 {
		dst = wire.AppendBool(dst, b.Forgotten)
	} else {
		dst = wire.AppendUints(wire.AppendInt(wire.AppendUints(dst, timed, b.Dated.Term), b.Dated.At), uint64(len(b.Deadlines)))
	}
	for _, d := range b.Deadlines {
		dst = wire.AppendBool(wire.AppendInt(dst, d.Left.Milliseconds()), d.Commanded)
	}
	dst = wire.AppendBytes(wire.AppendUints(dst, b.Taken, b.Number), b.Orders)
	for _, large := range b.Large {
		dst = wire.AppendBytes(wire.AppendUints(dst, large.ID), large.Message)
	}
	return dst
}

func readBatch(data []byte) (b Batch, ok bool) {
	r := wire.NewReader(data)
	flags := r.Uint()
	if flags&timed != 0 {
		b.Dated = Moment{r.Uint(), r.Int()}
		for range r.Count() {
			b.Deadlines = append(b.Deadlines, Deadline{time.Duration(r.Int()) * time.Millisecond, r.Bool()})
		}
	}
	b.Forgotten, b.Taken, b.Number, b.Orders = flags&forgotten != 0, r.Uint(), r.Uint(), r.Bytes()
	for r.More() {
		b.Large = append(b.Large, Large{ID: r.Uint(), Message: r.Bytes()})
	}
	b.detach(len(data))
	return b, r.Err() == nil
}

// detach copies the lesser parts of a batch that has large messages, so that a socket which is slow to take one does not keep all in memory.
func (b *Batch) detach(size int) {
	if len(b.Large) > 0 {
		b.Orders = bytes.Clone(b.Orders)
	}
	for i := range b.Large {
		if large := &b.Large[i]; len(large.Message) < size-size/8 {
			large.Message = bytes.Clone(large.Message)
		}
	}
}

// Detached returns an order that can wait without keeping its batch in memory.
func (o Order) Detached() Order {
	if o.Identifiers, o.Codes = bytes.Clone(o.Identifiers), bytes.Clone(o.Codes); o.Large == 0 {
		o.Message = bytes.Clone(o.Message)
	}
	return o
}

// each yields the orders, each delivery with its Message.
func (b Batch) each() iter.Seq[Order] {
	return func(yield func(Order) bool) {
		messages := make(map[uint64][]byte, len(b.Large))
		for _, large := range b.Large {
			messages[large.ID] = large.Message
		}
		for r := wire.NewReader(b.Orders); r.More(); {
			order := ReadOrder(&r)
			if order.Large != 0 {
				order.Message = messages[order.Large]
			}
			if r.Err() != nil || !yield(order) {
				return
			}
		}
	}
}
