package briefing

import (
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Return is a moment from which components that stood still may run again: a plan, or the end of a pause.
// Every host gets the same one, so a timer that is late by then sees the same time on any. See journal/late-timers.md.
type Return struct {
	At int64
	// Latest is the time of the latest value that had then entered the Body, or was waiting in it.
	Latest int64
}

// ReturnAt returns that of the log as it stands.
func ReturnAt(at int64, log *ledger.Speculative) Return {
	latest, seen := log.LastEntered(), map[int]bool{}
	for e, edge := range log.Graph.Edges {
		if !log.HasWaiting(e) || seen[edge.Stream] || log.Graph.IsInbox(edge.Stream) {
			continue
		}
		seen[edge.Stream] = true
		for _, chunk := range log.Read(edge.Stream, log.Flows[edge.Stream].Head, 1, nil) {
			for _, origin := range chunk.Runs() {
				latest = max(latest, origin.Corrected(&log.View.Clock, chunk.Epoch).Now)
			}
		}
	}
	return Return{at, latest}
}

// Append encodes it for ReadReturn.
func (r Return) Append(dst []byte) []byte { return wire.AppendInt(wire.AppendInt(dst, r.At), r.Latest) }

// ReadReturn reads what Append wrote.
func ReadReturn(in *wire.Reader) Return { return Return{in.Int(), in.Int()} }
