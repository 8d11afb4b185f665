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

func TestTimersPastABodysMemoryStayOnDiskAndNoneIsLost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const count = 60_000
	d := NewDevice(t, "one").Found("storage")
	d.Do("allow", "memory", "8MiB")
	setTimers(d, count)
	everyTimer := func(s bodyline.Status) bool { return len(s.Refused) == 0 && timersOf(d, "many") == count }
	d.Await("every timer", everyTimer)
	expectPong(d, "1")

	d.ShutDown()
	d.Run()
	expectPong(d, "2")
	sendKeys(d, "keys", count)
	d.Await("every key again", func(bodyline.Status) bool { return d.Traffic().Components["many"].In == 2*count })
	d.Await("every timer", everyTimer)
}

func TestOverdueTimersPastTheBoundFire(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const count = 60_000
	d := NewDevice(t, "one").Found("storage")
	d.Do("allow", "memory", "8MiB")
	d.Deploy(strings.Replace(manyAndOne, "1h", "5s", 1))
	sendKeys(d, "keys", count)
	d.ShutDown()
	d.Run()
	seen := map[string]bool{}
	for key := range strings.Lines(d.Do("recv", "settled", "--count", fmt.Sprint(count))) {
		seen[key] = true
	}
	if len(seen) != count {
		t.Errorf("%d keys of %d have settled", len(seen), count)
	}
}

// A change of the variable moves every timer in one call.
const lingering = `variable "linger" {
  type  = duration
  start = "1h"
}
input "keys" { type = int }
debounce "many" {
  from  = keys
  key   = value
  for   = linger
  needs = ["x"]
}
output "settled" { from = many }
`

func TestAHostThatHoldsNoCopyTakesBackAComponentWhoseTimersHaveFired(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const count = 40_000
	large := NewDevice(t, "large").Found("storage")
	small := NewDevice(t, "small").Join(large, "x")
	small.Do("allow", "memory", "8MiB")
	large.Deploy(lingering)
	sendKeys(large, "keys", count)
	large.Await("every timer", func(bodyline.Status) bool { return timersOf(large, "many") == count })
	large.Send("linger", `"1s"`)
	large.AwaitRefusal("many", "to move all its timers needs more than the 8 MiB that this host allows")
	large.Do("offer", "--add", "x")
	large.Await("the last timer", func(bodyline.Status) bool { return large.Traffic().Components["many"].Out == count })
	large.Do("offer", "--drop", "x")
	large.Await("the small host take it back", func(s bodyline.Status) bool { return s.Placement["many"] == "small" })
}

func TestAChangeOfAWaitThatHasNoRoomMovesToALargerHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const count = 150_000
	d := NewDevice(t, "pi", "env", "GOMEMLIMIT=72MiB").Found("storage,x")
	d.Deploy(lingering)
	sendKeys(d, "keys", count)
	d.Await("every timer", func(bodyline.Status) bool { return timersOf(d, "many") == count })
	d.Send("linger", `"1s"`)
	d.AwaitRefusal("many", "needs more than the 28 MiB that this host's memory has room for")
	NewDevice(t, "server").Join(d, "storage,x")
	d.Await("the last timer", func(bodyline.Status) bool { return d.Traffic().Components["many"].Out == count })
}

func timersOf(d *Device, component string) int { return d.Traffic().Components[component].Timers }
