package brokerlink

import (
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
	Left   bool
	Events []byte
}

// never stands in the place of Next for a listener that has left. To an earlier broker, it is only a hint.
const never = 30 * time.Minute

// Append encodes the wave.
func (w Wave) Append(dst []byte) []byte {
	if w.Left {
		w.Next = never
	}
	return append(wire.AppendUints(wire.AppendBool(wire.AppendBool(dst, w.Known), w.First), w.Received, w.Settled, w.After, uint64(w.Next.Microseconds())), w.Events...)
}

// ReadWave reads what Append wrote.
func ReadWave(data []byte) (w Wave, ok bool) {
	r := wire.NewReader(data)
	w = Wave{Known: r.Bool(), First: r.Bool(), Received: r.Uint(), Settled: r.Uint(), After: r.Uint(), Next: time.Duration(r.Small()) * time.Microsecond, Events: r.Rest()}
	w.Left = w.Next == never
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
}

// Large is an encoded message that several orders can share.
type Large struct {
	ID      uint64
	Message []byte
}

// Append encodes the batch.
func (b Batch) Append(dst []byte) []byte {
	dst = wire.AppendBytes(wire.AppendUints(wire.AppendBool(dst, b.Forgotten), b.Taken, b.Number), b.Orders)
	for _, large := range b.Large {
		dst = wire.AppendBytes(wire.AppendUints(dst, large.ID), large.Message)
	}
	return dst
}

func readBatch(data []byte) (b Batch, ok bool) {
	r := wire.NewReader(data)
	b = Batch{Forgotten: r.Bool(), Taken: r.Uint(), Number: r.Uint(), Orders: r.Bytes()}
	for r.More() {
		b.Large = append(b.Large, Large{ID: r.Uint(), Message: r.Bytes()})
	}
	return b, r.Err() == nil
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
