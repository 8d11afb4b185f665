package brokerlink

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// An order can wait for its commit and for its host, so the Link judges a delivery's expiry last.
// See journal/bugs/decided-delivery-outlives-expiry.md.

// Deadline is when a delivery that has a Lifetime expires.
type Deadline struct {
	// Left counts from its Batch's Dated.
	Left time.Duration
	// Commanded is set if it is an mqtt_out's. MQTT's own expiry does not stop a message that is sent again.
	Commanded bool
}

// Lifetime is what an order says for so much time left.
func Lifetime(left time.Duration) uint32 { return uint32(max(1, (left+time.Second-1)/time.Second)) }

// RecallsSince is the first version in which a listener judges that expiry until the client's machine has the delivery.
const RecallsSince = 7

// LapseCause says how far a delivery had come.
type LapseCause byte

// The causes of a Lapse.
const (
	OnItsWay       LapseCause = iota // It had expired when its host got it.
	Unwritten                        // It expired behind bytes that the client's machine had not acknowledged.
	Recalled                         // It was written, and expired unacknowledged.
	BehindRecalled                   // It was not written, since the connection was reset for an earlier one.
	lapseCauses
)

// quotedBytes of a payload are enough for a report.
const quotedBytes = 400

// Lapse is the Body of a Lapsed event.
type Lapse struct {
	Weight    int
	Commanded bool
	// Held is set if the client may be holding the identifier, from a sending at QoS 2.
	Held bool
	// Cause and Message, which has only its topic and the start of its payload, come from RecallsSince on.
	Cause   LapseCause
	Message Message
}

// ReadLapse reads a Lapse.
func ReadLapse(body []byte) (l Lapse, ok bool) {
	r := wire.NewReader(body)
	if l = (Lapse{Weight: r.Small(), Commanded: r.Bool(), Held: r.Bool()}); r.More() {
		l.Cause, l.Message = LapseCause(r.Uint()), Message{Topic: string(r.Bytes()), Payload: r.Bytes()}
	}
	return l, r.Err() == nil && l.Cause < lapseCauses
}

// Lapsed returns the event that gives up a delivery.
func (o *Order) Lapsed(cause LapseCause) Event {
	e := o.unquotedLapse(cause)
	message, _ := DecodeMessage(o.Message)
	e.Body = wire.AppendBytes(wire.AppendUints(e.Body, uint64(cause)), message.Topic)
	e.Body = wire.AppendBytes(e.Body, message.Payload[:min(len(message.Payload), quotedBytes)])
	return e
}

func (o *Order) unquotedLapse(cause LapseCause) Event {
	body := wire.AppendBool(wire.AppendUints(nil, uint64(Weight(len(o.Message)))), o.Commanded)
	return Event{Kind: Lapsed, Conn: o.Conn, Packet: o.Packet, Body: wire.AppendBool(body, o.QoS == 2 && (o.Again || cause == Recalled))}
}

// lapses reports whether a delivery has expired after a wait, and has then told the broker. Otherwise it shortens its Lifetime.
func (l *Link) lapses(o *Order, deadline Deadline, wait time.Duration) bool {
	left := deadline.Left - wait
	o.Lifetime, o.Commanded = min(o.Lifetime, Lifetime(left)), deadline.Commanded
	switch {
	case o.Again && !o.Commanded:
		return false
	case left > 0:
		if l.Recalls {
			o.Due = left
		}
		return false
	case l.Recalls:
		l.Send(o.Lapsed(OnItsWay).Append(nil))
	default:
		l.Send(o.unquotedLapse(OnItsWay).Append(nil))
	}
	return true
}

// CanTime reports whether an encoded Batch's deadlines, if it has any, are by this steady time. If not, it must wait for the leader's.
func CanTime(batch []byte, term uint64) bool {
	r := wire.NewReader(batch)
	return r.Uint()&timed == 0 || r.Uint() == term
}
