package spawn

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const stubborn = `trap 'echo told' TERM; echo ready; while :; do sleep 0.05; done 2>/dev/null`

func leaseUntil(end *atomic.Pointer[time.Time]) Lease {
	return func() time.Duration { return time.Until(*end.Load()) }
}

func TestACommandEndsWithItsLeaseThoughItsHostDoesNothing(t *testing.T) {
	testkit.Long(t)
	eachWay(t, func(t *testing.T, start func(Command) (*Process, error)) {
		t.Parallel()
		var end atomic.Pointer[time.Time]
		end.Store(new(time.Now().Add(Notice + time.Second)))
		c, out := script(stubborn)
		c.Lease = leaseUntil(&end)
		p, err := start(c)
		must(t, err)
		defer p.Kill()
		end.Store(new(end.Load().Add(time.Second)))
		select {
		case <-p.Exited:
			if left := c.Lease(); left > time.Millisecond || strings.Contains(out.String(), "told") {
				t.Errorf("it printed %q, and ended with %v left of a lease that was renewed", out, left)
			}
		case <-time.After(c.Lease() + time.Second):
			t.Error("it has outlived its lease")
		}
	})
}

func TestAReleasedJobOutlivesItsCommandsLease(t *testing.T) {
	testkit.Long(t)
	eachWay(t, func(t *testing.T, start func(Command) (*Process, error)) {
		t.Parallel()
		var end atomic.Pointer[time.Time]
		end.Store(new(time.Now().Add(Notice + time.Second)))
		c, out := script(`(sleep 3.5; echo alive) &`)
		c.Lease = leaseUntil(&end)
		p, err := start(c)
		must(t, err)
		finish(p)
		if out.String() != "alive\n" {
			t.Errorf("the job printed %q", out)
		}
	})
}

func TestAStopWaitsForAProgramThatOutlivesItsScript(t *testing.T) {
	testkit.Long(t)
	eachWay(t, func(t *testing.T, start func(Command) (*Process, error)) {
		c, out := script(`sh -c "trap 'sleep 0.3; echo saved; exit' TERM; echo ready; while :; do sleep 0.05; done" 2>/dev/null; :`)
		var end atomic.Pointer[time.Time]
		end.Store(new(time.Now().Add(Notice + time.Second)))
		c.Lease = leaseUntil(&end)
		p, err := start(c)
		must(t, err)
		eventually(t, "it was ready", func() bool { return out.String() != "" })
		p.Stop()
		finish(p)
		if out.String() != "ready\nsaved\n" {
			t.Errorf("it printed %q", out)
		}
	})
}
