package leader

import (
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestOnlyConsecutiveSendsOfOneEntryShareAWaiter(t *testing.T) {
	l := solo(t)
	link := l.linkTo(l.peers.Me)
	l.speculative = ledger.NewSpeculative(coretest.LedgerWithValues(t), 1)
	var id uint64
	for id = range l.speculative.Senders {
	}
	batch := func(after, first uint64) record.Send {
		return record.Send{Sender: id, TypeTag: graph.TypeTag("bytes"), After: after, First: first, Count: 1, Values: wire.AppendBytes(nil, "\x00")}
	}
	link.takeWave(1, service.Wave{}.Add(batch(0, 1)).Add(batch(1, 2)).Add(batch(8, 9)).Add(batch(2, 3)).Sends, false)
	link.takeWave(5, service.Wave{}.Add(batch(3, 4)).Sends, false)
	l.cutEntry()
	link.takeWave(6, service.Wave{}.Add(batch(4, 5)).Sends, false)
	var got [][2]uint64
	for _, w := range l.waiters {
		got = append(got, [2]uint64{w.operation, w.sends})
	}
	if want := [][2]uint64{{1, 2}, {4, 2}, {6, 1}}; !slices.Equal(got, want) {
		t.Errorf("the waiters have operations and counts %v, not %v", got, want)
	}
}
