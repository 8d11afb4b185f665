package judge

import (
	"cmp"
	"math"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/record"
)

// MaxLosses bounds the loss reports that are listed, beyond one for each component.
const MaxLosses = 1000

// AddLoss lists a report, and makes room if there are too many.
func (b *Metadata) AddLoss(loss record.Loss) {
	b.Losses = append(b.Losses, loss)
	switch most := MaxLosses + len(b.Graph.Components); {
	case !b.KeepsReports && len(b.Losses) > MaxLosses:
		b.dropOldestLoss()
	case len(b.Losses) > most:
		b.shedLosses(len(b.Losses) - most + MaxLosses/4) // many at once, since one plan may end thousands of tenures
	}
}

// shedLosses takes so many reports off the list, and adds what they still had to tell to SummedLosses.
// Those that can tell nothing more go first, and then the oldest of the host that has most of their sort.
// So one host's restarts never push out the report that another has yet to make exact.
func (b *Metadata) shedLosses(count int) {
	type group struct {
		host    string
		certain bool
	}
	newer, dispensable, order := map[group]int{}, make([]int, len(b.Losses)), make([]int, len(b.Losses))
	for i, loss := range slices.Backward(b.Losses) {
		order[i], dispensable[i] = i, len(b.Losses)
		if g := (group{loss.Host, loss.Certain()}); !loss.Over() {
			dispensable[i] = newer[g]
			newer[g]++
		}
	}
	slices.SortFunc(order, func(i, j int) int { return cmp.Or(dispensable[j]-dispensable[i], i-j) })
	for _, i := range order[:count] {
		switch loss := &b.Losses[i]; {
		case loss.Over() || loss.Dismissed:
		case loss.Certain():
			b.SummedLosses = b.SummedLosses.Add(loss.Trouble())
		default:
			b.SummedLosses = b.SummedLosses.Add(record.Trouble{Kind: record.PossiblyLost, Component: loss.Component, Count: 1, Since: loss.Time})
		}
	}
	kept := make([]record.Loss, 0, len(b.Losses))
	slices.Sort(order[count:])
	for _, i := range order[count:] {
		kept = append(kept, b.Losses[i])
	}
	b.Losses = kept
}

// dropOldestLoss is how the list is bounded until the record KeepReports.
func (b *Metadata) dropOldestLoss() {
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
	if i := slices.IndexFunc(b.Losses, func(l record.Loss) bool { return l.Tenure == tenure && l.Unseen == "" && !l.Refused }); i >= 0 {
		return &b.Losses[i]
	}
	return nil
}

// countLoss makes a report exact. One that was dismissed as possible is news once it is certain.
func (b *Metadata) countLoss(report *record.LossReport, hold bool) *record.Rejection {
	if report.Refused {
		return b.giveUpReadings(report)
	}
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

// giveUpReadings moves a source's cursor past its refused readings, so that no attempt that is on its way can save them.
// However long a refusal lasts, it makes one report.
func (b *Metadata) giveUpReadings(report *record.LossReport) *record.Rejection {
	sender := b.Senders[report.Tenure]
	switch {
	case report.Last >= math.MaxInt64:
		return record.ErrMalformed
	case sender == nil || !sender.Source:
		return record.Reject(record.Superseded, "tenure %d is over", report.Tenure)
	case report.Last <= sender.Cursor:
		return nil
	}
	i := slices.IndexFunc(b.Losses, func(l record.Loss) bool {
		return l.Refused && l.Tenure == report.Tenure && l.Last == sender.Cursor && !l.Dismissed
	})
	if i >= 0 {
		b.Losses[i].Last, b.Losses[i].Epoch = report.Last, b.View.Plan.Epoch+1
	} else {
		b.AddLoss(record.Loss{
			Component: sender.Input, Host: b.View.NameOf(b.View.Tenures[sender.Input].Host.Member), Tenure: report.Tenure,
			Epoch: b.View.Plan.Epoch + 1, Time: b.Time, First: sender.Cursor + 1, Last: report.Last, Exact: true, Held: true, Refused: true,
		})
	}
	if n := len(sender.Skipped) - 1; n >= 0 && sender.Skipped[n].Last == sender.Cursor { // which makes one range of the two
		sender.Cursor, sender.Skipped = sender.Skipped[n].First-1, slices.Clip(sender.Skipped[:n])
	}
	sender.skipTo(report.Last)
	b.troubleEdits++
	return nil
}
