package body

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/flight"
	"github.com/hearthnet/bodyline/internal/ledger"
	"github.com/hearthnet/bodyline/internal/wire"
)

// stillEnv has a clock that moves only when told to, and runs what is posted at once.
type stillEnv struct {
	Env
	now time.Duration
}

func (e *stillEnv) Now() time.Duration { return e.now }
func (*stillEnv) Post(f func())        { f() }

func connectedMember() (*Member, *stillEnv) {
	m, up := loopedMember()
	env := &stillEnv{}
	m.env, m.uplink.line = env, &up
	return m, env
}

// sentUp plays a round, and returns the kind and number of each item that went up the line.
func sentUp(m *Member) (items [][2]uint64) {
	m.gateway.poll()
	m.uplink.flush()
	for _, message := range m.loopback {
		in := wire.NewReader(message)
		for range 6 { // the heads of the message and of the line
			in.Uint()
		}
		for ; in.More(); in.Bytes() {
			items = append(items, [2]uint64{in.Uint(), in.Uint()})
		}
	}
	m.loopback = nil
	return items
}

func TestOnlyItsOwnSenderWaitsBehindALargeSend(t *testing.T) {
	m, _ := connectedMember()
	expect := func(when string, want ...[2]uint64) {
		t.Helper()
		if got := sentUp(m); !slices.Equal(got, want) {
			t.Fatalf("%s, the line got %v, not %v", when, got, want)
		}
	}
	piece := [2]uint64{upPiece, 0}
	m.Send(Batch{Sender: 1, First: 1, Count: 1, Values: make([]byte, 3*m.config.Tuning.PieceBytes)}, func(Receipt) {})
	m.Send(Batch{Sender: 1, First: 2, Count: 1, Values: []byte{0}}, func(Receipt) {})
	m.Send(Batch{Sender: 2, First: 1, Count: 1, Values: []byte{0}}, func(Receipt) {})
	expect("at first", [2]uint64{upOffer, 1}, [2]uint64{upSend, 3})
	m.gateway.lineLost(true)
	expect("on a new line", [2]uint64{upOffer, 1}, [2]uint64{upResend, 3})
	m.gateway.takeUp(1)
	expect("once the leader wants it", slices.Repeat([][2]uint64{piece}, flight.Narrowest)...)
	expect("with no answer")
	for range flight.Narrowest {
		m.uplink.line.pieceTaken()
	}
	expect("with the answers", piece, piece, [2]uint64{upSendParcel, 1})
	expect("after that", [2]uint64{upSend, 2})
}

func TestALargeSendStopsOnceItIsAnswered(t *testing.T) {
	m, _ := connectedMember()
	m.Send(Batch{Sender: 1, First: 1, Count: 1, Values: make([]byte, 40*m.config.Tuning.PieceBytes)}, func(Receipt) {})
	sentUp(m)
	m.gateway.takeUp(1)
	sentUp(m)
	m.gateway.answer(1, reply{})
	if got := sentUp(m); !slices.Equal(got, [][2]uint64{{upPiece, 0}}) || len(m.uplink.line.parcels) > 0 {
		t.Errorf("the line got %v, not just the piece that discards the parcel", got)
	}
}

func TestALinesWindowFollowsItsDelays(t *testing.T) {
	m, env := connectedMember()
	line := m.uplink.line
	line.ship([]ledger.Span{{Data: make([]byte, 400*m.config.Tuning.PieceBytes)}}, func() bool { return true }, func(bool) {})
	window := func(delay time.Duration) (pieces int) {
		for range 10 {
			pieces = len(sentUp(m))
			env.now += delay
			for line.pieceTaken() {
			}
		}
		return pieces
	}
	if quick, slow := window(time.Millisecond), window(time.Second); quick != pieceLimits.Brisk || slow != flight.Narrowest {
		t.Errorf("%d pieces travel at once on a quick line, and %d once it is slow", quick, slow)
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
