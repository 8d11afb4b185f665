package ledger

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
)

// A blind holder's log runs ahead of its blobs. So a Ledger that replays it counts the keys of state that cannot be had,
// and the restore can end where there are none.

// stateGaps has the keys of state whose blob is missing.
type stateGaps struct {
	missing func(blob.ID) bool
	keys    map[stateKey]bool
}

type stateKey struct {
	folder
	key string
}

// WatchState counts those afresh, and follows them from now on.
func (l *Ledger) WatchState(missing func(blob.ID) bool) {
	l.gaps = &stateGaps{missing: missing, keys: map[stateKey]bool{}}
	for f, uses := range l.uses {
		for key, id := range uses {
			l.gaps.begin(f, key, id)
		}
	}
}

// MissingKeys is that count. It follows WatchState.
func (l *Ledger) MissingKeys() int { return len(l.gaps.keys) }

// LackingState names the components that have such a key. It follows WatchState.
func (l *Ledger) LackingState() (names []string) {
	folders := map[folder]bool{}
	for key := range l.gaps.keys {
		folders[key.folder] = true
	}
	for c := range l.Accounts {
		if folders[l.stateFolder(c, false)] {
			names = append(names, l.Graph.Components[c].Name)
		}
	}
	slices.Sort(names)
	return names
}

func (g *stateGaps) begin(f folder, key string, id blob.ID) {
	if g != nil && f.kind == stateKeys && g.missing(id) {
		g.keys[stateKey{f, key}] = true
	}
}

func (g *stateGaps) end(f folder, key string) {
	if g != nil {
		delete(g.keys, stateKey{f, key})
	}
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
