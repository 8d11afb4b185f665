package leaderstream

import (
	"bytes"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// An input, an output or a filter mostly emits the very values that it was fed. Its step then names them, and the
// leader, which has kept them, puts them back. The record is the same to the byte. See journal/wave-cost.md.
//
// Both ends list the chunks of DownKeptFeed in order. The member ends each round by having both forget its whole list,
// so the leader keeps only what is on its way.

// A chunk with keptBytes of values is worth keeping. It is found by the first headBytes of them.
const keptBytes, headBytes = 128, 32

// PutFeed sends a chunk to a runner, and returns the size of the payload. Nobody may modify its values afterwards.
func (l *Stream) PutFeed(epoch, feed uint64, chunk record.Chunk) int {
	if l.Local() || len(chunk.Values) < keptBytes || l.member.View().Version < msg.EchoSince {
		return l.PutChunk(msg.DownFeed, epoch, chunk, feed)
	}
	l.kept = append(l.kept, chunk.Values)
	return l.PutChunk(msg.DownKeptFeed, epoch, chunk, feed)
}

// Keep takes the payload of a DownKeptFeed.
func (l *Stream) Keep(payload []byte) {
	in := wire.NewReader(payload)
	in.Uint()
	l.kept = append(l.kept, record.ReadChunk(&in).Values)
}

// PutStep sends a step, and returns the size of its record.
func (l *Stream) PutStep(step *record.Step) int {
	whole := step.Append(wire.Grow(wire.Borrow(), step.Size()))
	defer wire.GiveBack(whole)
	if len(l.kept) > 0 {
		short := l.shorten(wire.Borrow(), whole, step.Emissions)
		defer wire.GiveBack(short)
		if len(short) > 0 {
			l.Put(msg.UpEcho, step.Epoch, short)
			return len(whole)
		}
	}
	l.Put(msg.UpStep, step.Epoch, whole)
	return len(whole)
}

// shorten appends the payload of an UpEcho, or nothing if no emission begins with a kept chunk.
func (l *Stream) shorten(dst, whole []byte, emissions []record.Emission) []byte {
	byHead := make(map[[headBytes]byte]int, min(len(l.kept), len(emissions)))
	for i, values := range slices.Backward(l.kept) {
		if len(values) >= headBytes {
			byHead[[headBytes]byte(values)] = i
		}
	}
	for e := range emissions {
		for rest := emissions[e].Values; len(rest) >= keptBytes; {
			i, found := byHead[[headBytes]byte(rest)]
			values := l.kept[i]
			if !found || values == nil || !bytes.HasPrefix(rest, values) {
				break
			}
			before, after, _ := bytes.Cut(whole, values)
			dst = wire.AppendUints(wire.AppendBytes(dst, before), uint64(i))
			whole, rest, l.kept[i] = after, rest[len(values):], nil
		}
	}
	if len(dst) == 0 {
		return dst
	}
	return wire.AppendBytes(dst, whole)
}

// Restore returns the record that the payload of an UpEcho stands for, or nil if it makes no sense. Each chunk serves once.
func (l *Stream) Restore(payload []byte) []byte {
	in := wire.NewReader(payload)
	pieces := append(make([][]byte, 0, 64), in.Bytes())
	for in.More() {
		i := in.Small()
		if i >= len(l.kept) || l.kept[i] == nil {
			return nil
		}
		pieces, l.kept[i] = append(pieces, l.kept[i], in.Bytes()), nil
	}
	if in.Err() != nil {
		return nil
	}
	return bytes.Join(pieces, nil)
}

// EndRound is Flush for a member's end.
func (l *Stream) EndRound() {
	if count := uint64(len(l.kept)); count > 0 {
		l.Put(msg.UpForget, count, nil)
		l.Forget(count)
	}
	l.Flush()
}

// Forget drops the first of the kept chunks, and reports whether there were so many.
func (l *Stream) Forget(count uint64) bool {
	if count > uint64(len(l.kept)) {
		return false
	}
	l.kept = slices.Delete(l.kept, 0, int(count))
	return true
}
