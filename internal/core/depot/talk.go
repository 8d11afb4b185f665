package depot

import (
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/leaderstream"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A msg.UpShelf or msg.DownShelf carries the number of a listing, and then words. Each is a kind, a name and a number.
const (
	// These go up. A listing begins with its number's first word.
	wordListed  = iota + 1 // a file; 1 if it is whole
	wordReplica            // ends the listing; the holder's replica id
	wordSynced             // a file is whole; the number of its wordFetch
	wordDamaged            // a file no longer is

	// These go down.
	wordFetch // a number for the answer
	wordDrop  // unlessWhole, or 0
)

// From the version sparingVersion, a drop may spare a file that has become whole while the order was on its way.
const unlessWhole, sparingVersion = 1, 7

// mostWordBytes is about the size of one item.
const mostWordBytes = 16 << 10

type word struct {
	kind   uint64
	name   blob.ID
	number uint64
}

// speaker gathers words for one end of a leader stream.
type speaker struct {
	stream *leaderstream.Stream
	item   uint64
	// listing tells words about one replica's disk from those about the one before. It is 0 until there is one.
	listing uint64
	words   []byte
}

func (s *speaker) say(kind uint64, name blob.ID, number uint64) {
	s.words = wire.AppendUints(name.Append(wire.AppendUints(s.words, kind)), number)
	if len(s.words) >= mostWordBytes {
		s.flush()
	}
}

func (s *speaker) flush() {
	if len(s.words) > 0 {
		s.stream.Put(s.item, s.listing, s.words)
		s.words = nil
	}
}

// eachWord reports whether a payload made sense.
func eachWord(payload []byte, take func(word)) bool {
	for in := wire.NewReader(payload); in.More(); {
		kind := in.Uint()
		name, ok := blob.ReadStoredID(&in)
		number := in.Uint()
		if !ok || in.Err() != nil {
			return false
		}
		take(word{kind, name, number})
	}
	return true
}
