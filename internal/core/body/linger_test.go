package body

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

type stoppedClock struct{ Env }

func (stoppedClock) Now() time.Duration { return 0 }

func TestAnUnhurriedAcknowledgementWaitsForAnotherRecordOrItsTime(t *testing.T) {
	for name, end := range map[string]func(*leader){
		"record": func(l *leader) { _, _ = l.append(l.tip.Encode(ledger.Command{Barrier: &struct{}{}}), waiter{}) },
		"time":   func(l *leader) { l.member.now += lingerTime; l.pollLingering() },
	} {
		m, down := loopedMember()
		m.env, m.now = stoppedClock{}, time.Minute
		saved := ledgerWithValues(t)
		l := &leader{member: m, saved: saved, tip: ledger.NewTip(saved, 1)}
		l.tip.Flows[ledger.ErrorStream] = ledger.Flow{Head: 5, Reader: 9}
		link := &downlink{line: down, leader: l}
		link.takeSubmit(1, ledger.Command{Ack: &ledger.Ack{Component: shape.Errors, Reader: 9, Seq: 3}, Unhurried: true})
		if l.pollLingering(); len(l.entry) > 0 {
			t.Fatalf("%s: it began an entry", name)
		}
		if end(l); l.tip.Flows[ledger.ErrorStream].Acked != 3 || l.awaited {
			t.Errorf("%s: acknowledged up to %d, and in a hurry: %v", name, l.tip.Flows[ledger.ErrorStream].Acked, l.awaited)
		}
	}
}
