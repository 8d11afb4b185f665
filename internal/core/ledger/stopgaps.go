package ledger

import (
	"bytes"

	"github.com/hearthnet/bodyline/internal/core/blob"
)

// A blind holder's log runs ahead of its blobs. So a Ledger that replays it remembers each key's last value that can be had,
// and LoseBlobs goes back to that.

// stopgaps has those values, for the keys of state whose present blob is missing.
type stopgaps struct {
	missing func(blob.ID) bool
	values  map[stateKey]stopgap
}

type stateKey struct {
	folder
	key string
}

// stopgap is what a key had until a time. That may be nothing.
type stopgap struct {
	value []byte
	until int64
}

// KeepStopgaps has that done from now on.
func (l *Ledger) KeepStopgaps(missing func(blob.ID) bool) {
	l.stopgaps = &stopgaps{missing: missing, values: map[stateKey]stopgap{}}
}

// InheritStopgaps is for a Ledger that has been opened on another's last checkpoint.
func (l *Ledger) InheritStopgaps(from *Ledger) { l.stopgaps = from.stopgaps }

// RestoredBlobs lists those that are in use, and those of the stopgaps, in no order. It follows KeepStopgaps.
func (l *Ledger) RestoredBlobs() (ids []blob.ID) {
	for _, use := range l.Blobs() {
		ids = append(ids, use.ID)
	}
	for _, earlier := range l.stopgaps.values {
		if ref, large := blob.Read(earlier.value); large {
			ids = append(ids, ref.ID)
		}
	}
	return ids
}

// noteStopgap precedes the write of a value with this blob, which is zero for a small one.
func (l *Ledger) noteStopgap(f folder, key []byte, id blob.ID) {
	s, at := l.stopgaps, stateKey{f, string(key)}
	switch former, large := l.uses[f][at.key]; {
	case id.Size == 0 || !s.missing(id):
		delete(s.values, at)
	case !large || !s.missing(former):
		s.values[at] = stopgap{bytes.Clone(l.get(f, key)), l.Time}
	}
}

func (s *stopgaps) of(f folder, key []byte) stopgap {
	if s == nil {
		return stopgap{}
	}
	return s.values[stateKey{f, string(key)}]
}

// ProgramBlob is that of the deployed program, or zero if that is small.
func (l *Ledger) ProgramBlob() blob.ID { return l.uses[folder{kind: programKeys}][""] }

// StateBlobs lists those of the deployed program and of the components' state, in no order, and some perhaps twice.
// Each has taken the place of an earlier value, which a waiting value does not.
func (l *Ledger) StateBlobs() (ids []blob.ID) {
	if id := l.ProgramBlob(); id.Size > 0 {
		ids = append(ids, id)
	}
	for f, uses := range l.uses {
		if f.kind == stateKeys {
			for _, id := range uses {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// KeepsBlobs reports whether KeepsBlob holds for any that is not just reserved.
func (l *Ledger) KeepsBlobs() bool { return len(l.blobs) > 0 }
