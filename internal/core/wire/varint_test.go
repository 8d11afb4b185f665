package wire

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestQuickReadersAgreeWithPlainOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200_000 {
		data := make([]byte, random.IntN(300))
		for i := range data {
			data[i] = []byte{0, 1, 2, 0x7f, 0x80, 0x81, 0xff, 0xff, byte(random.Uint32())}[random.IntN(9)]
		}
		want, wantWidth := binary.Uvarint(data)
		if got, width := Uvarint(data); got != want || width != wantWidth {
			t.Fatalf("%x is %d in %d bytes, not %d in %d", data, got, width, want, wantWidth)
		}
		count, rest := SkipShort(data, random.IntN(9))
		r := NewReader(data)
		for range count {
			if field, marked := r.Marked(); marked || len(field) >= ShortBytes {
				t.Fatalf("%x has a field that is not short among its first %d", data, count)
			}
		}
		if r.Err() != nil || !bytes.Equal(rest, r.Rest()) {
			t.Fatalf("after %d fields of %x there is %x", count, data, rest)
		}
	}
}

func TestGrowKeepsWhatABufferHolds(t *testing.T) {
	var want []byte
	buffer := Borrow()
	for n := 1; n < 16<<20; n *= 3 {
		if buffer = Grow(buffer, n); cap(buffer)-len(buffer) < n || !bytes.Equal(buffer, want) {
			t.Fatalf("%d bytes with room for %d more became %d with room for %d", len(want), n, len(buffer), cap(buffer)-len(buffer))
		}
		more := bytes.Repeat([]byte{byte(n)}, n)
		buffer, want = append(buffer, more...), append(want, more...)
	}
	GiveBack(buffer)
}
