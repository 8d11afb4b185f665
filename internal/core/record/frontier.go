package record

import "github.com/hearthnet/bodyline/internal/core/ident"

// Frontier parts the values that stem from before a deploy began from later ones. The leader gives it with each try
// of the deploy, and gets it back with the next. It is never stored.
type Frontier struct {
	// Its numbers and its time hold only for this program and plan.
	Program ident.Hash `json:"program"`
	Epoch   uint64     `json:"epoch"`
	// Began is the Body's time at the first try.
	Began int64 `json:"began"`
	// Last has, by stream, the last value that may be from before. It lacks the streams to which more such values may come.
	Last map[int]uint64 `json:"last"`
}
