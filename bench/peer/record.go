package peer

import (
	"encoding/binary"
	"iter"

	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// A message is its number in its hop's series, and then one record or more.
const numberBytes = 8

// record is a value on its way along one of a program's paths.
type record struct {
	path int
	workload.Value
}

func (r *record) append(to []byte) []byte {
	for _, n := range [...]int64{int64(r.path), r.Sender, r.N, r.Route, r.Hash, int64(len(r.Key)), int64(len(r.Pad))} {
		to = binary.AppendUvarint(to, uint64(n))
	}
	return append(append(to, r.Key...), r.Pad...)
}

// records reads a message that this process wrote. It yields the same record each time.
func records(message []byte) iter.Seq[*record] {
	return func(yield func(*record) bool) {
		text, at := string(message), numberBytes // one copy serves every key and pad
		number := func() int64 {
			n, size := binary.Uvarint(message[at:])
			at += size
			return int64(n)
		}
		for r := new(record); at < len(message); {
			r.path, r.Sender, r.N, r.Route, r.Hash = int(number()), number(), number(), number(), number()
			key, pad := int(number()), int(number())
			r.Key, r.Pad = text[at:at+key], text[at+key:at+key+pad]
			if at += key + pad; !yield(r) {
				return
			}
		}
	}
}
