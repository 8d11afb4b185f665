package api

import "time"

// The names of a version, besides the start of its hash.
const (
	Running  = "running"
	Previous = "previous"
)

// Versions lists the running program, then the earlier ones that the Body keeps, newest first.
type Versions struct {
	Versions []Version `json:"versions"`
	// Stale is set if the host reached no leader, and answered from its own copy.
	Stale bool `json:"stale,omitempty"`
}

// Version is one program that the Body runs or has run.
type Version struct {
	// Version is the start of the program's hash, as the history shows it.
	Version  string `json:"version"`
	Filename string `json:"filename"`
	// Replaced is when another was last deployed in its place. It is zero for the running one.
	Replaced time.Time `json:"replaced,omitzero"`
}

// Program is a Version as it was deployed.
type Program struct {
	Version
	Source string            `json:"source"`
	Files  map[string][]byte `json:"files,omitempty"`
	// AsWritten is unset for a program of format 1, whose quoted text means its normal form C.
	AsWritten bool `json:"as_written"`
	// Stale is as for Versions.
	Stale bool `json:"stale,omitempty"`
}
