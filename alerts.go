package bodyline

import "github.com/hearthnet/bodyline/internal/client/protocol"

type (
	// Stops says what would stop with a member.
	Stops = protocol.Stops
	// Stopping is the components that would for one reason.
	Stopping = protocol.Stopping
	// Wait describes a Body that waits after a reboot.
	Wait = protocol.Wait
	// Secret is what Client.SetSecret stores.
	Secret = protocol.Secret
	// SecretOutcome says whether one member has stored it.
	SecretOutcome = protocol.SecretOutcome
)
