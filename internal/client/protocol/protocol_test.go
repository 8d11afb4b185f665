package protocol

import (
	"bufio"
	"bytes"
	"reflect"
	"testing"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

var (
	testBatch   = record.Send{Sender: 1, TypeTag: 9, After: 1, First: 2, Count: 1, Values: wire.AppendBytes(nil, "v")}
	testReceipt = service.Receipt{Epoch: 3, Forgotten: 4, Credit: credit.Grant{Times: 1, Plus: 2, Most: 3, Quickest: 4}, Lost: []record.Range{{First: 5, Last: 6}}, Err: &api.Error{Code: service.Busy, Reason: "full", Unsure: true, RetryAfter: 7}}
)

func written(t testing.TB, chunk record.Chunk) []byte {
	var out Buffer
	out.Send(1, testBatch, true)
	out.Send(2, testBatch, true)
	out.Send(3, testBatch, false)
	out.Chunk(2, "pi", chunk)
	out.Chunk(4, "pi", chunk)
	out.Receipt(3, 2, testReceipt)
	size := out.Len()
	var stream bytes.Buffer
	if err := out.Flush(&stream); err != nil || stream.Len() != size || out.Len() != 0 {
		t.Fatalf("flushed %d of %d bytes: %v", stream.Len(), size, err)
	}
	return stream.Bytes()
}

func TestFramesSurviveTheWire(t *testing.T) {
	for _, size := range []int{0, copyLimit + 1} {
		chunk := record.Chunk{First: 7, Count: 1, Epoch: 8, Values: wire.AppendBytes(nil, make([]byte, size))}
		r := bufio.NewReader(bytes.NewReader(written(t, chunk)))
		next := func(id uint64) []byte {
			frame, err := ReadFrame(r)
			if err != nil || frame.ID != id {
				t.Fatalf("frame %d, want %d: %v", frame.ID, id, err)
			}
			return frame.Payload
		}
		one := service.Wave{}.Add(testBatch)
		if again, fresh := next(1), next(3); !bytes.Equal(again, one.Add(testBatch).Sends) || !bytes.Equal(fresh, one.Sends) {
			t.Errorf("waves: %v and %v", again, fresh)
		}
		var chunks wire.Reader
		for _, want := range []uint64{2, 4} {
			if want == 2 || size > copyLimit {
				chunks = wire.NewReader(next(0))
			}
			if id, host, got, err := ReadChunk(&chunks); err != nil || id != want || string(host) != "pi" || !reflect.DeepEqual(got, chunk) {
				t.Errorf("chunk of %d bytes for %d from %q: %v", size, id, host, err)
			}
		}
		if count, got, err := ReadReceipt(next(3)); err != nil || count != 2 || !reflect.DeepEqual(got, testReceipt) {
			t.Errorf("receipt of %d: %+v, %v", count, got, err)
		}
	}
}

func FuzzFrames(f *testing.F) {
	f.Add(written(f, record.Chunk{Count: 1, Values: []byte{0}}))
	f.Fuzz(func(t *testing.T, stream []byte) {
		for r := bufio.NewReader(bytes.NewReader(stream)); ; {
			frame, err := ReadFrame(r)
			if err != nil {
				return
			}
			_, _, _ = ReadReceipt(frame.Payload)
			if _, _, chunk, err := ReadChunk(new(wire.NewReader(frame.Payload))); err == nil && chunk.Count > len(chunk.Values) {
				t.Fatalf("%d values in %d bytes", chunk.Count, len(chunk.Values))
			}
		}
	})
}
