package judge

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// KeptRefusals of one input go into the error stream until the owner dismisses them. Later ones are only
// counted, so that a device which keeps sending bad values cannot fill the Body.
const KeptRefusals = 100

// noteRefusal reports a value that never entered. Its input need not exist, since that may be the cause.
func (b *Metadata) noteRefusal(refusal *record.Failure) {
	var earlier uint64
	for _, t := range b.Failing {
		if t.Kind == record.Failed && (t.Component == refusal.Component || t.Component == "") {
			earlier += t.Count
		}
	}
	if earlier < KeptRefusals {
		b.keepRefusal(refusal)
	}
	b.countRefusal(refusal)
}

func (b *Metadata) keepRefusal(refusal *record.Failure) {
	b.AppendValues(graph.ErrorStream, wire.AppendBytes(nil, wire.MustJSON(refusal)))
	b.hearFailure(refusal.Component, refusal.Cause)
}

func (b *Metadata) countRefusal(refusal *record.Failure) {
	b.Failing = b.Failing.Add(record.Trouble{Kind: record.Failed, Component: refusal.Component, Count: 1, Cause: record.Clip(refusal.Cause), Since: b.Time})
}

// noteUnsure reports what may have been lost. That raises no trouble, so nobody dismisses it, and what bounds it is the error stream's reader.
func (b *Metadata) noteUnsure(report *record.Failure) {
	if b.Flows[graph.ErrorStream].Head-b.Gone(graph.ErrorStream) < KeptRefusals {
		b.keepRefusal(report)
	}
	b.noteMissed(report.Component, record.Clip(report.Cause))
}

// noteUnconfirmed lists a possible loss, which takes up any earlier one of the input that has not been dismissed.
func (b *Metadata) noteUnconfirmed(u *record.Unconfirmed) *record.Rejection {
	if u.Count == 0 || u.Last == "" {
		return record.ErrMalformed
	}
	loss := record.Loss{Component: u.Input, Time: b.Time, Unseen: record.Clip(u.Last), Webhooks: u.Count}
	if i := slices.IndexFunc(b.Losses, func(l record.Loss) bool { return l.Component == u.Input && l.Webhooks > 0 && !l.Dismissed }); i >= 0 {
		loss.Webhooks += b.Losses[i].Webhooks
		b.Losses = slices.Delete(b.Losses, i, i+1)
	}
	b.AddLoss(loss)
	return nil
}
