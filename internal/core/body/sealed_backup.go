package body

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blind"
	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/replica"
)

// SealedImage is a blind member's copy. LeftOut lists the blobs that its last Each found damaged or unfinished.
type SealedImage interface {
	Image
	LeftOut() []blob.ID
}

// sealedImage is that of a member at work, whose blobs stay on the disk until it is closed.
type sealedImage struct {
	*replica.SealedCopy
	member  *Member
	release func()
}

func (i sealedImage) Close() {
	i.SealedCopy.Close()
	owner{i.member}.Post(func() {
		for _, name := range i.LeftOut() { // so that a home which lives supplies it again
			i.member.local.Blobs.Check(name)
		}
		i.release()
	})
}

// SealedBackup gives all that a blind member has, for replica.Unseal. It needs no other member, since the home may be gone.
// The image is nil if no such replica is at work, and SalvageSealed may then find one.
func (m *Member) SealedBackup(done func(SealedImage, *Error)) {
	m.sealedBackups = append(m.sealedBackups, done)
	m.local.WakeAt(m.local.Now)
}

// SalvageSealed returns the sealed copy that a storage has, whatever its standing, or replica.ErrNoCopy.
func SalvageSealed(storage disk.Storage, tuning Tuning) (SealedImage, error) {
	store, err := blob.Open(blob.Config{Files: blob.Files{Disk: storage.Blobs, PieceBytes: tuning.WithDefaults().PieceBytes, Matches: blind.BlobMatches}})
	if err != nil {
		return nil, err
	}
	sealed, err := replica.SalvageSealed(storage)
	if err != nil {
		return nil, err
	}
	addBlobs(sealed, store)
	return sealed, nil
}

func addBlobs(sealed *replica.SealedCopy, store *blob.Store) {
	sealed.Files = store.Files
	sealed.Blobs = slices.DeleteFunc(store.Filed(), func(name blob.ID) bool { return !store.Sealed(name) })
	sealed.Unfinished = slices.DeleteFunc(store.Filed(), store.Sealed)
}

func (m *Member) pollSealedBackups() {
	for r, store := m.local.Replica, m.local.Blobs; len(m.sealedBackups) > 0; m.sealedBackups = m.sealedBackups[1:] {
		done := m.sealedBackups[0]
		if r == nil && m.config.NoStorage != "" {
			done(nil, &Error{Code: Rejected, Reason: "this host cannot open its copy of the Body now: " + m.config.NoStorage})
			continue
		}
		if r == nil || !r.Blind() || r.Installing() {
			done(nil, nil)
			continue
		}
		sealed := r.SealedCopy()
		if sealed == nil {
			return
		}
		addBlobs(sealed, store)
		done(sealedImage{sealed, m, store.Pin(sealed.Blobs)}, nil)
	}
}
