package brokerlink

import (
	"math"
	"time"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// EventKind says what has happened on a connection.
type EventKind byte

// The kinds of Event, each with what its Body holds.
const (
	Connect     EventKind = iota + 1 // a Hello in JSON
	Close                            // a Farewell in JSON
	Subscribe                        // a list of Filters in JSON
	Unsubscribe                      // the same, with only their Text
	Publish                          // a Message
	Release                          // the client's PUBREL
	Receive                          // the client's PUBREC
	Complete                         // the client's PUBACK or PUBCOMP, or a PUBREC that declines the message
	Skip                             // a delivery was too large for the client; Packet is 0 at QoS 0
	Written                          // a varint: the Weight of deliveries that the socket has taken
	Ping                             // a PINGREQ that follows events which are not saved yet
	Seed                             // a Message to retain for the owner, unless its topic has one
	Duplicate                        // the next Publish has the DUP flag; since version 5
	Belated                          // a Late that has waited for over StaleAge, and whose client has gone; since version 5
	Late                             // a varint and a Message, which has waited so many milliseconds at its host; since version 5
	Quit                             // a varint and a Farewell: a Close whose client had nothing unanswered so many milliseconds ago; since version 6
	Lapsed                           // a Lapse: the host has held back a delivery that had expired; since version 6
)

// Event is one thing that a listener tells the broker.
type Event struct {
	Kind EventKind
	// Conn numbers the connection among its listener's, and is never used again.
	Conn uint64
	// Packet is MQTT's packet identifier.
	Packet uint16
	Body   []byte
}

// IsAwaited reports whether a client waits for the event to be saved. Any other may share a later one's commit.
func (e Event) IsAwaited() bool { return e.Kind != Complete && e.Kind != Written }

// IsMessage reports whether the event carries a PUBLISH.
func (e Event) IsMessage() bool { return e.Kind == Publish || e.Kind == Late || e.Kind == Belated }

// Append encodes the event.
func (e Event) Append(dst []byte) []byte {
	return wire.AppendBytes(wire.AppendUints(dst, uint64(e.Kind), e.Conn, uint64(e.Packet)), e.Body)
}

// ReadEvent reads what Append wrote.
func ReadEvent(r *wire.Reader) Event {
	return Event{Kind: EventKind(r.Uint()), Conn: r.Uint(), Packet: uint16(r.Uint()), Body: r.Bytes()}
}

// Forever is the Expiry of a session that never expires, as MQTT 5 defines it.
const Forever = math.MaxUint32

// MaxUnreleased is the broker's Receive Maximum. It enforces that only at QoS 2, where each message leaves something to remember.
const MaxUnreleased = 1024

// MaxInFlight is how many deliveries a client may leave unacknowledged, unless it asks for fewer.
const MaxInFlight = 1024

// Hello is what the broker needs of a CONNECT. Times are in seconds.
type Hello struct {
	Client string `json:"client"`
	// User is empty for an anonymous client. Salt says which of the user's passwords the listener has checked.
	User  string `json:"user,omitempty"`
	Salt  []byte `json:"salt,omitempty"`
	Clean bool   `json:"clean,omitempty"`
	// Expiry is how long the session outlives the connection.
	Expiry uint32 `json:"expiry,omitempty"`
	// ReceiveMaximum bounds the unacknowledged deliveries, unless it is 0.
	ReceiveMaximum uint16 `json:"receive_maximum,omitempty"`
	// Silence, unless it is 0, is how long the listener lets the client send nothing.
	Silence time.Duration `json:"silence,omitempty" since:"6"`
	// Version5 is set if the client can be given a reason for a refusal, and is told of MaxUnreleased.
	Version5 bool `json:"version5,omitempty"`
	// Will is an encoded Message.
	Will      []byte `json:"will,omitempty"`
	WillDelay uint32 `json:"will_delay,omitempty"`
	// Asked is where the saved log ended when the listener had the CONNECT, and the client was still waiting.
	Asked uint64 `json:"asked,omitempty"`
	// Age is how long ago the connection reached its host.
	Age time.Duration `json:"age,omitempty" since:"5"`
	// Earliest and Latest bound that moment on the clock of the leader that gave Asked. Unlike Age, they allow for a stall on the way.
	Earliest time.Duration `json:"earliest,omitempty" since:"5"`
	Latest   time.Duration `json:"latest,omitempty" since:"5"`
	// Follows is an entry that its host had on disk before the connection came.
	Follows Place `json:"follows,omitzero" since:"6"`
	// Patient is set if the client has sent nothing but its CONNECT.
	Patient bool `json:"patient,omitempty" since:"5"`
	// Repeatable is set if the client has already sent a message of QoS 2 that it may have completed elsewhere.
	Repeatable bool `json:"repeatable,omitempty" since:"5"`
	// Unkept counts other connections that had left messages, and that the host had no room for while it had no leader.
	Unkept uint64 `json:"unkept,omitempty" since:"5"`
	// Address is the client's end of the TCP connection, and Dialled the host's. Whoever takes over the Body's address resets it by these.
	Address string `json:"address,omitempty"`
	Dialled string `json:"dialled,omitempty"`
}

// Place is that of an entry in the log. It is zero if it is unknown.
type Place struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// IsAfter reports whether an entry is known to have been made after another.
func (p Place) IsAfter(other Place) bool {
	return other.Term != 0 && (p.Term > other.Term || p.Term == other.Term && p.Index > other.Index)
}

// Farewell says how a connection ended.
type Farewell struct {
	// Orderly withdraws the will.
	Orderly bool `json:"orderly,omitempty"`
	// Expiry, if set, replaces that of the Hello.
	Expiry *uint32 `json:"expiry,omitempty"`
	// Lost says that the host could no longer keep the connection, so that its client has as long to return as if the host had failed.
	Lost bool `json:"lost,omitempty"`
	// Stalled says that the client's end had not acknowledged all that was delivered at QoS 0.
	Stalled bool `json:"stalled,omitempty" since:"5"`
	// Attended says that the host has been without the broker for no longer than an election since it last passed on a ping.
	Attended bool `json:"attended,omitempty" since:"5"`
	// Unanswered says that the client hung up after it had waited for the broker's answer for LateAge or longer.
	Unanswered bool `json:"unanswered,omitempty" since:"6"`
	// Recalled says that the host has reset the connection, to take back a delivery that had expired on it.
	Recalled bool `json:"recalled,omitempty" since:"7"`
	// Unwritten then has the later deliveries, as encoded Orders. Only those at QoS 0 have their Message.
	Unwritten []byte `json:"unwritten,omitempty" since:"7"`
	// Fault says what was wrong with a packet at which the listener ended the connection.
	Fault string `json:"fault,omitempty"`
}

// Filter is one subscription, with the options of MQTT 5.
type Filter struct {
	Text              string `json:"text"`
	QoS               byte   `json:"qos,omitempty"`
	Identifier        uint64 `json:"identifier,omitempty"`
	NoLocal           bool   `json:"no_local,omitempty"`
	RetainAsPublished bool   `json:"retain_as_published,omitempty"`
	RetainHandling    byte   `json:"retain_handling,omitempty"`
}

// The values of RetainHandling.
const (
	RetainedAlways = iota
	RetainedIfNew
	RetainedNever
)

// Message is what a client has published.
type Message struct {
	Topic  string
	QoS    byte
	Retain bool
	// Lifetime is in seconds, or 0 if the message does not expire.
	Lifetime uint32
	// Properties are those that subscribers get unchanged, as MQTT 5 encodes them.
	Properties []byte
	Payload    []byte
}

// Encode returns the form in which a message travels and is stored.
func (m Message) Encode() []byte {
	data := wire.AppendBytes(make([]byte, 0, len(m.Topic)+len(m.Properties)+len(m.Payload)+16), m.Topic)
	data = wire.AppendUints(wire.AppendBool(data, m.Retain), uint64(m.QoS), uint64(m.Lifetime))
	return append(wire.AppendBytes(data, m.Properties), m.Payload...)
}

// DecodeMessage reads what Encode wrote, and shares its memory.
func DecodeMessage(data []byte) (m Message, ok bool) {
	r := wire.NewReader(data)
	m = Message{Topic: wire.View(r.Bytes()), Retain: r.Bool(), QoS: byte(r.Uint()), Lifetime: uint32(r.Uint()), Properties: r.Bytes(), Payload: r.Rest()}
	return m, r.Err() == nil && m.QoS <= 2
}
