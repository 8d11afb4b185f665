package api

// Stops says what would stop if one member were lost now.
type Stops struct {
	// Majority is set if the Body could then save nothing.
	Majority bool `json:"majority,omitempty"`
	// Address is set if no other member could take the Body's address.
	Address bool `json:"address,omitempty"`
	// MQTT is set if the member serves MQTT, and no address would lead its devices to another.
	MQTT       bool       `json:"mqtt,omitempty"`
	Components []Stopping `json:"components,omitempty"`
}

// Stopping is some components that only one member in reach can run, and why no other can.
type Stopping struct {
	Names []string `json:"names"`
	Why   string   `json:"why"`
}

// Wait describes a Body that waits after a reboot, and that an owner's word would start.
type Wait struct {
	// For names the holders that are out of reach.
	For []string `json:"for"`
	// Off names those of which the owner must also say that they are switched off, or have restarted.
	Off []string `json:"off,omitempty"`
}

// SecretOutcome says whether one member stored a secret. If it did not, Problem says why.
type SecretOutcome struct {
	Member  string `json:"member"`
	Stored  bool   `json:"stored"`
	Problem string `json:"problem,omitempty"`
}
