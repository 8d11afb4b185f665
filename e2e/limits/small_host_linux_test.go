package limits

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/many-large-results-kill-host.md
func TestManyLargeResultsFitASmallHost(t *testing.T) {
	if testkit.Short() || testkit.Raced {
		t.Skip("it measures memory, and fills much")
	}
	t.Parallel()
	// These make 12 MB each, and then just under what a small host lets one call build.
	t.Run("too large", func(t *testing.T) {
		onSmallHost(t, 500_000, func(d *Device) { d.AwaitRefusal("m0", "`bodyline allow memory`") })
	})
	t.Run("as large as may be", func(t *testing.T) {
		onSmallHost(t, 27_000, func(d *Device) { d.Do("recv", "out", "--count", fmt.Sprint(maps)) })
	})
}

const maps = 40

func onSmallHost(t *testing.T, numbers int, await func(*Device)) {
	var program strings.Builder
	var sizes []string
	for n := range maps {
		fmt.Fprintf(&program, "map \"m%[1]d\" {\nfrom = in\nto = range(value)\n}\nmap \"size%[1]d\" {\nfrom = m%[1]d\nto = length(value)\n}\n", n)
		sizes = append(sizes, fmt.Sprint("size", n))
	}
	d := NewDevice(t, "pi", "env", "GOMEMLIMIT=72MiB", "GOMAXPROCS=4").Found("storage")
	d.Deploy(fmt.Sprintf("input \"in\" { type = int }\n%soutput \"out\" { from = [%s] }\n", &program, strings.Join(sizes, ", ")))
	d.Send("in", fmt.Sprint(numbers))
	await(d)
	peak := peakThroughStop(d)
	if t.Logf("of a machine with 96 MiB, the host took %d", peak); peak > 96 || peak == 0 {
		t.Fail()
	}
}

// peakThroughStop stops a host, and returns the most MiB that it has had. The figure that its exit gives is never below this test's own.
func peakThroughStop(d *Device) int {
	path, peak := fmt.Sprintf("/proc/%d/status", d.Host.Cmd.Process.Pid), 0
	look := func() (alive bool) {
		text, _ := os.ReadFile(path) // One that has ended has no figure.
		_, rest, _ := strings.Cut(string(text), "VmHWM:")
		_, err := fmt.Sscan(rest, &peak)
		return err == nil
	}
	look()
	var looking sync.WaitGroup
	looking.Go(func() {
		for look() {
			time.Sleep(time.Millisecond)
		}
	})
	d.Host.Stop()
	looking.Wait()
	return peak >> 10
}
