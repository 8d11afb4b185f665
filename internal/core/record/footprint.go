package record

// Footprint is something that a source has set up on a server, and that must be undone once the source is gone.
// It is abandoned when no bookmark contains its Key. Only version 5 wrote these, and its records keep their meaning.
type Footprint struct {
	Key string `json:"key"`
	// Server has it under the name ID.
	Server string `json:"server"`
	ID     string `json:"id"`
	// Login is what another source needs to reach the server. It has the names of secrets, and never their values.
	Login string `json:"login,omitempty"`
}

// Footprints notes one that is Made, forgets those whose keys are Undone, and asks for the abandoned ones.
type Footprints struct {
	Made   *Footprint `json:"made,omitempty"`
	Undone []string   `json:"undone,omitempty"`
}
