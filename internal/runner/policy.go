package runner

// Policy says how often a value waits for a commit on its way through a program.
type Policy int

// The policies.
const (
	// RunAhead waits only before a value leaves the Body.
	RunAhead Policy = iota
	// CommitPerHost waits each time a value crosses to another host.
	CommitPerHost
	// CommitPerComponent waits after every component.
	CommitPerComponent
)

// Commits is the policy in force.
const Commits = RunAhead
