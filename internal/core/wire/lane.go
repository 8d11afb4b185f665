package wire

// Lane is one order of messages between two members. A message never waits for the whole of what
// is queued in another lane.
type Lane uint8

// The lanes.
const (
	// Ordinary carries everything that a plan or a small value may have to wait for.
	Ordinary Lane = iota
	// Pages carries copies of the state.
	Pages
	// Pieces carries large values.
	Pieces
	// Lanes is how many queue.
	Lanes
	// Control carries greetings and votes, which never queue. They may overtake any other message,
	// and none overtakes them.
	Control
)
