package leader

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestOverloadIsListedFromItsStartAndOnlyIfValuesWaitForIt(t *testing.T) {
	l, own := looped(coretest.LedgerWithValues(t))
	idle := l.linkTo(&peers.Peer{})
	l.downlinks = []*downlink{own, idle}
	look := func() ledger.Troubles {
		l.member.Now += time.Second
		l.pollTroubles()
		return l.troubles
	}
	if idle.strain = 1; len(look()) > 0 {
		t.Errorf("a member that nobody waits for is listed: %+v", l.troubles)
	}
	own.strain = 1
	if first, later := look(), look(); len(later) != 1 || later[0].Kind != ledger.Overloaded || later[0] != first[0] {
		t.Errorf("the troubles are %+v, and then %+v", first, later)
	}
	if own.strain = 0; len(look()) > 0 {
		t.Errorf("still listed: %+v", l.troubles)
	}
}
