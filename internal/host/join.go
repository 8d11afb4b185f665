package host

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/admission"
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Init founds a Body whose only member is this host.
func (h *Host) Init(name string, offers []string) (*Body, error) { return h.Recover(name, offers, nil) }

// Recover founds a new Body from an image of another, which it names as its ancestor.
func (h *Host) Recover(name string, offers []string, ancestor body.Image) (*Body, error) {
	if err := h.CheckSharing(ident.Body{}); err != nil {
		return nil, err
	}
	return h.found(name, offers, ancestor, func(m membership) (*Body, error) { return h.enrol(m, Terms{Offers: offers}) })
}

// found fills a new share, whose membership enrol must save.
func (h *Host) found(name string, offers []string, ancestor body.Image, enrol func(membership) (*Body, error)) (*Body, error) {
	store, err := h.storage.working(h.ctx)
	if err != nil {
		return nil, err
	}
	m := membership{Share: rand.Uint64()}
	founder := view.Member{Name: name, Key: h.Key(), Offers: offers, Addrs: h.Addrs()}
	end, err := h.beginFounding(m.Share)
	defer end()
	if err != nil {
		return nil, err
	}
	var b *Body
	if m.View, err = body.Found(store.BulkShare(m.Share), body.Tuning{Newest: h.ceiling()}, founder, rand.Uint64(), h.wall(), ancestor); err == nil {
		// A save that failed may yet have left the membership, which then needs its share.
		if b, err = enrol(m); err != nil && exists(h.identity.pathOf(m.View.Body)) {
			return nil, err
		}
	}
	if err != nil {
		return nil, errors.Join(err, h.dropShare(store, m.Share))
	}
	_ = h.identity.removeNote(m.Share) // or the next start does
	return b, nil
}

// Add makes the host a member of a Body that has let it join. If the host had been removed from
// that Body, it starts afresh.
func (h *Host) Add(view *view.View, admitted admission.Chain, terms Terms) (*Body, error) {
	self := view.MemberByKey(h.Key())
	if self == nil {
		return nil, fmt.Errorf("this host is not among the members of Body %s", view.Body.Short())
	}
	defer h.holdMembership(view.Body)()
	if h.ctx.Err() != nil {
		return nil, ErrStopped
	}
	if b := h.Body(view.Body); b != nil {
		if known := b.View(); known.Height >= view.Height || known.Member(self.ID) != nil {
			return b, nil
		}
		// Anyone can write an invite that names a Body of this host, and must not displace it so.
		if known := b.View(); known.MemberByKey(h.Key()) != nil && admitted.Verify(known, h.Key()) != nil {
			return nil, fmt.Errorf("this host is a member of Body %s, and knows nobody who let it in again; join from a new folder", view.Body.Short())
		}
		if err := h.forget(b, true); err != nil {
			return nil, err
		}
	}
	return h.enrol(membership{View: view, Share: rand.Uint64(), Admission: admitted}, terms)
}

// holdMembership keeps others from adding or forgetting a Body until release. It holds up few other
// Bodies, so a host that is asked into a hundred at once waits for all their syncs together.
func (h *Host) holdMembership(id ident.Body) (release func()) {
	lock := &h.joining[id[0]]
	lock.Lock()
	return lock.Unlock
}

// adopt gives a membership its handle and the worker with the fewest Bodies.
func (h *Host) adopt(m membership) *Body {
	h.mu.Lock()
	defer h.mu.Unlock()
	w := slices.MinFunc(h.workers, func(a, b *worker) int { return cmp.Compare(a.bodies, b.bodies) })
	w.bodies++
	b := newBody(h, w, m)
	h.bodies[b.id] = b
	if h.started && h.ctx.Err() == nil {
		h.tasks.Go(b.supervise)
	}
	return b
}

// Salvage returns all that this host has of a Body whose majority is gone for good.
// The host must not have been started, and the image must be closed before the host is.
func (h *Host) Salvage(id ident.Body) (*replica.Whole, error) {
	b := h.Body(id)
	switch {
	case b == nil:
		return nil, errNotJoined(id)
	case h.hasStarted():
		return nil, errors.New("a running host cannot be salvaged; stop it first")
	case !h.hasCopy(b.View()) && (b.View().MemberByKey(h.Key()) != nil || !exists(h.storage.dir)): // a removed host may have kept one
		return nil, fmt.Errorf("this host is neither a holder nor a standby of Body %s, so it has none of its data", id.Short())
	}
	store, err := h.storage.working(h.ctx)
	if err != nil {
		return nil, err
	}
	return body.Salvage(store.BulkShare(b.share), body.Tuning{})
}

// HasRoom reports whether so many more bytes leave the open store enough to work with.
func (h *Host) HasRoom(bytes int64) bool { return credit.Fits(bytes, h.storage.space().diskFree) }

// Further returns where the logs ended of the survivors that this host has seen ahead of itself.
func (b *Body) Further() map[string]replica.Position { return maps.Clone(*b.further.Load()) }

// Forget stops a Body's member and deletes what this host holds of that Body.
// It does not tell the other members, to whom the host is simply lost.
func (h *Host) Forget(id ident.Body) error {
	defer h.holdMembership(id)()
	b := h.Body(id)
	if b == nil {
		return errNotJoined(id)
	}
	if err := h.forget(b, false); err != nil {
		return err
	}
	return os.RemoveAll(b.Resources().dir)
}

// dismiss undoes adopt.
func (h *Host) dismiss(b *Body) error {
	h.mu.Lock()
	delete(h.bodies, b.id)
	b.worker.bodies--
	supervised := h.started
	h.mu.Unlock()
	b.cancel()
	if supervised {
		select {
		case <-b.retired:
		case <-h.ctx.Done():
			return ErrStopped
		}
	}
	return nil
}

// forget ends a membership. A host that rejoins was removed, perhaps in its absence, and so first sets its copy aside.
func (h *Host) forget(b *Body, rejoins bool) error {
	if err := h.dismiss(b); err != nil {
		return err
	}
	if !exists(h.storage.dir) && h.storage.peek() == nil {
		return h.saver.remove(b.id)
	}
	if store, err := h.storage.working(h.ctx); rejoins && (err != nil || h.keepCopy(store, b.share) != nil) {
		return h.saver.remove(b.id) // The next opening of the store tries again.
	}
	if err := h.identity.disclaim(b.share); err != nil {
		return err
	}
	if err := h.saver.remove(b.id); err != nil {
		return err
	}
	h.dropDisclaimed(b.share)
	return nil
}

func (h *Host) dropDisclaimed(share uint64) {
	if store, err := h.storage.working(h.ctx); err == nil {
		_ = h.dropShare(store, share) // or its next opening does
	}
}

func (h *Host) hasStarted() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.started
}

// keepsLog reports whether this host's member needs storage, because it has a copy or may be asked to keep one.
func (h *Host) keepsLog(view *view.View) bool {
	return h.hasCopy(view) || !h.identity.settings.Declines && view.MemberByKey(h.Key()) != nil
}

// hasCopy reports whether this host's member offers storage or has a replica.
func (h *Host) hasCopy(view *view.View) bool {
	self := view.MemberByKey(h.Key())
	return self != nil && (self.ReplicaID != 0 || self.OffersStorage())
}
