package replica

import (
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ledger"
)

// HandBack deletes a replica that a saved view has no more use for, and whatever an earlier run left of one.
// It reports whether the replica's id has changed.
func (r *Replica) HandBack(view *ledger.View) bool {
	id := r.meta.replicaID
	if r.handing || len(r.meta.chain.Boots) == 0 || id != 0 && (!view.Retired(id) || view.Needed().Has(id)) {
		return false
	}
	state := r.Storage.State
	empty := func() {
		r.enqueue(func() error {
			left := false
			if err := state.Scan(nil, nil, func(_, _ []byte) bool { left = true; return false }); err != nil || !left {
				return err
			}
			return state.Write([]disk.Change{clearArea(0), clearArea(spareArea(0))})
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

// HandedBack reports whether the disk has given up its replica, and needs none of its blobs.
func (r *Replica) HandedBack() bool { return r.handedBack }
