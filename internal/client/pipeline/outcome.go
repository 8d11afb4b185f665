package pipeline

import (
	"github.com/hearthnet/bodyline/internal/core/record"
)

// Fate is how a value ended.
type Fate string

// The fates.
const (
	Saved   Fate = "saved"   // it is on the disks of a majority of holders
	Refused Fate = "refused" // it never entered the Body
	Lost    Fate = "lost"    // the Body moved past it, so it will never be saved
	Unknown Fate = "unknown" // an attempt went unanswered, so it may be saved or not
)

// Run is the outcome of the values numbered First to Last.
type Run struct {
	First, Last uint64
	Outcome     Fate
	// Epoch is the plan under which the Body answered. It is 0 for what an earlier run had saved.
	Epoch  uint64
	Reason string
}

// verdict decides a batch: all alike if fate is set, and otherwise as the log says.
type verdict struct {
	fate   Fate
	reason string

	epoch     uint64
	lost      []record.Range
	forgotten uint64
}

func refused(reason string) verdict { return verdict{fate: Refused, reason: reason} }

func (v *verdict) appendRuns(runs []Run, first, last uint64) []Run {
	for first <= last {
		run := v.from(first, last)
		runs, first = append(runs, run), run.Last+1
	}
	return runs
}

// from returns the run that starts at first.
func (v *verdict) from(first, last uint64) Run {
	if v.fate != "" {
		return Run{first, last, v.fate, 0, v.reason}
	}
	for _, lost := range v.lost {
		if lost.First > first {
			last = min(last, lost.First-1)
		} else if lost.Last >= first {
			return Run{first, min(last, lost.Last), Lost, v.epoch, "a later value of this sender was saved first"}
		}
	}
	if first <= v.forgotten {
		return Run{first, min(last, v.forgotten), Unknown, 0, "the Body no longer remembers whether it was saved or lost"}
	}
	return Run{first, last, Saved, v.epoch, ""}
}
