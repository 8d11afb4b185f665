package body

import "github.com/hearthnet/bodyline/internal/core/version"

// meets stops the member if the Body has reached a version that it cannot work at, and reports whether it did.
// Its host then makes another with Config.Needs, which leaves the disk alone and only says what to install.
func (m *Member) meets(needed version.Number) (stopped bool) {
	if newest := m.local.Tuning.Newest; needed > newest && needed > m.local.Needs {
		m.restart(version.TooNew{Needed: needed, Newest: newest})
	}
	return m.local.Stopped
}
