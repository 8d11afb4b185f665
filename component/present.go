package component

// Presence says what a component's present value may be used for.
type Presence uint8

// The presences.
const (
	// Absent means that the state does not tell what the component last emitted.
	Absent Presence = iota
	// Remembered is a value that may fill a slot (Builder.Latest), but is no reason to act.
	Remembered
	// Lasting is a value that still holds, so that a component which is added later acts on it.
	Lasting
)

// PresentFunc gives the value that a component's main port stands at, from the state under one key.
type PresentFunc func(key string, state Value) (Value, Presence)

// StateIsPresent is the PresentFunc of a component that stores what it emits.
func StateIsPresent(_ string, state Value) (Value, Presence) { return state, Lasting }
