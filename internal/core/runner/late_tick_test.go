package runner

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/kinds"
)

// See journal/bugs/rare-swaps-in-the-one-test.md.
func TestALateTicksPathsKeepTheirOrderWhereOneGoesRoundAJoin(t *testing.T) {
	t.Parallel()
	for name, join := range map[string]string{
		"a join that waits": `merge "join" {; from = [tick, door]; if_stuck = "wait";};`,
		"a gate":            `gate "join" {; from = tick; by = door; when = true;};`,
		"a join that the door reaches by all inputs": `filter "none" {; from = door; when = false;}; merge "both" { from = [tick, none] };
			merge "join" { from = [both, door] };`,
		"a join that the clock reaches by all inputs": `filter "none" {; from = tick; when = false;}; merge "both" {; from = [door, none]; if_stuck = "pass";};
			merge "join" { from = [both, tick] };`,
	} {
		t.Run(name, func(t *testing.T) {
			o := newOwner(t, decide(`input "door" { type = int }; interval "clock" { every = "1h" }; map "tick" {; from = clock; to = 7;};`+join+`
				map "a" {; from = tick; to = -value;}; map "b" {; from = a; to = value;}; map "c" {; from = b; to = value;};
				output "panel" { from = [join, c] }; map "echo" {; from = join; to = value;}; output "chime" { from = [join, echo] }`, kinds.Builtin(), alwaysWait))
			o.tellLater("door", "1")
			o.without("clock")
			o.live(o.now + int64(61*time.Minute))
			o.tellLater("door", "1")
			o.without()
			if got := o.printed("panel"); strings.TrimSpace(strings.ReplaceAll(got, "1", "")) != "7 -7" {
				t.Errorf("the panel has %s", got)
			}
		})
	}
}

// Such a value has no place that could be compared, and once took that of the delay's last call, however long ago.
func TestAValueThatPassedAJoinKeepsItsTimeRoundALoop(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "door" { type = int }; input "bell" { type = int }; map "far" {; from = door; to = value;};
		filter "join" {; from = [bell, door, back]; when = value > 0;}; delay "loop" {; from = join; type = int; for = "1s";};
		map "back" {; from = loop; to = -value;}; output "panel" { from = [join, far] }`)
	o.tellLater("door", "1")
	o.without("far")
	o.live(o.now + int64(time.Minute))
	sent := o.now
	o.tellLater("bell", "2")
	loop := o.positions([]string{"loop"})[0]
	if last := o.saved.Accounts[loop].Last; last.Time < sent {
		t.Errorf("the delay has placed the value %v before it was sent", time.Duration(sent-last.Time))
	}
}

func TestALateTicksPathsKeepTheirOrderBehindAnOpenJoin(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "door" { type = int }; interval "clock" { every = "1h" }; map "tick" {; from = clock; to = 7;};
		merge "join" { from = [tick, door] }; map "a" {; from = tick; to = -value;}; map "b" {; from = a; to = value;};
		output "panel" { from = [join, b] }`)
	o.without("clock", "panel")
	o.live(o.now + int64(61*time.Minute))
	o.tellLater("door", "1")
	o.without()
	o.shows("panel", "1 7 -7")
}

func TestASavedReadingsPathsKeepTheirOrderWhereOneGoesRoundAGate(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `mqtt_in "front" {; broker = "mqtt://hub.example"; topic = "front"; payload = int; emit = value;}; input "mode" { type = int };
		gate "g" {; from = front; by = mode; start = 1; when = true;}; map "a" {; from = front; to = -value;}; map "b" {; from = a; to = value;};
		output "panel" { from = [g, b] }`)
	o.sleep("front")
	o.hear("front", `{"payload":"7","topic":"front"}`)
	o.without("front")
	o.tellLater("mode", "1")
	o.without()
	o.sleep("")
	o.live(o.now + int64(time.Second))
	o.shows("panel", "7 -7")
}
