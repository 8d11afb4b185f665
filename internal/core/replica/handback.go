package replica

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// HandBack deletes a replica that a saved view has no more use for, and whatever an earlier run left of one.
// It reports whether the replica's id has changed.
func (r *Replica) HandBack(view *view.View) bool {
	id := r.meta.replicaID
	if r.handing || len(r.meta.chain.Boots) == 0 || id != 0 && !r.released(view) {
		return false
	}
	state := r.Storage.State
	empty := func() {
		r.enqueue(func() error {
			left := false
			if err := state.Scan(nil, nil, func(_, _ []byte) bool { left = true; return false }); err != nil || !left {
				return err
			}
			return state.Write([]disk.Change{clearArea(0), clearArea(spareArea(0)), clearArea(coverArea)})
		}, func() { r.handedBack = true })
	}
	if id == 0 {
		empty()
	} else {
		r.Take(0)
		r.write(disk.Batch{}, empty) // until then the log's metadata points at the state
	}
	r.handing = true
	return id != 0
}

func (r *Replica) released(view *view.View) bool {
	return view.Retired(r.meta.replicaID) && !view.Needed().Has(r.meta.replicaID)
}

// LeftBehind reports whether a saved view has no more use for this replica, which may still be a voter in its own history.
func (r *Replica) LeftBehind(view *view.View) bool {
	id, l := r.meta.replicaID, r.Ledger()
	if outline := r.vault.outline; outline != nil {
		return r.released(view) && slices.Contains(outline.Holders.Voters, id)
	}
	return id != 0 && r.released(view) && (l == nil || !r.Replayed() || slices.Contains(l.View.Holders.Voters, id))
}

// HandedBack reports whether the disk has given up its replica, and needs none of its blobs.
func (r *Replica) HandedBack() bool { return r.handedBack }

// Superseded reports whether a Body, as of view, has gone on without the stopped replica in log.
// One that has met another history never is: it may be all that is left of its own.
func Superseded(log disk.Log, view *view.View) bool {
	stored, _, err := log.Load()
	if err != nil || stored == nil {
		return false
	}
	m, err := readMeta(stored, &Witnesses{})
	id := m.replicaID
	return err == nil && !m.standing.MetAnother() && id <= view.Height && !view.Holders.Votes(id) && !view.Needed().Votes(id) &&
		(id == 0 || view.MemberByReplica(id) == nil)
}

// StoredBody says whose state a stopped replica has, or is zero.
func StoredBody(storage disk.Storage) (none ident.Body) {
	stored, _, err := storage.Log.Load()
	m, unreadable := readMeta(stored, &Witnesses{})
	if err == nil && unreadable == nil && m.blindness == blindWithBase {
		if v, err := readVault(storage.State, &m, nil); err == nil {
			return v.outline.Body
		}
	}
	if err != nil || unreadable != nil || !m.hasState {
		return none
	}
	l, err := ledger.Open(storage.State, m.area)
	if err != nil {
		return none
	}
	return l.View.Body
}

// Alone reports whether this replica is the only voter in its own history, which then has no record that it lacks.
func (r *Replica) Alone() bool {
	l := r.Ledger()
	if l == nil || l.Index < r.meta.commit {
		return false
	}
	needed := l.View.Needed()
	return len(needed.Outgoing) == 0 && slices.Equal(needed.Voters, []uint64{r.meta.replicaID})
}
