package host

import (
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/internal/core/lag"
)

// hunger tells a host that others hold up from one that only has much to do. The jobs of the
// second take no longer by the clock than the process has of the processor.
type hunger struct {
	worked, cpu time.Duration
	level       lag.Hunger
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
	return h.level
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
