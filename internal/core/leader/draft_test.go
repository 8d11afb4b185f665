package leader

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

func TestADraftJoinsToTheEntryThatCopyingWouldGive(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		d, want := draft{small: []byte("head"), size: 4}, []byte("head")
		for i := range random.IntN(6) {
			record := bytes.Repeat([]byte{byte(i)}, random.IntN(2*bulkBytes))
			d.add(record)
			want = wire.AppendBytes(want, record)
		}
		if got := d.join(); !bytes.Equal(got, want) || d.size != len(want) {
			t.Fatalf("it has %d bytes, counts %d, and should have %d", len(got), d.size, len(want))
		}
	}
}
