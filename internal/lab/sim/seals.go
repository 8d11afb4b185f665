package sim

import "github.com/hearthnet/bodyline/internal/core/seal"

// opener is the machine's, in a world whose members have any.
func (m *machine) opener() seal.Opener {
	if !m.sealKeys {
		return seal.Opener{}
	}
	return seal.OpenerOf(m.key[:])
}
