package body

import (
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/replica"
)

// sealedImage is a blind member's copy, whose blobs stay on the disk until it is closed.
type sealedImage struct {
	*replica.SealedCopy
	member  *Member
	release func()
}

func (i sealedImage) Close() {
	i.SealedCopy.Close()
	owner{i.member}.Post(i.release)
}

// SealedBackup gives all that a blind member has, for replica.Unseal. It needs no other member, since the home may be gone.
func (m *Member) SealedBackup(done func(Image, *Error)) {
	m.sealedBackups = append(m.sealedBackups, done)
	m.local.WakeAt(m.local.Now)
}

func (m *Member) pollSealedBackups() {
	for r, store := m.local.Replica, m.local.Blobs; len(m.sealedBackups) > 0; m.sealedBackups = m.sealedBackups[1:] {
		done := m.sealedBackups[0]
		if r == nil && m.config.NoStorage != "" {
			done(nil, &Error{Code: Rejected, Reason: "this host cannot open its copy of the Body now: " + m.config.NoStorage})
			continue
		}
		if r == nil || !r.Blind() || r.Installing() {
			done(nil, &Error{Code: Rejected, Reason: "this host has no sealed copy of the Body"})
			continue
		}
		sealed := r.SealedCopy()
		if sealed == nil {
			return
		}
		sealed.Files = store.Files
		sealed.Blobs = slices.DeleteFunc(store.Filed(), func(name blob.ID) bool { return !store.Sealed(name) })
		done(sealedImage{sealed, m, store.Pin(sealed.Blobs)}, nil)
	}
}
