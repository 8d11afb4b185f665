package api

// RelayChoice names all of a Body's relays, each as `bodyline relay` prints it. An empty list names none.
type RelayChoice struct {
	Relays []string `json:"relays"`
}

// Relays is what one host knows of its Body's relays.
type Relays struct {
	Relays []RelayStatus `json:"relays"`
	// Exposed says that the relays still take a pass which a removed member has.
	Exposed bool `json:"exposed,omitempty"`
}

// RelayStatus describes one relay.
type RelayStatus struct {
	Relay string `json:"relay"`
	// Home is what its operator gives to `bodyline relay admit`.
	Home string `json:"home"`
	// Addr is where clients reach the host that answered. Name is the same host for a browser, if the relay has a domain name.
	Addr string `json:"addr"`
	Name string `json:"name,omitempty"`
	// Up says whether that host can be reached there now. If not, Problem says why, and Advice what to do.
	Up      bool   `json:"up"`
	Problem string `json:"problem,omitempty"`
	Advice  string `json:"advice,omitempty"`
}

// NoRelay is the trouble of a host that cannot be reached through one of its Body's relays.
const NoRelay TroubleKind = "relay"
