package leader

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestAValueWaitsForAChangeOfHoldersOnlyOnACrowdedHost(t *testing.T) {
	for _, crowded := range []bool{false, true} {
		l := solo(t)
		l.speculative = ledger.NewSpeculative(coretest.LedgerWithValues(t), 1)
		l.member.Condition.Crowded, l.reconfiguring = crowded, true
		var id uint64
		for id = range l.speculative.Senders {
		}
		send := record.Send{Sender: id, TypeTag: graph.TypeTag("bytes"), First: 1, Count: 1, Values: wire.AppendBytes(nil, "\x00")}
		l.linkTo(l.peers.Me).takeWave(1, service.Wave{}.Add(send).Sends, false)
		if waits := l.speculative.Sender(id).Cursor == 0; waits != crowded {
			t.Errorf("with a crowd %v, it waits: %v", crowded, waits)
		}
		l.reconfigured()
		if l.pollEntrance(); l.speculative.Sender(id).Cursor != 1 {
			t.Error("it has not entered after the change")
		}
	}
}
