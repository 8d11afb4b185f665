package limits

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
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
	sendKeys(d, "keys", count)
}

func sendKeys(d *Device, input string, count int) {
	var keys strings.Builder
	for key := range count {
		fmt.Fprintln(&keys, key)
	}
	Expect(d.T, 0, "", keys.String(), "send", input, "--dir", d.Dir)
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

// debounced is a rule with a timer for each key, from the input to_NAME to the output of_NAME.
func debounced(name, wait string) string {
	return fmt.Sprintf(`input "to_%[1]s" { type = int }
debounce %[1]q {
  from  = to_%[1]s
  key   = value
  for   = %[2]q
  needs = ["x"]
}
output "of_%[1]s" { from = %[1]s }
`, name, wait)
}

func TestAComponentThatNearlyFillsTheRoomReturnsAfterAnothersBurst(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const count = 29_500
	d := NewDevice(t, "one").Found("storage,x")
	d.Do("allow", "memory", "8MiB")
	d.Deploy(debounced("big", "1h") + debounced("small", "4s"))
	sendKeys(d, "to_big", count)
	d.Await("every timer", func(bodyline.Status) bool { return timersOf(d, "big") == count })
	sendKeys(d, "to_small", 4000)
	d.AwaitRefusal("big", "timers need more")
	d.Await("its return", func(s bodyline.Status) bool { return len(s.Refused) == 0 && timersOf(d, "big") == count })
}

// burstElsewhere has a burst move a component from a small host to a large one, which runs it until its timers have fired.
func burstElsewhere(t *testing.T, smallOffers string) {
	const count = 40_000
	large := NewDevice(t, "large").Found("storage")
	small := NewDevice(t, "small").Join(large, smallOffers)
	small.Do("allow", "memory", "8MiB")
	large.Deploy(debounced("many", "10s"))
	sendKeys(large, "to_many", count)
	large.AwaitRefusal("many", "timers need more")
	large.Do("offer", "--add", "x")
	large.Await("the last timer", func(bodyline.Status) bool { return large.Traffic().Components["many"].Out == count })
	large.Do("offer", "--drop", "x")
	large.Await("the small host take it back", func(s bodyline.Status) bool { return s.Placement["many"] == "small" })
}

func TestAHostTakesBackAComponentWhoseTimersHaveFiredElsewhere(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	burstElsewhere(t, "storage,x")
}

func TestAHostThatHoldsNoCopyTakesBackAComponentWhoseTimersHaveFired(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "never saw the small host take it back") {
		return
	}
	burstElsewhere(t, "x")
}

func TestOverdueTimersPastTheBoundFire(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "no overdue timer has fired") {
		return
	}
	d := NewDevice(t, "one").Found("storage,x")
	d.Do("allow", "memory", "8MiB")
	d.Deploy(debounced("many", "10s"))
	sendKeys(d, "to_many", 60_000)
	d.AwaitRefusal("many", "timers need more")
	d.ShutDown()
	d.Run()
	time.Sleep(20 * time.Second)
	if d.Traffic().Components["many"].Out == 0 {
		t.Error("no overdue timer has fired")
	}
}

func timersOf(d *Device, component string) int { return d.Traffic().Components[component].Timers }
