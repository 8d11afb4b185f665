package gateway

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/flight"
	"github.com/hearthnet/bodyline/internal/core/line"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

// connected returns a gateway that sends everything to its own member.
func connected() *Gateway {
	m, set, _ := coretest.Member()
	g := New(m, set, nil)
	g.LineOpened(line.New(m, set, set.Me, msg.KindToLeader, 0, 0))
	return g
}

// piece stands for one in what sentUp returns.
var piece = [2]uint64{}

// sentUp plays a round, and returns the kind and number of each item that went up the line, and
// then the pieces that went beside it.
func sentUp(g *Gateway) (items [][2]uint64) {
	g.Poll()
	g.line.Flush()
	g.line.Carry(msg.KindPiecesToLeader)
	for _, message := range coretest.Looped(g.peers) {
		in := wire.NewReader(message)
		kind := in.Uint()
		for range 5 { // the rest of the heads of the message and of the line
			in.Uint()
		}
		for ; in.More(); in.Bytes() {
			if kind == msg.KindPiecesToLeader {
				items = append(items, piece)
			} else {
				items = append(items, [2]uint64{in.Uint(), in.Uint()})
			}
		}
	}
	return items
}

func sendLarge(g *Gateway, first uint64, pieces int) {
	g.Send(msg.Batch{Sender: 1, First: first, Count: 1, Values: make([]byte, pieces*g.member.Tuning.PieceBytes)}, func(msg.Receipt) {})
}

func TestNoSendWaitsBehindALargeOne(t *testing.T) {
	g := connected()
	expect := func(when string, want ...[2]uint64) {
		t.Helper()
		if got := sentUp(g); !slices.Equal(got, want) {
			t.Fatalf("%s, the line got %v, not %v", when, got, want)
		}
	}
	sendLarge(g, 1, 3)
	sendLarge(g, 2, 3)
	g.Send(msg.Batch{Sender: 1, First: 3, Count: 1, Values: []byte{0}}, func(msg.Receipt) {})
	sendLarge(g, 4, 3)
	g.Send(msg.Batch{Sender: 2, First: 1, Count: 1, Values: []byte{0}}, func(msg.Receipt) {})
	expect("at first", [2]uint64{msg.UpOffer, 1}, [2]uint64{msg.UpOffer, 2}, [2]uint64{msg.UpSend, 3}, [2]uint64{msg.UpOffer, 4}, [2]uint64{msg.UpSend, 5})
	up := g.line
	g.LineLost(true)
	g.LineOpened(up)
	expect("on a new line", [2]uint64{msg.UpOffer, 1}, [2]uint64{msg.UpOffer, 2}, [2]uint64{msg.UpResend, 3}, [2]uint64{msg.UpOffer, 4}, [2]uint64{msg.UpResend, 5})
	g.TakeUp(1)
	expect("once the leader wants one", slices.Repeat([][2]uint64{piece}, flight.Narrowest)...)
	expect("with no answer")
	for range flight.Narrowest {
		g.line.PiecesTaken()
	}
	expect("with the answers", piece, piece)
}

func TestALargeSendStopsOnceItIsAnswered(t *testing.T) {
	g := connected()
	sendLarge(g, 1, 40)
	sentUp(g)
	g.TakeUp(1)
	sentUp(g)
	g.Answer(1, msg.Reply{})
	g.line.PiecesTaken()
	if got := sentUp(g); len(got) > 0 || g.line.Waiting() > 0 {
		t.Errorf("the line got %v, and has pieces left for %d members", got, g.line.Waiting())
	}
}

func TestAGatewayRefusesWhatItHasNoRoomToHold(t *testing.T) {
	g := connected()
	values, refused := make([]byte, 256<<10-credit.Weight(1000, 0)), 0
	send := func(sender uint64, count int, values []byte) {
		g.Send(msg.Batch{Sender: sender, Count: count, Values: values}, func(r msg.Receipt) {
			if r.Err != nil && r.Err.Code == msg.Overloaded && r.Err.RetryAfter > 0 {
				refused++
			}
		})
	}
	for range heldWindows*g.widest()/(256<<10) + 10 {
		send(1, 1000, values)
	}
	send(2, 1, values[:10])
	g.Poll()
	g.Answer(1, msg.Reply{})
	g.Poll()
	g.Answer(2, msg.Reply{})
	if send(1, 1000, values); refused != 10 {
		t.Errorf("%d sends were refused, not the 10 heavy ones that came while it was full", refused)
	}
}

func TestSendsWaitForCreditAndAreRefusedWithoutDoubtIfNoneComes(t *testing.T) {
	g := connected()
	var errs []*msg.Error
	for range 8 {
		g.Send(msg.Batch{Sender: 1, Count: 1000, Values: make([]byte, 10_000)}, func(r msg.Receipt) { errs = append(errs, r.Err) })
	}
	if items := sentUp(g); len(items) != 2 || g.HasWork() {
		t.Fatalf("%v are on the line, and the gateway wants to go on: %v", items, g.HasWork())
	}
	g.member.Now += timing.CreditPatience
	if g.Poll(); len(errs) != 6 || errs[0].Code != msg.Overloaded || errs[0].Unsure || errs[0].RetryAfter == 0 {
		t.Errorf("the waiting sends got %+v", errs)
	}
}
