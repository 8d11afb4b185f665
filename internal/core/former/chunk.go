package former

import (
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// ReadChunkFields decodes the header of a stored chunk, up to the length of its Values.
// Any origins come first, after a zero, which is no value's number.
func ReadChunkFields(r *wire.Reader) (c record.Chunk) {
	if ahead := *r; ahead.Uint() == 0 {
		*r = ahead
		c.ReadOrigins(r)
		c.Origins = translateOrigins(c.Origins)
	}
	c.ReadRequired(r)
	return c
}

// translateOrigins encodes runs anew. Each origin had four numbers, and three more fields unless its Seq was zero.
func translateOrigins(stored []byte) (origins []byte) {
	for r := wire.NewReader(stored); r.More(); {
		count, o := r.Small(), record.SavedOrigin{Origin: record.Origin{Time: r.Int()}}
		if o.Now, o.Former.Fresh, o.Seq = o.Time+r.Int(), r.Int(), r.Int(); o.Seq != 0 {
			o.Tie, o.Depth, o.Path = r.Uint(), r.Uint(), string(r.Bytes())
		}
		origins = o.AppendRun(origins, count)
	}
	return origins
}

// retrySeq is the Seq in the origin of a value that was retried. Its Tie and Depth then give the first attempt.
const retrySeq = -3

// SplitRetries gives a stored chunk in pieces, so that each retried value is a chunk of its own with Retry set.
func SplitRetries(stored record.Chunk) []record.Chunk {
	var pieces []record.Chunk
	rest, seq := stored, stored.First
	take := func(count uint64, retry *record.Attempt) {
		piece := rest
		piece.Count, piece.Retry = int(count), retry
		if rest = rest.From(rest.First + count); rest.Count > 0 { // chunks were joined only if they named no blob
			piece.Values = piece.Values[:len(piece.Values)-len(rest.Values)]
		}
		pieces = append(pieces, piece)
	}
	for count, origin := range stored.Runs() {
		if origin.Seq == retrySeq {
			if seq > rest.First {
				take(seq-rest.First, nil)
			}
			take(1, &record.Attempt{Epoch: origin.Tie, Seq: origin.Depth})
		}
		seq += uint64(count)
	}
	if rest.Count > 0 {
		pieces = append(pieces, rest)
	}
	return pieces
}
