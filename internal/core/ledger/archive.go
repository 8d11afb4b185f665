package ledger

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// The programs that deploys have replaced are kept for rolling back, within these bounds.
const (
	keptPrograms     = 20
	keptProgramBytes = 64 << 20
	// They take at most 1/ProgramShare of what a host allows.
	ProgramShare = 4
)

// archived holds those programs by hash, and their list under the empty key.
var archived = folder{programKeys, 1}

// Version is a program that the Body runs or has run.
type Version struct {
	Hash  ident.Hash `json:"hash"`
	Name  string     `json:"name"`
	Bytes int        `json:"bytes"`
	// Replaced is the Body's time at the deploy that ended it, or zero.
	Replaced int64 `json:"replaced,omitempty"`
}

// Versions lists the deployed program and the earlier ones that are kept, newest first.
func (l *Ledger) Versions() []Version {
	if l.View.Program.IsZero() {
		return nil
	}
	var earlier []Version
	l.getJSON(archived, nil, &earlier)
	return append([]Version{{Hash: l.Graph.Hash, Name: l.Graph.Filename, Bytes: graph.ProgramBytes(l.Source())}}, earlier...)
}

// SourceOf is Source for any of the Versions. It returns nil for another hash.
func (l *Ledger) SourceOf(hash ident.Hash) []byte {
	if hash == l.Graph.Hash {
		return l.Source()
	}
	// Format 2 could archive another program's text.
	if stored := l.get(archived, hash[:]); graph.ProgramHash(stored) == hash {
		return stored
	}
	return nil
}

// archive keeps the deployed program, as another is about to replace it.
func (l *Ledger) archive(k *judge.Carry) {
	versions, next := l.Versions(), k.Graph.Hash
	versions[0].Replaced = l.Time
	l.put(archived, versions[0].Hash[:], l.Source())
	count, bytes, most := 0, 0, int64(keptProgramBytes)
	if member := l.View.LeastShareOfAll(); member != nil {
		most = min(most, member.DiskShare/ProgramShare)
	}
	versions = slices.DeleteFunc(versions, func(v Version) bool {
		if v.Hash != next {
			count, bytes = count+1, bytes+v.Bytes
		}
		drop := v.Hash == next || count > keptPrograms || int64(bytes) > most
		if drop {
			l.put(archived, v.Hash[:], nil)
			l.put(lineages, v.Hash[:], nil)
		}
		return drop
	})
	if l.put(archived, nil, wire.MustJSON(versions)); l.View.HasFormat3Rules() {
		l.traceLineages(k, versions)
	}
}
