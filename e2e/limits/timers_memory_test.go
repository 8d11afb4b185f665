package limits

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// manyAndOne has a rule with a timer for each key, and beside it a rule with one.
const manyAndOne = `input "keys" { type = int }
debounce "many" {
  from = keys
  key  = value
  for  = "1h"
}
output "settled" { from = many }
input "ping" { type = int }
debounce "one" {
  from = ping
  for  = "1ms"
}
output "pong" { from = one }
`

func setTimers(d *Device, count int) {
	d.Deploy(manyAndOne)
	var keys strings.Builder
	for key := range count {
		fmt.Fprintln(&keys, key)
	}
	Expect(d.T, 0, "", keys.String(), "send", "keys", "--dir", d.Dir)
}

func expectPong(d *Device, value string) {
	d.Send("ping", value)
	Expect(d.T, 0, value, "", "recv", "pong", "--count", "1", "--dir", d.Dir)
}

func TestTimersPastABodysMemoryWaitForMoreAndNoneIsLost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const count, reason = 60_000, "timers need more than the 8 MiB that this host allows"
	d := NewDevice(t, "one").Found("storage")
	d.Do("allow", "memory", "8MiB")
	setTimers(d, count)
	d.AwaitRefusal("many", reason)
	expectPong(d, "1")

	d.Do("allow", "memory", "100MiB")
	d.Await("every timer", func(s bodyline.Status) bool { return len(s.Refused) == 0 && timersOf(d, "many") == count })

	d.Do("allow", "memory", "8MiB")
	d.AwaitRefusal("many", reason)
	d.ShutDown()
	d.Run()
	expectPong(d, "2")
	d.AwaitRefusal("many", reason)
	if got := timersOf(d, "many"); got != count {
		t.Errorf("%d timers are left of %d", got, count)
	}
}

func TestTimersPastAHostsMemoryMoveToALargerHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const count = 150_000
	d := NewDevice(t, "pi", "env", "GOMEMLIMIT=72MiB").Found("storage")
	setTimers(d, count)
	d.AwaitRefusal("many", "timers need more than the 28 MiB that this host's memory has room for")
	expectPong(d, "1")
	NewDevice(t, "server").Join(d, "storage")
	d.Await("every timer", func(s bodyline.Status) bool { return len(s.Refused) == 0 && timersOf(d, "many") == count })
}

func timersOf(d *Device, component string) int { return d.Traffic().Components[component].Timers }
