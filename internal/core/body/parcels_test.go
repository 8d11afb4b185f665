package body

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/flight"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// stillEnv has a clock that moves only when told to, and runs what is posted at once.
type stillEnv struct {
	Env
	now    time.Duration
	unsent int
}

func (e *stillEnv) Now() time.Duration              { return e.now }
func (e *stillEnv) Unsent(ident.Key, wire.Lane) int { return e.unsent }
func (*stillEnv) Random() uint64                    { return 1 << 20 }
func (*stillEnv) Post(f func())                     { f() }

func connectedMember() (*Member, *stillEnv) {
	m, up := loopedMember()
	env := &stillEnv{}
	m.env, m.uplink.line = env, &up
	return m, env
}

// piece stands for one in what sentUp returns.
var piece = [2]uint64{}

// sentUp plays a round, and returns the kind and number of each item that went up the line, and
// then the pieces that went beside it.
func sentUp(m *Member) (items [][2]uint64) {
	m.gateway.poll()
	m.uplink.flush()
	for _, message := range m.loopback {
		in := wire.NewReader(message)
		kind := in.Uint()
		for range 5 { // the rest of the heads of the message and of the line
			in.Uint()
		}
		for ; in.More(); in.Bytes() {
			if kind == kindPiecesToLeader {
				items = append(items, piece)
			} else {
				items = append(items, [2]uint64{in.Uint(), in.Uint()})
			}
		}
	}
	m.loopback = nil
	return items
}

func sendLarge(m *Member, first uint64, pieces int) {
	m.Send(Batch{Sender: 1, First: first, Count: 1, Values: make([]byte, pieces*m.config.Tuning.PieceBytes)}, func(Receipt) {})
}

func TestOnlyItsOwnSenderWaitsBehindALargeSend(t *testing.T) {
	m, _ := connectedMember()
	expect := func(when string, want ...[2]uint64) {
		t.Helper()
		if got := sentUp(m); !slices.Equal(got, want) {
			t.Fatalf("%s, the line got %v, not %v", when, got, want)
		}
	}
	sendLarge(m, 1, 3)
	sendLarge(m, 2, 3)
	m.Send(Batch{Sender: 1, First: 3, Count: 1, Values: []byte{0}}, func(Receipt) {})
	sendLarge(m, 4, 3)
	m.Send(Batch{Sender: 2, First: 1, Count: 1, Values: []byte{0}}, func(Receipt) {})
	expect("at first", [2]uint64{upOffer, 1}, [2]uint64{upOffer, 2}, [2]uint64{upSend, 5})
	m.gateway.lineLost(true)
	expect("on a new line", [2]uint64{upOffer, 1}, [2]uint64{upOffer, 2}, [2]uint64{upResend, 5})
	m.gateway.takeUp(1)
	expect("once the leader wants one", slices.Repeat([][2]uint64{piece}, flight.Narrowest)...)
	expect("with no answer")
	for range flight.Narrowest {
		m.uplink.line.piecesTaken()
	}
	expect("with the answers", piece, piece)
	m.gateway.answer(1, reply{})
	expect("while the second is unanswered")
	m.gateway.answer(2, reply{})
	expect("after that", [2]uint64{upSend, 3}, [2]uint64{upOffer, 4})
}

func TestALargeSendStopsOnceItIsAnswered(t *testing.T) {
	m, _ := connectedMember()
	sendLarge(m, 1, 40)
	sentUp(m)
	m.gateway.takeUp(1)
	sentUp(m)
	m.gateway.answer(1, reply{})
	m.uplink.line.piecesTaken()
	if got := sentUp(m); len(got) > 0 || len(m.uplink.line.turns) > 0 {
		t.Errorf("the line got %v, and has pieces left for %d members", got, len(m.uplink.line.turns))
	}
}

// piecesAtOnce ships for some rounds, each answered after delay, and returns how many went in the last.
func piecesAtOnce(m *Member, env *stillEnv, delay time.Duration) (pieces int) {
	for range 12 {
		m.ship(1, []ledger.Span{{Data: make([]byte, m.config.Tuning.FlightBytes)}}, func() bool { return true })
		pieces = len(sentUp(m))
		env.now += delay
		for m.uplink.line.piecesTaken() {
		}
	}
	return pieces
}

func TestALinesWindowFollowsItsDelays(t *testing.T) {
	m, env := connectedMember()
	widest := m.config.Tuning.pieceLimits().Widest
	soon, quick, slow := piecesAtOnce(m, env, time.Millisecond), piecesAtOnce(m, env, time.Millisecond), piecesAtOnce(m, env, time.Second)
	if soon < widest/2 || quick != widest || slow != flight.Narrowest {
		t.Errorf("%d and then %d pieces travel at once on a quick line, and %d once it is slow", soon, quick, slow)
	}
}

