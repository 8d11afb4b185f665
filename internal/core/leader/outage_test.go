package leader

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

// See journal/bugs/restart-fires-disarmed-alarm.md.
func TestAfterAnOutageAValueWaitsForThePlanThatRecordsIt(t *testing.T) {
	l := solo(t)
	l.speculative = ledger.NewSpeculative(coretest.LedgerWithValues(t), 1)
	l.clock.Lead(l.speculative, 2)
	var id uint64
	for id = range l.speculative.Senders {
	}
	send := record.Send{Sender: id, TypeTag: graph.TypeTag("bytes"), First: 1, Count: 1, Values: wire.AppendBytes(nil, "\x00")}
	l.linkTo(l.peers.Me).takeWave(1, service.Wave{}.Add(send).Sends, false)
	l.member.Now += 2 * timing.CreditPatience
	if l.pollEntrance(); l.speculative.Sender(id).Cursor != 0 {
		t.Fatal("it has entered in the epoch before the outage")
	}
	v := l.speculative.View
	v.Clock = v.Clock.After(&view.Plan{Epoch: v.Plan.Epoch + 1, Term: 2, Retiming: new(l.clock.Retiming(l.speculative))})
	if l.pollEntrance(); l.speculative.Sender(id).Cursor != 1 {
		t.Error("it has not entered after the plan")
	}
}
