package leader

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestOverloadIsListedFromItsStartAndOnlyWhileValuesWait(t *testing.T) {
	l, own := looped(coretest.LedgerWithValues(t))
	l.servers = []*streamServer{own}
	look := func() record.Troubles {
		l.member.Now += time.Second
		l.pollTroubles()
		return l.troubles
	}
	if l.pollPaths(); len(look()) > 0 {
		t.Errorf("a path that nobody waits for is listed: %+v", l.troubles)
	}
	// The input gets a host, which then takes none of a flood.
	log := l.speculative
	log.View.Plan = view.Plan{Program: log.Graph.Hash, Hosts: []view.Host{{Member: 1}}, Placement: []byte{1}}
	log.Flows[log.Graph.Nodes[0].Inbox].Head += 1 << 20
	l.pollPaths()
	for sender := range l.speculative.Senders {
		l.keep(waitingSend{link: own, send: record.Send{Sender: sender, First: 1, Count: 100}})
	}
	if first, later := look(), look(); len(later) != 1 || later[0].Kind != record.Overloaded || later[0] != first[0] {
		t.Errorf("the troubles are %+v, and then %+v", first, later)
	}
	l.waiting = nil
	if l.member.Now += timing.CreditPatience; len(look()) > 0 {
		t.Errorf("still listed: %+v", l.troubles)
	}
}
