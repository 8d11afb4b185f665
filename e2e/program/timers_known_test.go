package program

import (
	"encoding/json"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

// deadlines is a script that emits, a second after each value, the time at which its timer was due.
const deadlines = `script %q {; from = s; key = value; start = { until = null }; next = { until = now + "1s" }; deadline = state.until;
	timeout = { until = null }; forget = value == null; send = value == null ? [coalesce(previous.until, now)] : []; needs = [%q];};
	map "of_%[1]s" {; from = %[1]s; to = { timer = true, due = value };};`

// See journal/bugs/deploy-misorders-timers.md. Its trigger is not known exactly, so this deploys until the bug shows.
func TestTimersOfTwoHostsKeepTheirOrderThroughAnUnrelatedDeploy(t *testing.T) {
	t.Parallel()
	if os.Getenv("BODYLINE_SHOW_BUG") != t.Name() {
		t.Skip("an open bug, which does not show in every run; set BODYLINE_SHOW_BUG to this test's name")
	}
	source := fmt.Sprintf(deadlines, "far", "attic") + fmt.Sprintf(deadlines, "near", "storage") + `input "n" { type = int };
		map "s" {; from = n; to = value;}; map "at_once" {; from = s; to = { timer = false, due = now };}; variable "on" { start = true };
		gate "both" {; from = [of_far, of_near, at_once]; by = on; start = true;}; output "all" { from = both };`
	pi := NewDevice(t, "pi").Found("storage")
	NewDevice(t, "attic").Join(pi, "attic", "--hold=false")
	deploy := func(n int) {
		pi.Do("deploy", "--yes", Write(t, "p.hcl", strings.ReplaceAll(source+fmt.Sprintf(`input "spare%d" { type = int };`, n), ";", "\n")))
	}
	deploy(0)
	client, err := bodyline.Connect(bodyline.Options{Dir: pi.Dir})
	Must(t, err)
	defer client.Close()
	sender, err := client.Sender(t.Context(), "n", bodyline.SenderOptions{})
	Must(t, err)
	const ticks, each = 400, 50
	for round, end := 0, time.Now().Add(4*time.Minute); time.Now().Before(end); round++ {
		sent := make(chan struct{})
		go func() {
			defer close(sent)
			for tick := range ticks {
				for i := range each {
					sender.Send((round*ticks+tick)*each + i)
				}
				time.Sleep(10 * time.Millisecond)
			}
		}()
		for n, sending := 1, true; sending; n++ {
			select {
			case <-sent:
				sending = false
			case <-time.After(100 * time.Millisecond):
				deploy(n)
			}
		}
		var latest time.Time
		for line := range strings.Lines(pi.Do("recv", "all", "--count", strconv.Itoa(3*ticks*each))) {
			var got struct {
				Timer bool
				Due   time.Time
			}
			switch Must(t, json.Unmarshal([]byte(line), &got)); {
			case !got.Timer:
			case got.Due.Before(latest):
				t.Fatalf("in round %d, a timer came after a later one, which was due %v after it", round, latest.Sub(got.Due))
			default:
				latest = got.Due
			}
		}
	}
}