func TestPiecesStayBehindWhileTheLinkIsNotTakingThem(t *testing.T) {
	m, env := connectedMember()
	piecesAtOnce(m, env, time.Millisecond)
	env.unsent = m.config.Tuning.largeBytes() + 1
	if got := piecesAtOnce(m, env, time.Millisecond); got == 0 || got > messagePieces {
		t.Errorf("%d pieces were handed over", got)
	}
}

func TestMembersTakeTurnsToHavePiecesRelayed(t *testing.T) {
	m, _ := connectedMember()
	line, size := m.uplink.line, m.config.Tuning.PieceBytes
	line.load(m.cut(1, 1, []ledger.Span{{Data: make([]byte, 4*size)}}, nil).crates...)
	line.load(m.cut(2, 2, []ledger.Span{{Data: make([]byte, 2*size)}}, nil).crates...)
	var order []ledger.MemberID
	for len(line.turns) > 0 {
		order = append(order, line.next().Member)
	}
	if !slices.Equal(order, []ledger.MemberID{1, 2, 1, 2, 1, 1}) {
		t.Errorf("the pieces went in the order %v", order)
	}
}

func TestAPieceWaitsForEveryLineThatCarriesItUnlessThatEnds(t *testing.T) {
	m, _ := connectedMember()
	quick, slow := m.uplink.line, &line{member: m, peer: m.me}
	p := m.cut(1, 1, []ledger.Span{{Data: make([]byte, 3*m.config.Tuning.PieceBytes)}}, func() bool { return true })
	quick.load(p.crates...)
	slow.load(p.crates...)
	for range 3 {
		quick.carry(kindPiecesFromLeader)
		quick.piecesTaken()
	}
	slow.carry(kindPiecesFromLeader)
	slow.piecesTaken()
	if got := len(p.takeCarried(messagePieces, messageBytes)); got != 1 {
		t.Errorf("%d pieces count as carried, and the slower line has carried 1", got)
	}
	if slow.abandon(); !p.carried() {
		t.Error("pieces wait for a line that has ended")
	}
}

func TestParcelsEnterTheLogInTheOrderOfTheirPiecesWheneverTheirOffersCome(t *testing.T) {
	const send, step, laterSend = 11, 13, 12
	m, down := loopedMember()
	link := &downlink{line: down, leader: &leader{member: m}, lastOffered: laterSend}
	for _, id := range []uint64{send, laterSend} {
		link.expect(&inbound{parcel: parcel{id: id}, size: 1, operation: id})
	}
	for _, id := range []uint64{step, send} {
		link.takePiece(ledger.Piece{Parcel: id, Size: 1})
	}
	link.take(upOfferStep, 1, wire.AppendUints(nil, step, 1))
	var order [][2]uint64
	for _, p := range link.inbound {
		order = append(order, [2]uint64{p.id, uint64(len(p.crates))})
	}
	if !slices.Equal(order, [][2]uint64{{step, 1}, {send, 1}, {laterSend, 0}}) {
		t.Errorf("the parcels, with their counts of pieces, are %v", order)
	}
}

func TestAGatewayRefusesWhatItHasNoRoomToHold(t *testing.T) {
	m, _ := connectedMember()
	const size = 256 << 10
	values, refused := make([]byte, size), 0
	send := func() {
		m.Send(Batch{Sender: 1, Count: 1000, Values: values}, func(r Receipt) {
			if r.Err != nil && r.Err.Code == Busy {
				refused++
			}
		})
	}
	for range heldRooms*m.config.Tuning.UnsavedBytes/size + 10 {
		send()
	}
	m.gateway.poll()
	m.gateway.answer(1, reply{})
	m.gateway.answer(2, reply{})
	if send(); refused != 10 {
		t.Errorf("%d sends were refused, not the 10 that came while it was full", refused)
	}
}

func TestALeaderDiscardsAParcelThatNoLineIsBringing(t *testing.T) {
	s := newSolo(t, `input "in" { type = int }`)
	l := s.member.leader
	if !l.logPiece(ledger.Piece{Member: 9, Size: 2, Span: ledger.Span{Data: []byte{0}}}) || len(l.tip.Parcels) != 1 {
		t.Fatal("the piece did not begin a parcel")
	}
	if s.run(time.Second); len(l.saved.Parcels) > 0 || l.loggedBytes != 0 {
		t.Errorf("the ledger has %d parcels, and %d bytes count as unwritten", len(l.saved.Parcels), l.loggedBytes)
	}
}
