package judge

import (
	"cmp"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// applyBrokerStep stores the MQTT broker's keys without reading them, so that no version has to fix MQTT's rules.
func (b *Metadata) applyBrokerStep(r *wire.Reader) *record.Rejection {
	step, ok := record.ReadBrokerStep(r)
	if !ok || !b.fitsProgram(&step) {
		return record.ErrMalformed
	}
	if rejection := b.checkVersion(record.BrokerStep{Feeds: step.Feeds, Missed: step.Missed}); rejection != nil {
		return rejection
	}
	b.shelf.WriteBroker(step)
	for _, feed := range step.Feeds {
		for count, values := range blob.Stretches(feed.Values) {
			chunk := b.nextChunk(feed.Inbox, count, values)
			chunk.Time = cmp.Or(feed.Time, chunk.Time)
			if feed.Age != 0 {
				chunk.Origins = record.AppendRun(nil, count, &record.Origin{Time: chunk.Time, Now: chunk.Time, Fresh: -feed.Age, Seq: int64(chunk.First)})
			}
			b.noteTurn(feed.Inbox, chunk.Time)
			b.shelf.AddChunk(feed.Inbox, chunk, nil)
		}
	}
	for _, take := range step.Takes {
		flow := &b.Flows[take.Outbox]
		flow.Acked = max(flow.Acked, take.Through)
		flow.Claimed = flow.Acked
	}
	for _, report := range step.Reports {
		b.noteRefusal(&record.Failure{Component: record.BrokerName, Cause: report})
		b.troubleEdits++
	}
	for _, cause := range step.Missed {
		b.noteMissed(record.BrokerName, cause)
	}
	return nil
}

// fitsProgram reports whether a step touches only the streams of components that use the broker.
func (b *Metadata) fitsProgram(step *record.BrokerStep) bool {
	for _, feed := range step.Feeds {
		if !b.Graph.IsBrokers(feed.Inbox) || !b.Graph.IsInbox(feed.Inbox) || !wire.Holds(feed.Values, feed.Count, shape.MaxValueBytes) {
			return false
		}
	}
	for _, take := range step.Takes {
		if !b.Graph.IsBrokers(take.Outbox) || !b.Graph.IsOutbox(take.Outbox) || take.Through > b.Flows[take.Outbox].Head {
			return false
		}
	}
	return true
}
