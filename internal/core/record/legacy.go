package record

// Legacy is what the leader finds in a Body of an earlier format as it raises that to version 4, and what
// later records could no longer tell. It comes with that Raise.
type Legacy struct {
	// Sources has the first name of each standard source with a bookmark, by the ID of its account.
	Sources map[uint64]SourceName `json:"sources,omitempty"`
	// Reports go to the error stream.
	Reports []Failure `json:"reports,omitempty"`
}

// SourceName is the Body and the name that a source had in format 2, from which an mqtt_in named its session.
type SourceName struct {
	Body string `json:"body"`
	Name string `json:"name"`
}
