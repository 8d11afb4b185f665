package ledger

import (
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/invariant"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// OutlivedInQueues returns what the outputs that have no host would not keep at the time now, of the values that wait for them.
// Unless among is nil, it picks the outputs.
func (l *Ledger) OutlivedInQueues(now int64, among func(c int) bool) (expiries []record.Expiry) {
	type search struct {
		stream int
		after  uint64
		keep   time.Duration
	}
	handedOver, found := sync.OnceValue(l.Handover), map[search]uint64{} // Many outputs may wait at the same place.
	for c := range l.Graph.Components {
		output, outbox := &l.Graph.Components[c], l.Graph.Nodes[c].Outbox
		if outbox == graph.None || among != nil && !among(c) || output.KeepCount == 0 && output.KeepFor == 0 || !l.Expires(outbox) || !l.Unplaced(c) {
			continue
		}
		for edge := range l.Graph.Nodes[c].Edges {
			stream, gone := l.Graph.Edges[edge].Stream, l.Cursors[edge]
			if head := l.Flows[stream].Head; output.KeepCount > 0 {
				gone = max(gone, head-min(head, output.KeepCount))
			} else {
				s := search{stream, gone, output.KeepFor}
				if _, known := found[s]; !known {
					found[s] = l.lastBefore(stream, gone, now-int64(output.KeepFor))
				}
				gone = found[s]
			}
			var gaps *record.Gaps
			if l.HasGaps(edge) {
				if gone < l.Skimmed[edge] { // What it has skimmed would go too, and is still to be kept.
					continue
				}
				gaps, gone = l.countGaps(edge)
			}
			if gone > l.Cursors[edge] {
				owed := handedOver().Owes(c, l.Accounts[c].Version, edge-l.Graph.Nodes[c].In)
				expiries = append(expiries, record.Expiry{
					Flow: l.Flows[outbox].ID, Queue: l.Flows[stream].ID, Through: gone, Presents: owed > 0, MoreCalls: uint64(max(owed-1, 0)), Gaps: gaps,
				})
			}
		}
	}
	return expiries
}

// gapBytes bounds what one expiry reads of the values between which a reader has skimmed.
const gapBytes = 4 << 20

// countGaps counts the skimmed values among the next ones of an edge, and returns the last that it has looked at.
func (l *Ledger) countGaps(edge int) (gaps *record.Gaps, through uint64) {
	through = l.Cursors[edge]
	gaps = &record.Gaps{After: through}
	for _, chunk := range l.ReadAsWritten(l.Graph.Edges[edge].Stream, through+1, gapBytes, nil) {
		last := chunk.First - 1
		for count, origin := range chunk.Runs() {
			last += uint64(count)
			next := max(through, min(last, l.Skimmed[edge]))
			if origin.IsUntied() {
				gaps.Taken += next - through
			}
			through = next
		}
	}
	return gaps, through
}

// Outlived returns what Gone should be at the time now. It changes nothing.
func (l *Ledger) Outlived(stream int, now int64) uint64 {
	gone := l.Gone(stream)
	if gone >= l.Flows[stream].Head || !l.Expires(stream) {
		return gone
	}
	if l.AwaitsScreen(stream) {
		head, count := l.Flows[stream].Head, l.Graph.Components[l.Graph.Owner(stream)].KeepCount
		if head-gone <= count {
			return gone
		}
		return min(head-count, l.lastBefore(stream, gone, now-int64(timing.ScreenPatience)))
	}
	keep := l.View.Settings.ErrorsKeep
	if stream != graph.ErrorStream { // Gone has applied an output's count already
		keep = view.Keep{For: l.Graph.Components[l.Graph.Streams[stream].Owner].KeepFor}
	}
	if head := l.Flows[stream].Head; keep.Count > 0 {
		gone = max(gone, head-min(head, keep.Count))
	}
	if keep.For == 0 {
		return gone
	}
	return l.lastBefore(stream, gone, now-int64(keep.For))
}

// mostProbes bounds the chunks that one search reads: three guesses, and two for each bit of a value's number.
const mostProbes = 3 + 2*64

// lastBefore returns the last value, from after on, that came before a moment. A value is at least as old as any that
// follows it, so this is a search, and never reads the backlog. Mostly nothing has expired, or all, or one chunk.
func (l *Ledger) lastBefore(stream int, after uint64, moment int64) uint64 {
	// The values up to old came before the moment, and those from young on did not.
	old, young := after, l.Flows[stream].Head+1
	for probes := 0; old+1 < young; probes++ {
		invariant.Check(probes < mostProbes, "an expiry reads a bounded number of chunks")
		seq := old + 1
		if probes == 1 {
			seq = young - 1
		} else if probes > 2 {
			seq += min(old-after, (young-seq)/2)
		}
		// Values that are missing here are those that this replica expired by itself, before format 3.
		switch found := l.ReadAsWritten(stream, seq, 1, nil); {
		case l.err != nil:
			return after
		case len(found) == 0:
			old = young - 1
		case l.View.Clock.Corrected(found[0].Time, found[0].Epoch) < moment:
			old = found[0].Last()
		case found[0].First > seq:
			old, young = found[0].First-1, found[0].First
		default:
			young = seq
		}
	}
	return old
}
