package ledger

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// The leader refuses a deploy that might widen a value past what a message carries. It cannot read the
// backlog for that, so it goes by the types and by the largest value that may wait.

const (
	// inlineBytes is more than any value has that is not named.
	inlineBytes = 512 << 10
	// An unsaved chunk is noted if it has over bulkyBytes.
	bulkyBytes = 4 << 10
)

// bulkyChunk is one that has yet to be saved.
type bulkyChunk struct {
	stream, bytes int
	last          uint64
}

func (t *Speculative) noteBulk(stream int, chunk *record.Chunk) {
	bytes := len(chunk.Values)
	if ref, named := blob.First(chunk.Values); named {
		bytes = ref.Bytes()
	}
	if bytes > bulkyBytes {
		t.bulky = append(t.bulky, bulkyChunk{stream, bytes, chunk.Last()})
	}
}

// LargestWaiting bounds the bytes of a stream's values, and gives the narrowest type that they may have.
func (t *Speculative) LargestWaiting(stream int) (written string, largest int64) {
	written, flow, savedHead := t.Graph.Streams[stream].Type, &t.Flows[stream], uint64(0)
	if saved := slices.IndexFunc(t.saved.Flows, func(f judge.StreamProgress) bool { return f.ID == flow.ID }); saved != graph.None {
		written, largest = t.saved.largestWaiting(saved)
		savedHead = t.saved.Flows[saved].Head
	}
	if flow.Head > savedHead {
		largest = max(largest, bulkyBytes)
	}
	for _, chunk := range t.bulky {
		if chunk.stream == stream && chunk.last > savedHead {
			largest = max(largest, int64(chunk.bytes))
		}
	}
	return written, largest
}

func (l *Ledger) largestWaiting(stream int) (written string, largest int64) {
	s, first := l.stock(stream), l.Gone(stream)+1
	if l.Backlog(stream) > 0 {
		largest = min(l.plainBacklog(stream), inlineBytes)
		for _, n := range s.named {
			largest = max(largest, int64(n.bytes))
		}
	}
	for seq, bytes := range s.Doubted {
		first, largest = min(first, seq), max(largest, bytes)
	}
	layout := layoutOf(s.Narrower, first)
	for i, stage := range s.Narrower {
		if stage.Regroup != "" { // That adds little, and its type is no narrower one.
			layout = max(layout, i+1)
		}
	}
	if layout < len(s.Narrower) {
		return s.Narrower[layout].Type, largest
	}
	return l.Graph.Streams[stream].Type, largest
}

// LargestState bounds the size of the saved state of any one key. Of those that are no blobs, it reads only one page.
func (l *Ledger) LargestState(c int) (largest int64) {
	for _, id := range l.uses[l.stateFolder(c, false)] {
		largest = max(largest, int64(id.Size))
	}
	unread := l.Accounts[c].Bytes
	for _, pair := range l.StateFrom(c, nil, 4096, 2*inlineBytes) {
		largest, unread = max(largest, int64(len(pair.Value))), unread-int64(len(pair.Key)+len(pair.Value))
	}
	return max(largest, min(unread, inlineBytes))
}
