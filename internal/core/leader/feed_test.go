package leader

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestManyFeedsTakeTurnsOnTheLineAndSmallValuesPass(t *testing.T) {
	const bulky, size = 12, 5 << 20
	saved := coretest.LedgerWithValues(t, size, 10)
	l, link := looped(saved)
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
	saved := coretest.LedgerWithValues(t, size, 10, size, size, size, size, size, size)
	l, link := looped(saved)
	link.Peer = &peers.Peer{}
	f := &feed{link: link, stream: saved.Graph.Nodes[0].Inbox, next: 1, credit: 1 << 20}
	l.openFeed(f)
	if l.pollFeeds(); len(link.outbound) != 5 || link.Pending() {
		t.Fatalf("%d parcels are on their way, and items have overtaken them: %v", len(link.outbound), link.Pending())
	}
	for range 3 {
		link.Abandon()
		link.pollOutbound()
		l.pollFeeds()
	}
	if f.credit < -l.member.Tuning.FlightBytes-size || f.next > saved.Flows[f.stream].Head {
		t.Errorf("with no new credit, the feed reached value %d and owes %d bytes", f.next, -f.credit)
	}
}
