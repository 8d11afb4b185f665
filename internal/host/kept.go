package host

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/replica"
	"github.com/hearthnet/bodyline/internal/host/backup"
	"github.com/hearthnet/bodyline/internal/host/durable"
	"github.com/hearthnet/bodyline/internal/host/store"
)

// A majority can be wrong, so a copy that it has overruled, or removed in its absence, is written out as a backup before it goes.

// keepOverruled returns the mount for the next Member. That has no store if it would overwrite a copy which could not be kept.
func (b *Body) keepOverruled(m *mount) *mount {
	if m == nil || m.store == nil {
		return m
	}
	if _, standing := replica.Stopped(m.store.Share(b.share).Log); standing != replica.Overruled {
		return m
	}
	if err := b.host.keepCopy(m.store, b.share); err != nil {
		return &mount{reason: fmt.Sprintf("its state was overruled, and cannot be set aside (%v); mend that and restart the host", err), gone: m.gone}
	}
	return m
}

// dropIfRemoved follows a Member's end. What it cannot keep or delete is left to the next opening of the store.
func (b *Body) dropIfRemoved(m *mount) {
	view := b.View()
	if m == nil || m.store == nil || b.ctx.Err() != nil || view.MemberByKey(b.host.Key()) != nil {
		return
	}
	if replica.Superseded(m.store.Share(b.share).Log, view) && b.host.keepCopy(m.store, b.share) == nil &&
		b.SaveView() == nil && b.host.identity.disclaim(b.share) == nil {
		_ = b.host.dropShare(m.store, b.share)
	}
}

// keepCopy writes out a stopped replica that was overruled, or still takes itself for a holder.
func (h *Host) keepCopy(from *store.Store, share uint64) error {
	replicaID, standing := replica.Stopped(from.Share(share).Log)
	name := fmt.Sprintf("kept-%s-%d.backup", replica.StoredBody(from.Share(share)).Short(), replicaID)
	path := filepath.Join(h.storage.dir, name)
	if replicaID == 0 || exists(path) {
		return nil
	}
	whole, err := body.Salvage(from.BulkShare(share), body.Tuning{})
	if err == nil {
		defer whole.Close()
		if standing != replica.Overruled && !whole.Votes(replicaID) {
			return nil
		}
		unfinished, _ := filepath.Glob(path + ".*") // which a crash has left
		for _, part := range unfinished {
			_ = os.Remove(part)
		}
		err = durable.Replace(path, name+".*", func(file *os.File) error { return backup.Write(whileRoom{file, from}, whole) })
	}
	if err == nil {
		h.storage.options.Logger.Warn("kept a copy that the other holders have gone on without", "file", path)
		return nil
	}
	h.storage.options.Logger.Error("cannot keep a copy that the other holders have gone on without", "file", path, "error", err)
	if errors.Is(err, disk.ErrDamaged) { // Nothing could read it later either.
		return nil
	}
	return err
}

// whileRoom is a writer that leaves a store the room to work in.
type whileRoom struct {
	to    io.Writer
	store *store.Store
}

func (w whileRoom) Write(data []byte) (int, error) {
	if err := w.store.Room(); err != nil {
		return 0, err
	}
	return w.to.Write(data)
}
