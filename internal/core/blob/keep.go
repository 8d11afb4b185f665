package blob

import (
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/timing"
)

// advance starts whatever an entry needs next from the disk or from a processor.
func (s *Store) advance(e *entry) {
	if e.data != nil && !e.verified && !e.verifying && e.cached.count() == s.whole(e.ID).end {
		s.verify(e)
	}
	switch {
	case e.busy:
	case e.spoiled:
		s.useFile(e, func() error { return s.Disk.Remove(e.fileName()) }, func() { e.file = file{} })
	case e.misnamed:
		s.useFile(e, func() error { return s.Disk.Unseal(e.fileName()) }, func() { e.misnamed = false })
	case e.admitted && e.filed && !e.loaded && (!e.verified || e.suspect) && e.demanded():
		s.load(e)
	case e.data != nil && e.belongs && !e.verifying: // the last pieces go with the seal
		s.save(e)
	}
}

// useFile runs work off the loop, with the entry's file to itself.
func (s *Store) useFile(e *entry, work func() error, then func()) {
	e.busy, e.busySince = true, s.Owner.Now()
	if s.filesBusy++; s.filesBusy == 1 {
		s.filesMovedAt = e.busySince
	}
	var err error
	s.Owner.Go(func() { err = work() }, func() {
		s.filesBusy, s.filesMovedAt = s.filesBusy-1, s.Owner.Now()
		if err != nil {
			s.Owner.DiskFailed(err)
			return
		}
		e.busy = false
		then()
		s.Owner.WakeAt(s.Owner.Now())
	})
}

// Waiting returns since when the disk has had work and finished none, if it has any.
func (s *Store) Waiting() (since time.Duration, waits bool) { return s.filesMovedAt, s.filesBusy > 0 }

// awaitsDisk reports whether the file may have pieces that need not travel. A stalled disk is not waited for.
func (s *Store) awaitsDisk(e *entry) bool {
	if !e.filed || e.loaded || e.spoiled {
		return false
	}
	if !e.busy {
		return true
	}
	due := e.busySince + timing.PiecePatience
	if s.Owner.Now() < due {
		s.Owner.WakeAt(due)
	}
	return s.Owner.Now() < due
}

func (s *Store) load(e *entry) {
	var data []byte
	var sound pieces
	var unreadable, matches bool
	whole, files := s.whole(e.ID), s.Files
	s.useFile(e, func() (err error) {
		data = make([]byte, e.Size)
		sound, unreadable, err = s.read(e.ID, whole, data)
		matches = sound.covers(whole) && files.matches(e.ID, data)
		return err
	}, func() {
		if e.loaded, e.suspect, e.unreadable = true, false, unreadable; e.spoiled {
			return
		}
		// The checksums say nothing of whose pieces these are.
		if sound.covers(whole) && !matches {
			s.noteSound(e, whole, nil)
			s.spoil(e)
			return
		}
		s.noteSound(e, whole, sound)
		if e.data == nil || matches && !e.verified {
			e.data, e.cached = data, sound
		}
		for some := range sound.without(e.cached).spans() {
			copy(s.slice(e.ID, e.data, some), s.slice(e.ID, data, some))
			e.cached.add(some)
		}
		if matches && !e.verified {
			s.complete(e)
		}
		if e.sealed {
			e.provenAt = s.Owner.Now()
		}
	})
}

// noteSound takes what a read of some pieces has shown.
func (s *Store) noteSound(e *entry, read span, sound pieces) {
	if e.sealed && sound.covers(read) {
		return
	}
	var unsound pieces
	unsound.add(read)
	wasSealed := e.sealed
	if wasSealed {
		e.stored = allPieces(s.whole(e.ID).end)
	}
	e.sealed, e.stored = false, e.stored.without(unsound)
	e.stored.addAll(sound)
	s.changed(e)
	if wasSealed {
		e.misnamed, e.inherited = true, true
		s.activate(e.ID)
		s.Owner.Damaged(e.ID)
	}
}

// save writes pieces as they come, so that a restart loses none, and seals them once they are whole.
func (s *Store) save(e *entry) {
	data, fresh, seal := e.data, e.cached.without(e.stored), e.verified
	// After a failed sync the kernel keeps pages that the disk never got, and no later sync writes them.
	// What has not been loaded was never checked against the hash.
	write := s.Disk.Write
	if seal && e.filed && (e.inherited || !e.loaded) {
		write, fresh = s.Disk.Replace, slices.Clone(e.cached)
	}
	// Writing beside a bad sector can take reading it.
	if !seal && (fresh == nil || e.unreadable) {
		return
	}
	e.filed, e.loaded = true, true
	s.useFile(e, func() error {
		if err := write(e.fileName(), s.parts(e.ID, data, fresh)); err != nil || !seal {
			return err
		}
		return s.Disk.Seal(e.fileName())
	}, func() {
		if e.spoiled {
			return
		}
		if e.stored.addAll(fresh); seal {
			e.sealed, e.stored, e.inherited, e.unreadable, e.provenAt = true, nil, false, false, s.Owner.Now()
		}
	})
}

func (s *Store) verify(e *entry) {
	data, files, matches := e.data, s.Files, false
	e.verifying = true
	s.Owner.Go(func() { matches = files.matches(e.ID, data) }, func() {
		switch {
		case !e.verifying || &e.data[0] != &data[0]:
		case matches:
			s.complete(e)
		default:
			for _, from := range e.sources {
				from.say(itemCheck, e.ID) // or a wrong copy would be served for ever
			}
			if s.forget(e); !e.sealed {
				s.spoil(e)
			}
		}
		s.Owner.WakeAt(s.Owner.Now())
	})
}

func (s *Store) complete(e *entry) {
	e.verifying, e.verified, e.usedAt = false, true, s.Owner.Now()
	for _, f := range e.fetches {
		f.Data = e.data
	}
	e.fetches = nil
}

// spoil has an entry's file removed.
func (s *Store) spoil(e *entry) {
	if e.filed {
		used := e.usedAt
		s.activate(e.ID)
		e.spoiled, e.sealed, e.loaded, e.stored, e.usedAt = true, false, false, nil, min(used, s.Owner.Now()-timing.BlobPatience)
		s.changed(e)
	}
}
