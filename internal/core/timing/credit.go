package timing

import "time"

// Credit.
const (
	// QueueTime is about how long a queue of sends or steps may be, on top of the path's own delay.
	// So it is also how long a plan waits behind them. Each other queue is sized from it.
	QueueTime = 200 * time.Millisecond
	// BriskQueueTime takes its place on a fast path that small values share with a flood.
	BriskQueueTime = 3 * time.Millisecond
	// Values that are larger than any credit take turns. A client that neither sends nor reads its own keeps others waiting for LargeTurn.
	LargeTurn = 10 * time.Second
	// A send that has had no credit for CreditPatience is refused. That outlasts the noticing of a loss.
	CreditPatience = 3 * time.Second
	// On crowded hosts a Body rests between its waves, for up to LongestRest, which leaves a recovery its time.
	// A wave then has the values of the last FreshTime, unless their senders would rather wait than be refused.
	LongestRest = time.Second
	FreshTime   = 500 * time.Millisecond
)
