package host

import (
	"syscall"
	"time"
)

// hunger tells a host that others hold up from one that only has much to do. The jobs of the
// second take no longer by the clock than the process has of the processor.
type hunger struct {
	worked, cpu time.Duration
	starved     bool
}

// review takes how long all jobs have run so far, and the process's CPU time.
func (h *hunger) review(worked, cpu time.Duration) (starved bool) {
	const leastWork = surveyEvery / 50 // less says nothing
	wanted, had := worked-h.worked, cpu-h.cpu
	if h.worked, h.cpu = worked, cpu; h.starved {
		wanted += wanted / 8 // so that it does not flicker
	}
	h.starved = wanted >= leastWork && had < wanted
	return h.starved
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a wrong argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
