package host

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strconv"

	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/store"
)

// A share is noted as unclaimed before it is founded and before its membership goes, so that whatever interrupts
// either, the next opening of the store deletes it. One that merely has no membership stays, since that file may be restored,
// unless its Body is seen to have replaced it.

func (id *identity) unclaimedPath(share uint64) string {
	return filepath.Join(id.dir, unclaimedFolder, strconv.FormatUint(share, 16))
}

// disclaim writes an empty file.
func (id *identity) disclaim(share uint64) error {
	id.making.Lock()
	err := makeFolder(filepath.Join(id.dir, unclaimedFolder))
	id.making.Unlock()
	if err != nil {
		return err
	}
	return writeFile(id.unclaimedPath(share), nil)
}

func (id *identity) unclaimed() (shares []uint64) {
	entries, _ := os.ReadDir(filepath.Join(id.dir, unclaimedFolder)) // there may be none
	for _, entry := range entries {
		if share, err := strconv.ParseUint(entry.Name(), 16, 64); err == nil {
			shares = append(shares, share)
		}
	}
	return shares
}

func (id *identity) removeNote(share uint64) error {
	if err := removeFile(id.unclaimedPath(share)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (h *Host) dropShare(from *store.Store, share uint64) error {
	if err := from.Drop(share); err != nil {
		return err
	}
	return h.identity.removeNote(share)
}

// claims returns the shares that are in use, and the views by share of the Bodies that have removed this host.
func (h *Host) claims() (used map[uint64]bool, former map[uint64]*view.View) {
	h.mu.Lock()
	defer h.mu.Unlock()
	used, former = maps.Clone(h.founding), map[uint64]*view.View{}
	for _, b := range h.bodies {
		if view := b.View(); view.MemberByKey(h.Key()) == nil {
			former[b.share] = view
		} else {
			used[b.share] = true
		}
	}
	return used, former
}

// seekUnclaimed opens a store that no member may need, if it has something to delete.
func (h *Host) seekUnclaimed() {
	if _, former := h.claims(); len(former)+len(h.identity.unclaimed()) > 0 && exists(h.storage.dir) {
		h.storage.acquire(h.ctx)
	}
}

// dropUnclaimed deletes what no member will use again. Its errors are the store's, which announces them.
func (h *Host) dropUnclaimed(from *store.Store) {
	// Earlier versions left no notes, but a recovery that did not finish has no log.
	shares, _ := from.Unfounded()
	shares = append(shares, h.identity.unclaimed()...)
	used, former := h.claims()
	for _, share := range from.Founded() {
		view := former[share]
		if view == nil && !used[share] {
			if b := h.Body(replica.StoredBody(from.Share(share))); b != nil {
				view = b.View()
			}
		}
		if view != nil && replica.Superseded(from.Share(share).Log, view) && h.keepCopy(from, share) == nil {
			shares = append(shares, share)
		}
	}
	for _, share := range shares {
		if !used[share] {
			_ = h.dropShare(from, share)
		} else if !h.isFounding(share) {
			_ = h.identity.removeNote(share)
		}
	}
}

func (h *Host) isFounding(share uint64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.founding[share]
}

// beginFounding notes a new share, and keeps it from being deleted until end.
func (h *Host) beginFounding(share uint64) (end func(), err error) {
	h.mu.Lock()
	h.founding[share] = true
	h.mu.Unlock()
	return func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.founding, share)
	}, h.identity.disclaim(share)
}
