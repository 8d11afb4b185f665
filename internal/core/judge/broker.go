package judge

import (
	"cmp"
	"slices"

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
	if rejection := b.checkVersion(record.BrokerStep{Feeds: step.Feeds, Missed: step.Missed, Unsure: step.Unsure, Quoting: step.Quoting}); rejection != nil {
		return rejection
	}
	b.shelf.WriteBroker(step)
	for feeds := step.Feeds; len(feeds) > 0; {
		n := countAlike(feeds)
		b.addFeeds(feeds[:n])
		feeds = feeds[n:]
	}
	for _, take := range step.Takes {
		flow := &b.Flows[take.Outbox]
		flow.Acked = max(flow.Acked, take.Through)
		flow.Claimed = flow.Acked
	}
	for i, report := range step.Reports {
		if failure := (&record.Failure{Component: record.BrokerName, Cause: report}); slices.Contains(step.Unsure, i) {
			b.noteUnsure(failure)
		} else if _, quoting := slices.BinarySearch(step.Quoting, i); quoting {
			b.keepRefusal(failure)
			b.countRefusal(failure)
		} else {
			b.noteRefusal(failure)
		}
		b.troubleEdits++
	}
	for _, cause := range step.Missed {
		b.noteMissed(record.BrokerName, cause)
	}
	return nil
}

// mostAlike bounds the origins of one chunk.
const mostAlike = 512

// countAlike returns how many of the first feeds share a chunk. Their values are short, and differ only in their ages.
// See journal/bugs/broker-outage-keeps-old-command.md.
func countAlike(feeds []record.BrokerFeed) (n int) {
	for _, feed := range feeds[:min(len(feeds), mostAlike)] {
		if feed.Time == 0 || feed.Time != feeds[0].Time || feed.Inbox != feeds[0].Inbox || len(feeds) == 1 || len(feed.Gaps) > 0 {
			break
		}
		if _, long := wire.SkipShort(feed.Values, len(feed.Values)); len(long) > 0 {
			break
		}
		n++
	}
	return max(n, 1)
}

// addFeeds adds one feed to its inbox, or several that are alike.
func (b *Metadata) addFeeds(feeds []record.BrokerFeed) {
	all := feeds[0]
	all.Values = slices.Clip(all.Values)
	for _, feed := range feeds[1:] {
		all.Values = append(all.Values, feed.Values...)
	}
	for count, values := range blob.Stretches(all.Values) {
		chunk := b.nextChunk(all.Inbox, count, values)
		chunk.Time = cmp.Or(all.Time, chunk.Time)
		if seq := int64(chunk.First); len(all.Gaps) > 0 {
			chunk.Origins = make([]byte, 0, runBytes*(1+len(all.Gaps)))
			for count, at := range all.Times {
				chunk.Origins, chunk.Time, seq = appendFed(chunk.Origins, count, seq, at, all.Age), at, seq+int64(count)
			}
			b.SentAt = max(b.SentAt, chunk.Time)
		} else if all.Age != 0 || len(feeds) > 1 {
			for _, feed := range feeds {
				chunk.Origins, seq = appendFed(chunk.Origins, min(count, feed.Count), seq, chunk.Time, feed.Age), seq+int64(feed.Count)
			}
		}
		b.noteTurn(all.Inbox, chunk.Time)
		b.shelf.AddChunk(all.Inbox, chunk, nil)
	}
}

// runBytes is about what appendFed adds.
const runBytes = 16

// appendFed adds the origins of values that have entered at one time.
func appendFed(origins []byte, count int, seq, at, age int64) []byte {
	origin := record.SavedOrigin{Origin: record.Origin{Time: at, Now: at, Seq: seq}, Former: record.FormerAge{Fresh: -age}}
	return origin.AppendRun(origins, count)
}

// hasWholeGaps reports whether a feed has no Gaps, or one between each two of its values, which then make one chunk.
func hasWholeGaps(feed *record.BrokerFeed) bool {
	if len(feed.Gaps) == 0 {
		return true
	}
	r := wire.NewReader(feed.Gaps)
	for range feed.Count - 1 {
		r.Uint()
	}
	_, long := wire.SkipShort(feed.Values, feed.Count)
	return feed.Time != 0 && r.Err() == nil && !r.More() && len(long) == 0
}

// fitsProgram reports whether a step touches only the streams of components that use the broker.
func (b *Metadata) fitsProgram(step *record.BrokerStep) bool {
	for _, feed := range step.Feeds {
		if !b.Graph.IsBrokers(feed.Inbox) || !b.Graph.IsInbox(feed.Inbox) || !wire.Holds(feed.Values, feed.Count, shape.MaxValueBytes) || !hasWholeGaps(&feed) {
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
