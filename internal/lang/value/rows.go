package value

import (
	"encoding/binary"
	"math/bits"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

const highBits = 0x8080808080808080

// ValidateRows is Validate for each of some packed values, whose lengths the caller has checked.
func (t *Type) ValidateRows(rows []byte) error {
	for len(rows) > 0 {
		_, rows = t.SkipRows(rows, len(rows), len(rows))
		if r := wire.NewReader(rows); r.More() {
			if err := t.Validate(r.Bytes()); err != nil {
				return err
			}
			rows = r.Rest()
		}
	}
	return nil
}

// SkipRows passes over up to most leading rows that Validate accepts, of up to longest bytes. It stops at any that is
// out of the ordinary: it takes only short ones, of numbers, bools and texts or a record of those.
func (t *Type) SkipRows(rows []byte, most, longest int) (count int, rest []byte) {
	var room [16]Kind
	kinds := append(room[:0], t.kind)
	if len(t.fields) > 0 && len(t.fields) <= len(room) {
		kinds = room[:len(t.fields)]
		for i := range kinds {
			kinds[i] = t.fields[i].Type.kind
		}
	}
	for ; count < most && len(rows) > 1; count++ {
		start, end := 1, 1+int(rows[0])
		if rows[0] >= 0x80 {
			if start, end = 2, 2+int(rows[0]&0x7f)+int(rows[1])<<7; rows[1]-1 >= 0x7f {
				break
			}
		}
		if end > len(rows) || end-start > longest || skipFlat(kinds, rows, start) != end {
			break
		}
		rows = rows[end:]
	}
	return count, rows
}

// skipFlat returns where the parts that start at a place end, or 0. It reads past the end of a row, so as to take eight bytes at once.
func skipFlat(kinds []Kind, data []byte, at int) int {
	for _, kind := range kinds {
		if at+8 > len(data) {
			return 0
		}
		switch word := binary.LittleEndian.Uint64(data[at:]); {
		case (kind == KindInt || kind == KindTime || kind == KindDuration) && ^word&highBits != 0:
			at += bits.TrailingZeros64(^word&highBits)/8 + 1
		case (kind == KindString || kind == KindBytes) && word&0x80 == 0:
			end := at + 1 + int(word&0x7f)
			if end > len(data) || kind == KindString && (end-at > 8 || (word&highBits)<<(uint(64-8*(end-at))&63) != 0) && !isText(data[at+1:end]) {
				return 0
			}
			at = end
		case kind == KindFloat && word>>52&0x7ff != 0x7ff:
			at += 8
		case kind == KindBool && word&0xff <= 1:
			at++
		default:
			return 0
		}
	}
	return at
}

// isText is utf8.Valid, but quicker for short texts in ASCII.
func isText(text []byte) bool {
	var seen uint64
	switch n := len(text); {
	case n < 8:
		seen = wire.KeyWord(wire.View(text))
	case n <= 64:
		seen = binary.LittleEndian.Uint64(text[n-8:])
		for rest := text; len(rest) > 8; rest = rest[8:] {
			seen |= binary.LittleEndian.Uint64(rest)
		}
	default:
		return utf8.Valid(text)
	}
	return seen&highBits == 0 || utf8.Valid(text)
}
