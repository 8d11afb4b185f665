package ledger

import (
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/judge"
)

// noteTurns adds what tells the values that are older than the present ones from those that follow from them.
func (l *Ledger) noteTurns(k *judge.Carry, plan, unprimed handover.Plan) {
	stirred, now := l.Stirred(k, unprimed), l.Now()
	for c, part := range plan {
		if part.Stirred = stirred[c] && k.Graph.Components[c].Presents; len(part.Primes) > 0 {
			part.At, part.Epoch = now.At, now.Epoch
		}
	}
}
