package limits

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/many-large-results-kill-host.md
func TestManyLargeResultsFitASmallHost(t *testing.T) {
	if testing.Short() || testkit.Raced {
		t.Skip("it measures memory, and fills much")
	}
	if t.Parallel(); known.Bug(t, "of a machine with 96") {
		return
	}
	const maps = 40 // Each makes 12 MB.
	var program strings.Builder
	var sizes []string
	for n := range maps {
		fmt.Fprintf(&program, "map \"m%[1]d\" {\nfrom = in\nto = range(500000 * value)\n}\nmap \"size%[1]d\" {\nfrom = m%[1]d\nto = length(value)\n}\n", n)
		sizes = append(sizes, fmt.Sprint("size", n))
	}
	d := NewDevice(t, "pi", "env", "GOMEMLIMIT=72MiB", "GOMAXPROCS=4").Found("storage")
	d.Deploy(fmt.Sprintf("input \"in\" { type = int }\n%soutput \"out\" { from = [%s] }\n", &program, strings.Join(sizes, ", ")))
	d.Send("in", "1")
	d.Do("recv", "out", "--count", fmt.Sprint(maps))
	d.Host.Stop()
	if peak := d.Host.Cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss >> 10; peak > 220 {
		t.Errorf("the host took %d MiB, as if its machine were large", peak)
	} else if peak > 96 {
		t.Errorf("of a machine with 96 MiB, the host took %d", peak)
	}
}
