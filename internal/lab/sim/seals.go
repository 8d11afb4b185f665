package sim

import "github.com/hearthnet/bodyline/internal/core/seal"

// expectRemote prepares a world for a remote holder, which is blind once the version allows.
func (w *world) expectRemote() {
	w.secrets = &secrets{planted: map[uint64]string{}, viewsAt: map[logPosition]lastViews{}}
}

func (m *machine) opener() seal.Opener {
	if m.keyless {
		return seal.Opener{}
	}
	return seal.OpenerOf(m.key[:])
}
