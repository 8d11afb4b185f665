package limits

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/large-record-tile-never-shows.md
func TestAKeptValueThatFillsTheBodyCanBeReplaced(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	dir, _ := Alone(t)
	Succeed(t, "set", "limit", "8MiB", "--dir", dir)
	Redeploy(t, dir, "input \"in\" { type = string }\noutput \"last\" {\nfrom = in\nkeep = 1\n}")
	Expect(t, 0, "saved", strconv.Quote(strings.Repeat("x", 9<<20)), "send", "in", "--dir", dir)
	Eventually(t, "the value is kept", func() bool {
		return Fetch[bodyline.Traffic](t, "traffic", "--dir", dir).Components["last"].Unacknowledged == 1
	})
	time.Sleep(2 * time.Second) // The leader measures the Body again meanwhile.
	Expect(t, 0, "saved", `"small"`, "send", "in", "--timeout", "3s", "--dir", dir)
}

// A camera's pictures grow past the limit, on a path that a door shares.
func TestKeptPicturesThatOutgrowTheLimitStopNothing(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d := NewDevice(t, "pi").Found("storage")
	d.Do("set", "limit", "1MiB")
	d.Deploy(`
input "camera" { type = string }
input "door" { type = string }
map "seen" {
  from = [camera, door]
  to   = upper(value)
}
output "last" {
  from = seen
  keep = 1
}`)
	sent := uint64(0)
	send := func(input, value string) {
		Eventually(t, input+" takes a value", func() bool { return Attempt(t, value, "send", input, "--dir", d.Dir).Status == 0 })
		sent++
		Eventually(t, "it is kept", func() bool { return d.Traffic().Components["last"].In == sent })
	}
	for _, kib := range []int{300, 900, 1500, 3000, 6000, 6000} {
		send("camera", Noise(kib<<10))
	}
	send("door", `"open"`)
	Eventually(t, "the pictures are gone", func() bool { return d.Traffic().StoredBytes < 1<<10 })
}

func TestSeveralKeptValuesThatFillTheBodyCanBeReplaced(t *testing.T) {
	if t.Parallel(); known.Bug(t, "MiB of it at last") {
		return
	}
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy("input \"in\" { type = string }\noutput \"last\" {\nfrom = in\nkeep = 2\n}")
	d.Send("in", Noise(2<<20), Noise(2<<20))
	Eventually(t, "they are kept", func() bool { return d.Traffic().Components["last"].Unacknowledged == 2 })
	d.Do("set", "limit", "1MiB")
	time.Sleep(2 * time.Second) // The leader measures the Body again meanwhile.
	Expect(t, 0, "saved", `"small"`, "send", "in", "--timeout", "3s", "--dir", d.Dir)
}
