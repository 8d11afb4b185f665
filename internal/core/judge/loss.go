package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// MaxLosses bounds the loss reports that are kept, and separately those that are held.
const MaxLosses = 1000

// AddLoss lets the oldest report go if there are too many.
func (b *Metadata) AddLoss(loss record.Loss) {
	b.Losses = append(b.Losses, loss)
	if len(b.Losses) <= MaxLosses {
		return
	}
	held := 0
	for i := range b.Losses {
		if b.Losses[i].Held {
			held++
		}
	}
	if tooManyHeld := held > MaxLosses; tooManyHeld || len(b.Losses)-held > MaxLosses {
		oldest := slices.IndexFunc(b.Losses, func(l record.Loss) bool { return l.Held == tooManyHeld })
		b.Losses = slices.Delete(b.Losses, oldest, oldest+1)
	}
}

// LossOf returns the report on a source's ended tenure, or nil.
func (b *Metadata) LossOf(tenure uint64) *record.Loss {
	if i := slices.IndexFunc(b.Losses, func(l record.Loss) bool { return l.Tenure == tenure && l.Unseen == "" }); i >= 0 {
		return &b.Losses[i]
	}
	return nil
}

// countLoss makes a report exact. One that was dismissed as possible is news once it is certain.
func (b *Metadata) countLoss(report *record.LossReport, hold bool) *record.Rejection {
	loss := b.LossOf(report.Tenure)
	if loss == nil {
		return record.Reject(record.Invalid, "tenure %d has not ended, or ended long ago", report.Tenure)
	}
	repeated := loss.Exact
	if loss.Last, loss.Exact = report.Last, true; loss.Certain() && !repeated {
		loss.Held, loss.Dismissed = hold, false
		b.troubleEdits++
	}
	return nil
}
