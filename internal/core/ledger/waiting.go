package ledger

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// Waiting returns the origin of the first value that waits on an edge, as its reader will see that. It may be a present value.
func (t *Speculative) Waiting(edge int) (origin record.Origin, waits bool) {
	origin, waits = t.firstQueued(edge)
	if present, owed := t.owedOn(edge); owed && (!waits || present.Compare(&origin) < 0) {
		return present, true
	}
	return origin, waits
}

func (t *Speculative) firstQueued(edge int) (origin record.Origin, waits bool) {
	stream, seq := t.Graph.Edges[edge].Stream, t.Cursors[edge]+1
	var found []record.Chunk
	if seq <= t.saved.Flows[stream].Head {
		found = t.saved.ReadAsWritten(stream, seq, 1, nil)
	} else if seq <= t.Flows[stream].Head {
		found = t.Read(stream, seq, 1, nil)
	}
	for _, chunk := range found {
		for _, origin := range chunk.Runs() {
			branch, _ := t.BranchesOf(edge).At(seq)
			return origin.Corrected(&t.View.Clock, chunk.Epoch).Refined(seq).Step(branch), true
		}
	}
	return origin, false
}

// Unsaved returns the blobs that a step names, apart from those of the values that it consumes. These
// were saved when they were first named, and every replica keeps them at least until this very step.
func (t *Speculative) Unsaved(rec []byte) (ids []blob.ID) {
	var s record.Step
	if !s.Read(rec) {
		return nil
	}
	if ids = s.Blobs(); len(ids) == 0 || t.Graph.Hash != t.saved.Graph.Hash {
		return ids
	}
	for _, take := range s.Takes {
		if take.Edge >= len(t.Cursors) {
			continue
		}
		stream, next := t.Graph.Edges[take.Edge].Stream, t.Cursors[take.Edge]+1
		for last := min(next+uint64(take.Count)-1, t.Flows[stream].Head); next <= last && len(ids) > 0; {
			found := t.Read(stream, next, 1, nil)
			if len(found) == 0 {
				break
			}
			ref, _ := blob.First(found[0].Values)
			ids, next = slices.DeleteFunc(ids, func(id blob.ID) bool { return id == ref.ID }), found[0].Last()+1
		}
	}
	return ids
}
