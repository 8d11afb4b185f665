package limits

import (
	"cmp"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// sizeOf is what packed values take, with the blobs that they name.
func sizeOf(values []byte) int64 {
	size := int64(len(values))
	for _, id := range blob.AppendIDs(nil, values) {
		size += int64(id.Size)
	}
	return size
}

// Growth is about how much more the Body will store after a step. What the step replaces, or is the last to read,
// counts against what it makes, so that a full Body can still work its values off.
func Growth(step *record.Step, saved *ledger.Ledger, cursors []uint64) int64 {
	growth := sizeOf(step.Failures)
	for _, part := range step.Parts {
		growth += part.Bytes
	}
	for _, e := range step.Emissions {
		growth += sizeOf(e.Values)
	}
	g, after, read := saved.Graph, slices.Clone(cursors), map[int]bool{}
	for _, take := range step.Takes {
		if take.Edge < len(after) {
			after[take.Edge] += uint64(take.Count)
			read[g.Edges[take.Edge].Stream] = true
		}
	}
	for stream := range read {
		kept := func(cursors []uint64) int64 {
			last := slices.MinFunc(g.Streams[stream].Readers, func(a, b int) int { return cmp.Compare(cursors[a], cursors[b]) })
			return saved.BytesAfter(stream, cursors[last])
		}
		growth -= kept(cursors) - kept(after)
	}
	return growth
}
