package host

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/core/timing"
	"github.com/hearthnet/bodyline/internal/host/store"
)

// A sealed copy may be all that is left of a home. So it is given whatever its disk's standing, and is read before it is needed.

// ShelvedCopy returns the sealed copy of a Body whose member has none at work: one from a disk that has been moved or copied,
// or else from the newest files that were set aside with one. It fails with replica.ErrNoCopy if there is none.
func (b *Body) ShelvedCopy(ctx context.Context) (body.SealedImage, error) {
	s := b.host.storage
	current, err := s.working(ctx)
	if err != nil {
		return nil, err
	}
	if image, err := body.SalvageSealed(current.BulkShare(b.share), body.Tuning{}); !errors.Is(err, replica.ErrNoCopy) {
		return image, err
	}
	names, err := store.Asides(s.dir, s.asideOptions)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if image, err := s.copyIn(ctx, name, b.share); !errors.Is(err, replica.ErrNoCopy) {
			return image, err
		}
	}
	return nil, replica.ErrNoCopy
}

func (s *storage) copyIn(ctx context.Context, name string, share uint64) (body.SealedImage, error) {
	select {
	case s.readingAside <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	aside := asideImage{done: func() { <-s.readingAside }}
	files, closeFiles, err := store.ReadAside(s.dir, name, share, s.asideOptions)
	if files != nil {
		aside.done = func() { closeFiles(); <-s.readingAside }
		aside.SealedImage, err = body.SalvageSealed(*files, body.Tuning{})
	} else if err == nil {
		err = replica.ErrNoCopy
	}
	if err != nil {
		aside.done()
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	s.asideOptions.Logger.Warn("a sealed copy is read from files that were set aside", "where", name)
	return aside, nil
}

type asideImage struct {
	body.SealedImage
	done func()
}

func (i asideImage) Close() {
	i.SealedImage.Close()
	i.done()
}

// proofRest is how many times as long as a proof took the disk then rests.
const proofRest = 100

// proveSealedCopies reads the whole store again and again while it has any. At home the audits do that, which need the keys.
// Damage ends the store, and so has each home that lives refill its copy.
func (h *Host) proveSealedCopies() {
	for rest := timing.FirstAudit; ; {
		select {
		case <-h.ctx.Done():
			return
		case <-time.After(rest):
		}
		began := time.Now()
		if m := h.storage.peek(); m != nil && m.store != nil && slices.ContainsFunc(h.Bodies(), func(b *Body) bool { return b.View().Outlined }) {
			_ = m.store.Share(0).Log.Prove() // The store reports what it finds, for every share.
		}
		rest = max(timing.AuditInterval, proofRest*time.Since(began))
	}
}
