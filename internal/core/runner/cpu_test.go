package runner

import (
	"syscall"
	"testing"
)

// countCPU starts a benchmark's measure of the process's CPU time, which other load disturbs less than the clock's.
func countCPU(b *testing.B) (end func()) {
	used := func() int64 {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			b.Fatal(err)
		}
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	began := used()
	return func() { b.ReportMetric(float64(used()-began)/float64(b.N), "cpu-ns/op") }
}
