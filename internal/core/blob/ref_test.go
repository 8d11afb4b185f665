package blob

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

func noise(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(random.Uint32())
	}
	return data
}

func TestPackedValuesComeBackAsTheyWere(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var sent, plain []byte
		count := random.IntN(40)
		for range count {
			value := noise(random, []int{0, 3, 59, 60, 61, 300}[random.IntN(6)])
			if random.IntN(8) == 0 { // a client's attempt at a Ref
				value = Ref{ID: Identify(value)}.Append(nil)
				sent = wire.AppendMarked(sent, value)
			} else {
				sent = wire.AppendBytes(sent, value)
			}
			plain = wire.AppendBytes(plain, value)
		}
		p := &Packer{PieceBytes: 12}
		packed := p.Values(sent, true)
		if !Holds(packed, count, 2000, true) || !Needed(sent, 60) && !bytes.Equal(sent, plain) {
			t.Fatalf("%d values were packed as %x", count, packed)
		}
		var got []byte
		for _, stretch := range Stretches(packed) {
			if ref, ok := First(stretch); ok {
				stretch = ref.Expand(p.Blobs[slices.IndexFunc(p.Blobs, func(b Blob) bool { return b.ID == ref.ID })].Data)
			}
			got = append(got, stretch...)
		}
		if !bytes.Equal(got, plain) {
			t.Fatalf("%x came back as %x", plain, got)
		}
	}
}

func TestAValueWithOtherSmallFieldsNamesTheSameBlob(t *testing.T) {
	p, frame := &Packer{PieceBytes: PieceBytes}, wire.AppendBytes(nil, noise(rand.New(rand.NewPCG(1, 2)), 1<<20))
	alone, stamped := p.Value(frame), p.Value(slices.Concat(wire.AppendBytes(nil, "the door"), frame, wire.AppendInt(nil, 1234567)))
	if alone.ID != stamped.ID || alone.Size != 1<<20 {
		t.Errorf("the frame is %v, and with a stamp %v", alone.ID, stamped.ID)
	}
}
