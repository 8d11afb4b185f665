package protocol

import (
	"bufio"
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func largeBatch(seed byte) record.Send {
	value := make([]byte, LargeBytes+1)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(value)
	return record.Send{Sender: 7, First: 3, Count: 1, Values: wire.AppendBytes(nil, value)}
}

// cross writes a batch to a reader that has an earlier frame, over a connection that breaks after so many bytes.
func cross(t *testing.T, batch record.Send, earlier *Large, lasts int) (_ *Large, written int, err error) {
	var out Buffer
	if earlier != nil {
		out.Resume(earlier.Stump(), batch.Sender, batch.First, batch.Values)
	}
	out.Send(1, batch, true)
	out.Send(2, record.Send{Sender: 7, First: 4, Count: 1, Values: []byte{0}}, true)
	var stream bytes.Buffer
	_ = out.Flush(&stream)
	r := bufio.NewReader(bytes.NewReader(stream.Bytes()[:min(lasts, stream.Len())]))
	var omitted Stump
	if size, _ := FrameSize(r); size <= LargeBytes {
		if frame, err := ReadFrame(r); err != nil || json.Unmarshal(frame.Payload, &omitted) != nil {
			t.Fatalf("got %+v, %v", frame, err)
		}
	}
	size, _ := FrameSize(r)
	large, err := BeginLarge(r, size)
	if err != nil || omitted.Have != 0 && large.Resume(omitted, earlier) != nil {
		t.Fatalf("cannot go on from %+v: %v", omitted, err)
	}
	if err = large.Finish(r); err == nil && lasts >= stream.Len() {
		if next, err := ReadFrame(r); err != nil || next.ID != 2 {
			t.Fatalf("the next frame is %+v, %v", next, err)
		}
	}
	return large, stream.Len(), err
}

func TestAValueGoesOnFromAnyByteButNotFromAnothersStart(t *testing.T) {
	batch, other := largeBatch(1), largeBatch(2)
	for _, lasts := range []int{headBytes, LargeBytes / 2, LargeBytes - headBytes, LargeBytes, 2 * LargeBytes} {
		earlier, whole, _ := cross(t, batch, nil, lasts)
		again := batch
		again.After = 2 // so that the head differs
		for want, b := range map[int]record.Send{max(whole-lasts, 0): again, whole: other} {
			large, written, err := cross(t, b, earlier, 2*LargeBytes)
			if err != nil || !bytes.Equal(large.Payload, wire.AppendBytes(nil, b.Append(nil))) || written > want+2*headBytes {
				t.Errorf("after %d bytes, %d more crossed, where about %d should, or they differ: %v", lasts, written, want, err)
			}
		}
	}
}

func FuzzLargeFrames(f *testing.F) {
	var out Buffer
	var stream bytes.Buffer
	out.Send(1, largeBatch(1), false)
	_ = out.Flush(&stream)
	f.Add(stream.Bytes()[4:40], 5)
	f.Fuzz(func(t *testing.T, head []byte, have int) {
		frame := bytes.Clone(stream.Bytes())
		copy(frame[4:], head)
		r := bufio.NewReader(bytes.NewReader(frame))
		large, err := BeginLarge(r, len(frame)-4)
		if err != nil {
			return
		}
		if err := large.Finish(r); err != nil || !bytes.HasSuffix(frame, large.Payload) {
			t.Fatalf("the payload differs: %v", err)
		}
		stump := large.Stump()
		stump.Have += have
		_ = large.Resume(stump, large)
	})
}
