package body

import (
	"bytes"
	"encoding/json"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// What a member sends up its line. Each item is its kind, a number and a payload.
const (
	upHello    = iota + 1 // a hello, first and after each change
	upProgram             // asks for the deployed program
	upSubmit              // operation; a Command
	upAsk                 // operation; a Question
	upSend                // operation; a send record
	upResend              // the same, for values that may be in the log already
	upFollow              // subscription; a followRequest
	upCredit              // subscription; bytes
	upUnfollow            // subscription
	upStep                // epoch; a step record
	upOpen                // epoch; feed, stream, next, credit
	upRefill              // epoch; feed, bytes
	upClose               // epoch; feed
	upFetch               // epoch; component, keys
	upArrived             // bytes of values that have come down

	upOffer       // operation; its parcel and size, whether it is a repeat, a send record without its values
	upOfferStep   // epoch; the parcel and size of a step record
	upPiecesTaken // answers a message of pieces

	upTime   // asks for the time
	upStrain // its level
)

// What the leader sends down.
const (
	downView       = iota + 1 // a View
	downProgram               // a program
	downTime                  // has the member ask for the time again
	downHealth                // why the leader cannot save, or nothing
	downReply                 // operation; a reply
	downSaved                 // operation; the epoch in which all its values were saved
	downChunk                 // subscription; a chunk
	downEnded                 // subscription; an Error
	downStart                 // epoch; where the member's components stand
	downFeed                  // epoch; feed, chunk
	downStepsSaved            // epoch; steps, log index
	downWatch                 // epoch; stream, whether watched
	downFetched               // epoch; component, keys and values
	downStartPiece            // epoch; the beginning of a long downStart
	downHold                  // epoch; the components whose timers must wait
	downPaused                // why each paused component waits, by name

	downWanted       // operation that was offered
	downPiecesTaken  // answers a message of pieces
	downParcelLanded // epoch, whose next step that was offered is in the log
	downParcelSaved  // epoch; the log index by which such a step is saved
	downParcel       // the number of the item whose payload a parcel is; its kind, the parcel's id

	downTimeAnswer // answers upTime or a new line: the term that started the steady time; its reading, its setbacks
)

// messageBytes is the size past which a line starts another message.
const messageBytes = 256 << 10

// hello is what a leader needs to know to plan for a member.
type hello struct {
	Condition Condition `json:"condition"`
	Addrs     *[]string `json:"addrs,omitempty"`
	// Stores says that the member has a working disk, and Seat which replica is sound on it.
	Stores bool   `json:"stores,omitempty"`
	Seat   uint64 `json:"seat,omitempty"`
	// Shaky says that the member doubts its own links.
	Shaky bool `json:"shaky,omitempty"`
}

// reply answers an operation.
type reply struct {
	Err     *Error        `json:"err,omitempty"`
	Result  ledger.Result `json:"result,omitzero"`
	Receipt *Receipt      `json:"receipt,omitempty"`
	Answer  *Answer       `json:"answer,omitempty"`
	// Index is where the log stood.
	Index uint64 `json:"index,omitempty"`
}

type followRequest struct {
	Follow Follow `json:"follow"`
	Credit int    `json:"credit"`
}

// line is one end of an ordered channel between a member and the leader of one term. It gathers
// a round's items into one message. Messages are numbered from 1, and number 0 hangs up.
type line struct {
	member   *Member
	peer     *peer
	kind     uint64
	term, id uint64

	numbering
	// out is nil between messages, and otherwise borrowed.
	out, scratch []byte

	carrier
}

// numbering counts the messages of one lane.
type numbering struct{ sent, received uint64 }

func (l *line) put(kind, number uint64, payload []byte) {
	l.begin(kind, number, len(payload))
	l.out = append(l.out, payload...)
}

// begin starts an item whose payload, of this size, the caller appends to out.
func (l *line) begin(kind, number uint64, size int) {
	if len(l.out) >= messageBytes {
		l.flush()
	}
	if l.out == nil {
		l.sent++
		l.out = wire.AppendUints(l.member.beginMessage(wire.Borrow(), l.kind), l.term, l.id, l.sent)
	}
	l.out = wire.AppendUints(l.out, kind, number, uint64(size))
}

func (l *line) putUints(kind, number uint64, fields ...uint64) {
	l.scratch = wire.AppendUints(l.scratch[:0], fields...)
	l.put(kind, number, l.scratch)
}

func (l *line) putJSON(kind, number uint64, v any) { l.put(kind, number, wire.MustJSON(v)) }

// putChunk sends a chunk after any leading fields, copying its values only once. It returns the
// size of the payload.
func (l *line) putChunk(kind, number uint64, chunk ledger.Chunk, fields ...uint64) int {
	l.scratch = chunk.AppendHeader(wire.AppendUints(l.scratch[:0], fields...))
	l.begin(kind, number, len(l.scratch)+len(chunk.Values))
	l.out = append(append(l.out, l.scratch...), chunk.Values...)
	return len(l.scratch) + len(chunk.Values)
}

func (l *line) flush() {
	message := l.out
	if message == nil {
		return
	}
	// The receiver keeps the message, so it gets a copy of just the right size unless that is dear.
	if len(message) <= 2*messageBytes {
		message = bytes.Clone(l.out)
		wire.GiveBack(l.out)
	}
	l.out = nil
	l.member.send(l.peer, message, wire.Ordinary)
}

// accept reports whether a message is the next one, and whether the line can go on.
func (n *numbering) accept(number uint64) (next, intact bool) {
	if number == n.received+1 {
		n.received++
		return true, true
	}
	return false, number != 0 && number <= n.received
}

// sendHangUp tells the other end that a line does not exist here.
func (m *Member) sendHangUp(p *peer, kind, term, id uint64) {
	m.send(p, wire.AppendUints(m.message(kind, 24), term, id, 0), wire.Ordinary)
}

// decode reads a JSON payload.
func decode[T any](payload []byte) (v T, ok bool) {
	ok = json.Unmarshal(payload, &v) == nil
	return v, ok
}
