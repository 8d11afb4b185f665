package wire

import (
	"encoding/binary"
	"math/bits"
)

// Uvarint is binary.Uvarint, but takes eight bytes at once where there are so many.
func Uvarint(b []byte) (n uint64, width int) {
	if len(b) < 8 {
		return binary.Uvarint(b)
	}
	const continues = 0x8080808080808080
	n = binary.LittleEndian.Uint64(b)
	ends := ^n & continues
	n &= (ends ^ (ends - 1)) &^ continues
	n = n&0x007f007f007f007f | n&0x7f007f007f007f00>>1
	n = n&0x00003fff00003fff | n&0x3fff00003fff0000>>2
	n = n&0x000000000fffffff | n&0x0fffffff00000000>>4
	switch {
	case ends != 0:
		return n, (bits.TrailingZeros64(ends) + 1) / 8
	case len(b) > 8 && b[8] < 0x80: // as a time is
		return n | uint64(b[8])<<56, 9
	}
	return binary.Uvarint(b)
}

// AppendUint is binary.AppendUvarint, but writes eight bytes at once where there is room. So it may change the
// spare capacity of dst, which must be the caller's own.
func AppendUint(dst []byte, n uint64) []byte {
	if n < 0x80 {
		return append(dst, byte(n))
	}
	return appendLongUint(dst, n)
}

func appendLongUint(dst []byte, n uint64) []byte {
	at := len(dst)
	if n >= 1<<56 || cap(dst)-at < 8 {
		return binary.AppendUvarint(dst, n)
	}
	width := (bits.Len64(n|1) + 6) * 37 >> 8 // a seventh
	n = n&0x000000000fffffff | n&0x00fffffff0000000<<4
	n = n&0x00003fff00003fff | n&0x0fffc0000fffc000<<2
	n = n&0x007f007f007f007f | n&0x3f803f803f803f80<<1
	binary.LittleEndian.PutUint64(dst[at:at+8], n|0x0080808080808080>>(uint(64-8*width)&63))
	return dst[:at+width]
}

// ZigZag is the number that stands for a signed one in a varint.
func ZigZag(n int64) uint64 { return uint64(n<<1) ^ uint64(n>>63) }

// SkipShort passes over up to most leading fields that are whole, not marked, and shorter than ShortBytes.
// Nearly all are, and such a walk is all that a replica does with them.
func SkipShort(packed []byte, most int) (count int, rest []byte) {
	at := 0
	for ; count < most && at < len(packed); count++ {
		length, next := int(packed[at]), at+1
		if length >= 0x80 {
			if next == len(packed) || packed[next]-1 >= 0x7f {
				break
			}
			length, next = length&0x7f|int(packed[next])<<7, next+1
		}
		if next+length > len(packed) {
			break
		}
		at = next + length
	}
	return count, packed[at:]
}

// ShortBytes is the least length that takes three bytes to write.
const ShortBytes = 1 << 14
