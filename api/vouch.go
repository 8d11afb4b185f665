package api

// Vouch is what the owner may add to their word that no disk in doubt is an old copy.
type Vouch struct {
	// Off names members that are switched off, or have restarted since a rebooted holder shut down beside them.
	Off []string `json:"off,omitempty"`
}
