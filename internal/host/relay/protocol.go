package relay

import (
	"io"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// A relay has one port, and tells three sorts of connection apart by how they begin:
//
//	a line        TLS that asks for Protocol; then a Hello, the relay's verdict, and Signals both ways
//	a call        any other TLS, whose server name begins with a Label
//	a call back   a Signal of the kind Answer, in the clear; from then on, the bytes of the call

// Protocol is the ALPN name of a line.
const Protocol = "bodyline-relay/1"

const (
	// PingEvery keeps a line's way through the home's router open, and is how soon a host learns that it has closed.
	PingEvery = 5 * time.Second
	// LineSilence is how long either end of a line waits to hear from the other.
	LineSilence = 2 * PingEvery
	// MaxStrangers is how many calls a home has at once that no host has vouched for.
	MaxStrangers = 64
)

// Hello is a host's first word on a line.
type Hello struct{ Body, Pass ident.Hash }

// Ticket names a call. Only the relay and the host that it rang know it, until that answers.
type Ticket [16]byte

// Kind says what a Signal means.
type Kind byte

// The kinds. None is the first byte of TLS or of HTTP.
const (
	// Welcome, Unadmitted and Crowded are the relay's verdicts on a Hello.
	Welcome Kind = iota + 0x80
	Unadmitted
	Crowded
	// Ping comes from the host, and the relay sends it back.
	Ping
	// Ring asks the host to call back, and Answer begins that connection.
	Ring
	Answer
	// Vouch says that a caller has shown the host a credential.
	Vouch
	// Heir names a pass that may take over the home's admission. The relay sends it back once it has saved that.
	Heir
	// Disown says that the home no longer needs the passes that this line's has succeeded.
	Disown
)

// Signal is all that is said after the Hello.
type Signal struct {
	Kind   Kind
	Ticket Ticket
}

// Write sends s in one piece.
func (s Signal) Write(w io.Writer) error {
	_, err := w.Write(append([]byte{byte(s.Kind)}, s.Ticket[:]...))
	return err
}

// ReadSignal reads one, and no byte more.
func ReadSignal(r io.Reader) (Signal, error) {
	var raw [1 + len(Ticket{})]byte
	_, err := io.ReadFull(r, raw[:])
	return Signal{Kind(raw[0]), Ticket(raw[1:])}, err
}
