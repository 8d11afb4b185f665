package replica

import (
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// keptBoots bounds a Chain. A witness from before all of them can be neither confirmed nor refuted.
const keptBoots = 12

// Mark is a moment in the life of a replica's disk: one boot, and a count of completed syncs.
type Mark struct {
	Boot  uint64 `json:"boot"`
	Count uint64 `json:"count"`
}

// Chain is a replica's recent boots, oldest first, each with the last count that it reached.
type Chain struct {
	// Before is the count that the boots no longer listed had reached.
	Before uint64 `json:"before,omitempty"`
	Boots  []Mark `json:"boots"`
}

// Covers reports whether a disk with this history can be the one that was seen at witness.
func (c Chain) Covers(witness Mark) bool {
	for _, boot := range c.Boots {
		if boot.Boot == witness.Boot {
			return witness.Count <= boot.Count
		}
	}
	return witness.Count <= c.Before
}

// Last is the current boot and its count.
func (c Chain) Last() Mark {
	if len(c.Boots) == 0 {
		return Mark{Count: c.Before}
	}
	return c.Boots[len(c.Boots)-1]
}

// then returns the chain with one more boot.
func (c Chain) then(boot uint64) Chain {
	c.Boots = append(slices.Clone(c.Boots), Mark{Boot: boot, Count: c.Last().Count})
	if len(c.Boots) > keptBoots {
		c.Before, c.Boots = c.Boots[0].Count, c.Boots[1:]
	}
	return c
}

// Witness is a Mark that some member has seen of one replica.
type Witness struct {
	ReplicaID uint64 `json:"seat"`
	Mark
}

// Witnesses is what a member remembers of all replicas.
type Witnesses struct {
	// Seen has the latest mark of each replica. After it may come marks of that replica's other boots,
	// learnt at second hand, until a chain is found that covers them all.
	Seen []Witness
	// changed is set while something here is not in any write.
	changed bool
}

// Against returns a mark which shows that a replica's boot is behind, superseded or on a second
// branch. Marks of that boot itself are left out, since a chain in a message is soon out of date.
func (w *Witnesses) Against(replicaID uint64, chain Chain) (Witness, bool) {
	for _, seen := range w.Seen {
		if seen.ReplicaID == replicaID && seen.Boot != chain.Last().Boot && !chain.Covers(seen.Mark) {
			return seen, true
		}
	}
	return Witness{}, false
}

// Accept puts the mark of a boot that nothing is against in place of the replica's other boots'.
func (w *Witnesses) Accept(replicaID uint64, mark Mark) {
	w.Seen = slices.DeleteFunc(w.Seen, func(seen Witness) bool { return seen.ReplicaID == replicaID && seen.Boot != mark.Boot })
	w.Learn(Witness{replicaID, mark})
	w.Note(replicaID, mark)
}

// Learn keeps the mark of a boot that is new here, beside any others, and reports whether it was.
// Of a replica that is only ever heard of, it keeps the latest boots.
func (w *Witnesses) Learn(witness Witness) (fresh bool) {
	boots, oldest := 0, -1
	for i, seen := range w.Seen {
		if seen.ReplicaID != witness.ReplicaID {
			continue
		}
		if seen.Boot == witness.Boot {
			return false
		}
		if boots++; oldest < 0 || seen.Count < w.Seen[oldest].Count {
			oldest = i
		}
	}
	if boots >= keptBoots {
		if witness.Count <= w.Seen[oldest].Count {
			return false
		}
		w.Seen = slices.Delete(w.Seen, oldest, oldest+1)
	}
	w.Seen, w.changed = append(w.Seen, witness), true
	return true
}

// Note raises the count of a boot that was accepted.
func (w *Witnesses) Note(replicaID uint64, mark Mark) {
	for i := range w.Seen {
		if seen := &w.Seen[i]; seen.ReplicaID == replicaID && seen.Boot == mark.Boot && seen.Count < mark.Count {
			seen.Count, w.changed = mark.Count, true
		}
	}
}

// Prune forgets the replicas that a view shows to be gone for good.
func (w *Witnesses) Prune(view *view.View) {
	w.Seen = slices.DeleteFunc(w.Seen, func(witness Witness) bool { return view.Retired(witness.ReplicaID) })
}

// Standing says whether a replica may take part.
type Standing uint8

// The standings.
const (
	Sound     Standing = iota
	Copied             // its files may not be the originals
	Behind             // it has lost something that it had synced
	Forked             // it met another history of its Body
	Damaged            // what it has stored makes no sense, though its disk finds no fault
	Strayed            // it is an old image that made a history alone, and then met the true one
	Overruled          // its state differs from that of most holders; its host keeps a copy before it is refilled
	Readable           // it is a remote holder's that has since been made blind
)

// MetAnother reports whether the replica has met another history. It is then kept for good, since it may be all that is left of its own.
func (s Standing) MetAnother() bool { return s == Forked || s == Strayed }

// metaFormat numbers the layout of a meta.
// Only a blind replica's has blindMetaFormat, so that the release before can still read any other.
const metaFormat, blindMetaFormat = 4, 5

// meta is written with every change to the log, so none of its parts can get ahead of another.
// In particular the commit index is saved with the entries that it arrived with: without it a
// restarted replica could fall two configurations behind and win an election that it must not.
type meta struct {
	replicaID          uint64
	term, vote, commit uint64
	// area is where the state is, if hasState. Otherwise it is what an earlier replica left.
	area     byte
	hasState bool
	standing Standing
	lineage  disk.Lineage
	// reboot is the last disk.Storage.Reboot after which the replica was shown to lack nothing.
	reboot uint64
	chain  Chain
	// lastSent is that of the ledger, and is stored only for a replica that has Strayed.
	lastSent int64
	// keeper is set from a Farewell until Clear, and is stored only then.
	keeper uint64
	// sources is stored only if there are any; see Replica.Sources.
	sources Kin
	// lastChange is stored only by a blind replica, which has no state to find it from; see Replica.LastChange.
	blindness  blindness
	lastChange uint64
}

func (m *meta) append(dst []byte, witnesses *Witnesses) []byte {
	if m.blindness == sighted {
		dst = wire.AppendUints(dst, metaFormat)
	} else {
		dst = wire.AppendUints(dst, blindMetaFormat, uint64(m.blindness), m.lastChange)
	}
	dst = wire.AppendUints(dst, m.replicaID, m.term, m.vote, m.commit, uint64(m.area), uint64(m.standing))
	dst = wire.AppendBool(dst, m.hasState)
	dst = wire.AppendUints(dst, m.lineage.Copied, m.lineage.Behind, m.chain.Before, uint64(len(m.chain.Boots)))
	for _, boot := range m.chain.Boots {
		dst = wire.AppendUints(dst, boot.Boot, boot.Count)
	}
	dst = wire.AppendUints(dst, uint64(len(witnesses.Seen)))
	for _, seen := range witnesses.Seen {
		dst = wire.AppendUints(dst, seen.ReplicaID, seen.Boot, seen.Count)
	}
	if dst = wire.AppendUints(dst, m.reboot); m.standing == Strayed {
		dst = wire.AppendInt(dst, m.lastSent)
	}
	if m.sources != 0 {
		dst = wire.AppendUints(dst, m.keeper, uint64(m.sources))
	} else if m.keeper != 0 {
		dst = wire.AppendUints(dst, m.keeper)
	}
	return dst
}

func readMeta(stored []byte, witnesses *Witnesses) (meta, error) {
	if stored == nil {
		return meta{}, nil
	}
	r := wire.NewReader(stored)
	format := r.Uint()
	if format > blindMetaFormat {
		return meta{}, fmt.Errorf("the log has format %d, and this version reads up to %d", format, blindMetaFormat)
	}
	var kind, lastChange uint64
	if format == blindMetaFormat {
		kind, lastChange = r.Uint(), r.Uint()
	}
	m := meta{
		blindness: blindness(kind), lastChange: lastChange,
		replicaID: r.Uint(), term: r.Uint(), vote: r.Uint(), commit: r.Uint(), area: byte(r.Uint()), standing: Standing(r.Uint()),
		hasState: r.Bool(), lineage: disk.Lineage{Copied: r.Uint(), Behind: r.Uint()}, chain: Chain{Before: r.Uint()},
	}
	for range r.Count() {
		m.chain.Boots = append(m.chain.Boots, Mark{Boot: r.Uint(), Count: r.Uint()})
	}
	for range r.Count() {
		witnesses.Seen = append(witnesses.Seen, Witness{ReplicaID: r.Uint(), Mark: Mark{Boot: r.Uint(), Count: r.Uint()}})
	}
	if format > 1 {
		m.reboot = r.Uint()
	}
	if m.standing == Strayed {
		m.lastSent = r.Int()
	}
	if r.More() {
		m.keeper = r.Uint()
	}
	if r.More() {
		m.sources = Kin(r.Uint())
	}
	if r.Err() != nil {
		return meta{}, fmt.Errorf("%w: the log's metadata is unreadable", disk.ErrDamaged)
	}
	return m, nil
}
