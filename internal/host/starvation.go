package host

import (
	"slices"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/internal/core/lag"
	"github.com/hearthnet/bodyline/internal/core/timing"
)

// hunger tells a host that others hold up from one that only has much to do. The jobs of the
// second take no longer by the clock than the process has of the processor.
type hunger struct {
	worked, cpu time.Duration
	level       lag.Hunger
	// recent has the levels of the last surveys, the newest first.
	recent [timing.SlowSpell / surveyEvery]lag.Hunger
}

// review takes how long all jobs have run so far, and the process's CPU time.
func (h *hunger) review(worked, cpu time.Duration) lag.Hunger {
	const leastWork = surveyEvery / 50 // less says nothing
	wanted, had := worked-h.worked, cpu-h.cpu
	h.worked, h.cpu = worked, cpu
	grade := func(wanted time.Duration) (level lag.Hunger) {
		for wanted >= leastWork && level < lag.MostHunger && had<<level < wanted {
			level++
		}
		return level
	}
	h.level = min(max(h.level, grade(wanted)), grade(wanted+wanted/8)) // so that it does not flicker
	copy(h.recent[1:], h.recent[:])
	if h.recent[0] = h.level; h.level >= lag.MostHunger-1 {
		return h.level
	}
	return max(slices.Min(h.recent[:]), min(h.level, lag.HeldUp))
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
