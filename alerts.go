package bodyline

import (
	"github.com/hearthnet/bodyline/api"
)

type (
	// Stops says what would stop with a member.
	Stops = api.Stops
	// Stopping is the components that would for one reason.
	Stopping = api.Stopping
	// Wait describes a Body that waits after a reboot.
	Wait = api.Wait
	// Secret is what Client.SetSecret stores.
	Secret = api.Secret
	// SecretOutcome says whether one member has stored it.
	SecretOutcome = api.SecretOutcome
)
