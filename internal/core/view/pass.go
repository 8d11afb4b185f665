package view

// PassStage is a step in that. The relays take the old pass until it is over, so no fault keeps the holders from meeting there.
type PassStage string

// The stages, in order.
const (
	PassExposed PassStage = "exposed" // a removed member has the secret
	PassRenewed PassStage = "renewed" // the secret is new, but a holder that restarts may not know that
	PassSound   PassStage = ""
)

// Next is the stage that follows.
func (s PassStage) Next() PassStage {
	if s == PassExposed {
		return PassRenewed
	}
	return PassSound
}
