package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// One holder's disk may lack blobs that were saved on the others. A Body that is made from it alone
// goes on without them, and says so in its error stream.

// LoseBlobs gives up every value whose blob is missing.
func (l *Ledger) LoseBlobs(missing func(blob.ID) bool) error {
	l.file()
	if ref, ok := blob.Read(l.Source()); ok && missing(ref.ID) {
		return errors.New("this copy lacks the Body's program, which had not reached it yet; use another holder's, or a backup")
	}
	for _, version := range l.Versions() {
		if ref, ok := blob.Read(l.SourceOf(version.Hash)); ok && missing(ref.ID) {
			l.put(archived, version.Hash[:], nil)
		}
	}
	if slices.ContainsFunc(slices.Collect(maps.Values(l.uses[presents])), missing) {
		l.HandedOver = false
		l.endUses(presents)
	}
	lose := func(c int, f folder, what string, drop func(key []byte)) {
		keys := l.keysMissing(f, missing)
		for _, key := range keys {
			drop(key)
		}
		l.reportLost(c, len(keys), "large "+what)
	}
	for c := range l.Accounts {
		f := l.stateFolder(c, false)
		lose(c, f, "keys of its state", func(key []byte) {
			ref, _ := blob.Read(l.get(f, key))
			l.Accounts[c].Bytes -= int64(len(key) + ref.Bytes())
			l.put(f, key, nil)
		})
	}
	for stream, flow := range l.Flows {
		owner, values, doubts := l.Graph.Streams[stream].Owner, folder{chunkKeys, flow.ID}, folder{doubtKeys, flow.ID}
		var lasts []uint64
		for _, key := range l.keysMissing(values, missing) {
			lasts = append(lasts, binary.BigEndian.Uint64(key))
			l.endUse(values, string(key), blob.ID{})
		}
		if lasts != nil {
			large, small := l.countNamed(stream, lasts)
			l.reportLost(owner, large, "large values")
			l.reportLost(owner, small, "small values, which were stored together,")
			l.stockOf(stream).Lost = append(l.stockOf(stream).Lost, lasts...)
		}
		lose(owner, doubts, "values in doubt", func(key []byte) { l.put(doubts, key, blob.Ref{}.AppendField(nil)) })
	}
	return l.err
}

func (l *Ledger) keysMissing(f folder, missing func(blob.ID) bool) (keys [][]byte) {
	for _, key := range slices.Sorted(maps.Keys(l.uses[f])) {
		if missing(l.uses[f][key]) {
			keys = append(keys, []byte(key))
		}
	}
	return keys
}

// countNamed counts the waiting values of the Refs that end at lasts, which ascend. Small ones share a Ref.
func (l *Ledger) countNamed(stream int, lasts []uint64) (large, small int) {
	for next := l.Gone(stream) + 1; next <= lasts[len(lasts)-1]; {
		chunks := l.ReadAsWritten(stream, next, 1<<20, nil)
		if len(chunks) == 0 {
			break
		}
		for _, chunk := range chunks {
			next = chunk.Last() + 1
			if _, lost := slices.BinarySearch(lasts, chunk.Last()); !lost {
				continue
			}
			if ref, _ := blob.First(chunk.Values); ref.Run > 0 {
				small += chunk.Count
			} else {
				large++
			}
		}
	}
	return large, small
}

func (l *Ledger) reportLost(c, count int, what string) {
	if count > 0 && c != graph.None {
		l.ReportLoss(l.Graph.Components[c].Name, fmt.Sprintf("%d %s had not reached the copy that this Body was recovered from", count, what))
	}
}

// ReportLoss leaves word in the error stream of what a recovery goes without.
func (l *Ledger) ReportLoss(component, cause string) {
	l.AppendFailures(record.Failure{Component: component, Cause: cause}.Append(nil))
}

// Moment gives a time of the Body as such a report does.
func Moment(at int64) string { return time.Unix(0, at).UTC().Format(time.RFC3339) }

// markLost empties the Refs of a stream's chunks whose blobs were given up.
func (s *stock) markLost(chunks []record.Chunk) {
	for i, chunk := range chunks {
		if slices.Contains(s.Lost, chunk.Last()) {
			chunks[i].Values = blob.Ref{Run: chunk.Count}.AppendField(nil)
		}
	}
}

// ReportRejected leaves word in the error stream if this Ledger has rejected records of its log, and returns that word.
// A leader proposes only what it has accepted, so they may have been reported saved.
func (l *Ledger) ReportRejected() (cause string) {
	if l.rejected == 0 {
		return ""
	}
	cause = fmt.Sprintf("the survivor's state is out of step with its log, so recovery leaves out %s, the first because %s; "+
		"saved values, state and edits may be missing", english.Plural(l.rejected, "record", ""), l.firstRejection)
	l.ReportLoss("recover", cause)
	return cause
}
