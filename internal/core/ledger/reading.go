package ledger

// MaxHeardBytes bounds the last value that is kept of a stream, since every checkpoint repeats them.
const MaxHeardBytes = 1 << 10

// Reading says which value of a source's main port was the last in the log, and when that was saved, in Unix
// nanoseconds as the time stood in Epoch. A runner writes the last of each step, unless it is over MaxHeardBytes.
// It is only shown, and no verdict depends on it.
type Reading struct {
	Seq   uint64 `json:"seq"`
	Time  int64  `json:"time"`
	Epoch uint64 `json:"epoch"`
}
