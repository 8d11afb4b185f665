package report

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/reports-that-misled.md
func TestShowFindsTheFirstTimerAndAKeysOwnAmongMany(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy("input \"in\" { type = string }\nwatchdog \"quiet\" {\n from = in\n key = value\n for = \"1h\"\n}\noutput \"out\" { from = quiet }\n")
	d.Send("in", `"yard"`)
	time.Sleep(time.Second)
	var rooms []string
	for n := range 150 {
		rooms = append(rooms, fmt.Sprintf(`"room%d"`, n))
	}
	d.Send("in", rooms...)
	Eventually(t, "all heard", func() bool { return d.Traffic().Components["quiet"].In == 151 })
	timers := func(args ...string) []api.Timer {
		for _, c := range Fetch[api.Values](t, append([]string{"show", "--dir", d.Dir}, args...)...).Components {
			if c.Name == "quiet" {
				return c.Timers
			}
		}
		return nil
	}
	own := timers("quiet", "yard")
	if len(own) != 1 || own[0].Key != "yard" {
		t.Fatalf("the key has %d timers", len(own))
	}
	if first := timers()[0]; first.Due.Sub(own[0].Due).Abs() > 100*time.Millisecond {
		t.Errorf("the first timer is %+v, not %+v", first, own[0])
	}
}

func TestTheTraceOfAPresentValueHasItAndAdmitsNoCause(t *testing.T) {
	t.Parallel()
	const before = "input \"lux\" { type = int }\nthreshold \"dark\" {\n from = lux\n on = value < 10\n off = value > 20\n}\noutput \"porch\" { from = dark }\n"
	d := NewDevice(t, "pi").Found("storage")
	d.Deploy(before)
	d.Send("lux", "5")
	d.Do("recv", "porch", "--count", "1")
	d.Deploy(before + "map \"level\" {\n from = dark\n to = value ? 80 : 0\n}\noutput \"lamp\" { from = level }\n")
	d.Do("recv", "lamp", "--count", "1")
	if said := d.Do("why", "lamp"); !strings.Contains(said, "80, because") || !strings.Contains(said, "not kept") {
		t.Errorf("why says %s", said)
	}
}
