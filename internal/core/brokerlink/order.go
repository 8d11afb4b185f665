package brokerlink

import (
	"time"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// OrderKind names the packet that a listener is to send. Orders are stored, so the numbers must not change.
type OrderKind byte

// The kinds of Order.
const (
	ConnAck OrderKind = iota + 1
	Deliver
	PubAck
	PubRec
	PubRel
	PubComp
	SubAck
	UnsubAck
	Disconnect
	PingResp
	// Overtaken answers a Connect that another of the same client has passed on its way. The listener
	// asks again if the client still waits.
	Overtaken
	// Rest has the listener take no more messages from a connection until Resume, or for LongestRest. Neither is a packet.
	Rest
	Resume
)

// LongestRest keeps a client that is held back from missing its pings, and makes up for a Resume that an election has lost.
const LongestRest = time.Second

// The reason codes of MQTT 5 that the broker gives. A listener translates them for older clients.
const (
	Success           = 0x00
	NoSubscription    = 0x11
	FirstFailure      = 0x80
	Malformed         = 0x81
	NotAuthorized     = 0x87
	Busy              = 0x89
	TakenOver         = 0x8e
	InvalidFilter     = 0x8f
	InvalidTopic      = 0x90
	UnknownPacketID   = 0x92
	TooManyUnreleased = 0x93
	QuotaExceeded     = 0x97
	Administrative    = 0x98
)

// Order is one packet that the broker has a listener send.
type Order struct {
	Kind   OrderKind
	Conn   uint64
	Packet uint16
	// Codes has a reason for each filter, or else at most one. None means success.
	Codes []byte
	// Again marks a ConnAck that resumes a session, and a delivery that may have been sent before.
	Again bool

	// Only a delivery has the rest. Its first three fields replace those of the Message.
	QoS      byte
	Retain   bool
	Lifetime uint32
	// Identifiers holds those of the subscriptions that match, as varints.
	Identifiers []byte
	// Message is encoded. It is empty if Large is set, which then names one of the Batch's.
	Message []byte
	Large   uint64

	// Due and Commanded are not encoded. From RecallsSince, the Link sets them to the Deadline of a delivery that must not
	// arrive after it. Its listener may add the time to Due.
	Due       time.Duration
	Commanded bool
}

// Code is the one reason of an order that has no filters.
func (o *Order) Code() byte {
	if len(o.Codes) == 0 {
		return Success
	}
	return o.Codes[0]
}

// IsFleeting reports whether the order delivers a message that would not be sent again, were its connection lost.
func (o *Order) IsFleeting() bool { return o.Kind == Deliver && o.QoS == 0 }

// Append encodes the order.
func (o *Order) Append(dst []byte) []byte {
	dst = wire.AppendBool(wire.AppendBytes(wire.AppendUints(dst, uint64(o.Kind), o.Conn, uint64(o.Packet)), o.Codes), o.Again)
	if o.Kind != Deliver {
		return dst
	}
	dst = wire.AppendUints(wire.AppendBool(dst, o.Retain), uint64(o.QoS), uint64(o.Lifetime), o.Large)
	return wire.AppendBytes(wire.AppendBytes(dst, o.Identifiers), o.Message)
}

// ReadOrder reads what Append wrote.
func ReadOrder(r *wire.Reader) Order {
	o := Order{Kind: OrderKind(r.Uint()), Conn: r.Uint(), Packet: uint16(r.Uint()), Codes: r.Bytes(), Again: r.Bool()}
	if o.Kind == Deliver {
		o.Retain, o.QoS, o.Lifetime, o.Large = r.Bool(), byte(r.Uint()), uint32(r.Uint()), r.Uint()
		o.Identifiers, o.Message = r.Bytes(), r.Bytes()
	}
	return o
}

// WindowBytes is the Weight of deliveries that may be on their way to one socket. A listener reports
// what the socket has taken once that comes to a quarter of this.
const WindowBytes = 128 << 10

// Weight is what an encoded message or event of this size counts for in a window.
func Weight(size int) int { return size + 64 }
