package body

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// loopedMember sends everything to its own loopback.
func loopedMember() (*Member, line) {
	m := &Member{config: Config{Tuning: Tuning{}.withDefaults()}, me: &peer{}}
	m.gateway = gateway{member: m, sent: map[uint64]*operation{}}
	return m, line{member: m, peer: m.me}
}

func TestManyLargeSendsTakeTurnsOnTheLine(t *testing.T) {
	m, up := loopedMember()
	m.uplink.line = &up
	g, payload, answered := &m.gateway, make([]byte, 8<<20), 0
	for range 8 {
		g.enqueue(&operation{kind: upSend, payload: payload}, func(reply) { answered++ })
	}
	for id := uint64(1); id <= 8; id++ {
		if g.poll(); len(g.sent) > 2 || g.hasWork() {
			t.Fatalf("%d sends are on the line, and the gateway wants to go on: %v", len(g.sent), g.hasWork())
		}
		g.answer(id, reply{})
	}
	if answered != 8 {
		t.Errorf("%d of 8 sends were answered in order", answered)
	}
}

// ledgerWithValues returns a ledger whose one input has been sent a value of each size.
func ledgerWithValues(t *testing.T, sizes ...int) *ledger.Ledger {
	saved, err := ledger.New(nil, 0, ledger.Found{Founder: ledger.Member{Name: "a", Offers: []string{ledger.Storage}}}, 1)
	if err != nil {
		t.Fatal(err)
	}
	apply := func(record []byte) (result ledger.Result) {
		saved.Apply(saved.Index+1, 1, wire.AppendBytes(ledger.BeginEntry(nil, 1, 0), record), func(r ledger.Result, rejection *ledger.Rejection) {
			if result = r; rejection != nil {
				t.Fatal(rejection)
			}
		})
		return result
	}
	input := shape.Component{Name: "in", Kind: "input", Edge: shape.Input, Inbox: "bytes", Ports: []shape.Port{{Type: "bytes"}}}
	apply(saved.Encode(ledger.Command{Deploy: &ledger.Deploy{Program: &shape.Program{Components: []shape.Component{input}}}}))
	sender := apply(saved.Encode(ledger.Command{OpenSender: &ledger.OpenSender{Input: "in", Nonce: 1}})).Sender.ID
	for i, size := range sizes {
		values := wire.AppendBytes(nil, make([]byte, size))
		apply(ledger.Send{Sender: sender, TypeTag: ledger.TypeTag("bytes"), First: uint64(i + 1), Count: 1, Values: values}.Append(nil))
	}
	return saved
}

func TestManyFeedsTakeTurnsOnTheLineAndSmallValuesPass(t *testing.T) {
	const bulky, size = 12, 5 << 20
	m, down := loopedMember()
	saved := ledgerWithValues(t, size, 10)
	l := &leader{member: m, saved: saved, tip: ledger.NewTip(saved, 1)}
	l.indexed, l.unwatchDue = saved.Graph.Hash, never
	link := &downlink{line: down, leader: l, follows: map[uint64]*feed{}}
	open := func(id, next uint64) {
		l.openFeed(&feed{link: link, id: id, stream: saved.Graph.Nodes[0].Inbox, next: next, credit: 1 << 20})
	}
	for id := range uint64(bulky) {
		open(id, 1)
	}
	open(bulky, 2)
	for turn := range uint64(bulky) {
		l.pollFeeds()
		if link.travelling > size+size/2 || link.follows[turn].next != 2 || link.follows[bulky].next != 3 {
			t.Fatalf("in turn %d, %d bytes are travelling, that feed is at %d, and the small one at %d",
				turn, link.travelling, link.follows[turn].next, link.follows[bulky].next)
		}
		link.arrived(link.travelling)
	}
}

func TestAFeedWithAParcelOnItsWayGoesIntoABoundedDebt(t *testing.T) {
	const size = 2 << 20
	m, down := loopedMember()
	m.env, down.peer = &stillEnv{}, &peer{}
	saved := ledgerWithValues(t, size, 10, size, size, size, size, size, size)
	l := &leader{member: m, saved: saved, tip: ledger.NewTip(saved, 1)}
	l.indexed, l.unwatchDue = saved.Graph.Hash, never
	link := &downlink{line: down, leader: l, follows: map[uint64]*feed{}}
	f := &feed{link: link, stream: saved.Graph.Nodes[0].Inbox, next: 1, credit: 1 << 20}
	l.openFeed(f)
	if l.pollFeeds(); len(link.outbound) != 5 || link.out != nil {
		t.Fatalf("%d parcels are on their way, and %d bytes have overtaken them", len(link.outbound), len(link.out))
	}
	for range 3 {
		link.abandon()
		link.pollOutbound()
		l.pollFeeds()
	}
	if f.credit < -m.config.Tuning.FlightBytes-size || f.next > saved.Flows[f.stream].Head {
		t.Errorf("with no new credit, the feed reached value %d and owes %d bytes", f.next, -f.credit)
	}
}
