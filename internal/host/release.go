package host

import "github.com/hearthnet/bodyline/internal/core/version"

// Release returns Options.Release.
func (h *Host) Release() string { return h.options.Release }

func (h *Host) ceiling() version.Number {
	if h.lifted.Load() {
		return 0
	}
	return h.options.Ceiling
}

// LiftCeiling undoes Options.Ceiling.
func (h *Host) LiftCeiling() {
	h.lifted.Store(true)
	for _, l := range h.lives() {
		l.post(l.declare)
	}
}

// checkWayBack refuses a trial beside a Body whose version this build would raise at once, since the older binary
// could then no longer run it.
func (h *Host) checkWayBack(memberships []membership) error {
	for _, m := range memberships {
		if h.options.Ceiling != 0 && m.View.Version < version.Oldest {
			return version.TooOld{Has: m.View.Version}
		}
	}
	return nil
}
