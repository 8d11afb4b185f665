package brokerlink

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// An order can wait for its commit and for its host, so the Link judges a delivery's expiry last.
// See journal/bugs/decided-delivery-outlives-expiry.md.

// DeadlinesSince is the first version that stores and sends what it needs for that.
const DeadlinesSince = 6

// Deadline is when a delivery that has a Lifetime expires.
type Deadline struct {
	// Left counts from its Batch's Dated.
	Left time.Duration
	// Commanded is set if it is an mqtt_out's. MQTT's own expiry does not stop a message that is sent again.
	Commanded bool
}

// Lifetime is what an order says for so much time left.
func Lifetime(left time.Duration) uint32 { return uint32(max(1, (left+time.Second-1)/time.Second)) }

// Lapse is the Body of a Lapsed event.
type Lapse struct {
	Weight    int
	Commanded bool
	// Held is set if the client may be holding the identifier, from an earlier sending at QoS 2.
	Held bool
}

// ReadLapse reads a Lapse.
func ReadLapse(body []byte) (l Lapse, ok bool) {
	r := wire.NewReader(body)
	l = Lapse{Weight: r.Small(), Commanded: r.Bool(), Held: r.Bool()}
	return l, r.Err() == nil
}

// lapses reports whether a delivery has expired after a wait, and has then told the broker. Otherwise it shortens its Lifetime.
func (l *Link) lapses(o *Order, deadline Deadline, wait time.Duration) bool {
	if left := deadline.Left - wait; left > 0 || o.Again && !deadline.Commanded {
		o.Lifetime = min(o.Lifetime, Lifetime(left))
		return false
	}
	body := wire.AppendBool(wire.AppendUints(nil, uint64(Weight(len(o.Message)))), deadline.Commanded)
	l.Send(Event{Kind: Lapsed, Conn: o.Conn, Packet: o.Packet, Body: wire.AppendBool(body, o.Again && o.QoS == 2)}.Append(nil))
	return true
}

// CanTime reports whether an encoded Batch's deadlines, if it has any, are by this steady time. If not, it must wait for the leader's.
func CanTime(batch []byte, term uint64) bool {
	r := wire.NewReader(batch)
	return r.Uint()&timed == 0 || r.Uint() == term
}
