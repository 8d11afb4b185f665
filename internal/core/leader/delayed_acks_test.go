package leader

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestAnUnhurriedAcknowledgementWaitsForAnotherRecordOrItsTime(t *testing.T) {
	for name, end := range map[string]func(*Leader){
		"record": func(l *Leader) { _, _ = l.append(l.speculative.Encode(record.Command{Barrier: &struct{}{}}), waiter{}) },
		"time":   func(l *Leader) { l.member.Now += timing.LingerTime; l.pollLingering() },
	} {
		l, link := looped(coretest.LedgerWithValues(t))
		l.member.Now = time.Minute
		l.speculative.Flows[graph.ErrorStream] = judge.StreamProgress{Head: 5, Reader: 9}
		l.linger(link, 1, record.Acks{}.Add(shape.Errors, 9, 3))
		if l.pollLingering(); l.entry.size > 0 {
			t.Fatalf("%s: it began an entry", name)
		}
		if end(l); l.speculative.Flows[graph.ErrorStream].Acked != 3 || l.awaited {
			t.Errorf("%s: acknowledged up to %d, and in a hurry: %v", name, l.speculative.Flows[graph.ErrorStream].Acked, l.awaited)
		}
	}
}
