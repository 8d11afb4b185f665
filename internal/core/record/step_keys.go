package record

import (
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Every replica needs a step's keys to apply it, so they cannot be a blob. Where there are very many, as when
// a window closes, each is written as what it does not share with the start and the end of the one before.

// maxUnfoldedBytes is more than a call and the rest of its round may write.
const maxUnfoldedBytes = 64 << 20

func foldKeys(writes []byte) (folded []byte) {
	var last []byte
	for key, value := range EachWrite(writes) {
		most, start, end := min(len(key), len(last)), 0, 0
		for end < most && key[len(key)-1-end] == last[len(last)-1-end] {
			end++
		}
		for start+end < most && key[start] == last[start] {
			start++
		}
		folded, last = AppendWrite(wire.AppendUints(folded, uint64(start), uint64(end)), key[start:len(key)-end], value), key
	}
	return folded
}

// unfoldKeys gives writes that are not whole, and so are rejected, for what is malformed.
func unfoldKeys(folded []byte) (writes []byte) {
	var last, key []byte
	for r := wire.NewReader(folded); r.More(); last, key = key, last {
		start, end, middle, value := r.Small(), r.Small(), r.Bytes(), r.Bytes()
		if r.Err() != nil || start > len(last) || end > len(last) || len(writes) > maxUnfoldedBytes {
			return []byte{1}
		}
		key = append(append(append(key[:0], last[:start]...), middle...), last[len(last)-end:]...)
		writes = AppendWrite(writes, key, value)
	}
	return writes
}
