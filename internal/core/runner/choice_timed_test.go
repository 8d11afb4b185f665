package runner

import (
	"fmt"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
)

// See journal/join-choice.md.

func TestPathsKeepTheirOrderAtAJoinInFrontOfTimersAndAGateThroughALastingPause(t *testing.T) {
	t.Parallel()
	o := newOwner(t, decide(`input "front" { type = int }; input "back" { type = int }; map "far" {; from = front; to = value;};
		fold "doors" {; from = [far, back]; start = 0; next = value;}; debounce "calm" {; from = doors; for = "1h";};
		gate "g" {; from = back; by = calm; when = true;};
		map "same" {; from = far; to = value;}; map "warning" {; from = same; to = -value;}; output "panel" { from = [doors, warning] }`,
		kinds.Builtin(), alwaysWait))
	o.lasting = true
	o.sleep("far")
	o.tellLater("front", "1")
	o.tellLater("back", "2")
	o.pause()
	o.live(o.now + int64(time.Second))
	o.shows("panel", "1 -1 2")
}

const twoDoorsRoundAJoin = `input "back" { type = int }; merge "doors" {; from = [front, back]; if_stuck = "wait";}; map "less" {; from = back; to = -value;};
	map "warning" {; from = front; to = -value;}; map "text" {; from = doors; to = value;}; output "panel" { from = [text, warning, less] }`

func TestPathsOfADevicesSavedReadingsKeepTheirOrder(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"unplaced", "paused"} {
		stop := outages[name]
		t.Run(name, func(t *testing.T) {
			o := newOwner(t, `mqtt_in "front" {; broker = "mqtt://hub.example"; topic = "front"; payload = int; emit = value;};`+twoDoorsRoundAJoin)
			o.sleep("front")
			o.hear("front", `{"payload":"1","topic":"front"}`, `{"payload":"3","topic":"front"}`)
			end := stop(o, "front")
			o.tellLater("back", "2")
			end()
			o.live(o.now + int64(time.Second))
			o.shows("panel", "-1 1 -3 3 -2 2")
		})
	}
}

func TestAJoinThatWaitsGoesOnWhileADeviceWithoutAHostHasNoReadingSaved(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `mqtt_in "front" {; broker = "mqtt://hub.example"; topic = "front"; payload = int; emit = value;};`+twoDoorsRoundAJoin)
	o.without("front")
	o.tellLater("back", "2")
	o.shows("panel", "-2 2")
}

func TestPathsOfAnEffectsSavedAnswersKeepTheirOrder(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "in" { type = int }; exec "front" {; from = in; command = ["true"]; payload = int; emit = value;};`+twoDoorsRoundAJoin)
	o.tell("in", "0", "0")
	o.sleep("front")
	o.answer("front", 1, "1")
	o.answer("front", 2, "3")
	o.without("front")
	o.tellLater("back", "2")
	o.without()
	o.shows("panel", "-1 1 -3 3 -2 2")
}

// answer saves what a command has printed for an action, as the effect's host would.
func (o *owner) answer(effect string, seq uint64, printed string) {
	c, _ := o.saved.Graph.Index(effect)
	result, err := o.config.Instances[c].Inbox.FromJSON(nil, fmt.Appendf(nil, `{"payload":%q}`, printed))
	o.must(err)
	tenure := o.saved.View.Tenures[effect].ID
	o.command(record.Command{Claim: &record.Claim{Component: effect, Tenure: tenure, Seq: seq}})
	o.command(record.Command{Ack: &record.Ack{Component: effect, Reader: tenure, Seq: seq, Results: [][]byte{result}}})
}

func TestACancelWaitsThroughALastingPauseAtASequenceThatAPathGoesRound(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "front" { type = int }; input "back" { type = int }; map "far" {; from = front; to = value;};
		sequence "it" {; from = far; cancel = back; steps = [{ emit = value }, { wait = "1h", emit = 0 }];};
		map "same" {; from = far; to = value;}; map "warning" {; from = same; to = -value;}; output "panel" { from = [it, warning] }`)
	o.lasting = true
	o.sleep("far")
	o.tellLater("front", "1")
	o.tellLater("back", "2")
	o.pause()
	o.live(o.now + int64(2*time.Hour))
	o.shows("panel", "1 -1")
}

func TestATimerPassesNoCancelInALastingPause(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "door" { type = int }; input "keypad" { type = int }; map "far" {; from = keypad; to = value;};
		sequence "it" {; from = door; cancel = far; steps = [{ emit = value }, { wait = "30s", emit = 0 }];}; output "siren" { from = it }`)
	o.lasting = true
	o.tellLater("door", "1")
	o.sleep("far")
	o.tellLater("keypad", "2")
	o.live(o.now + int64(time.Minute))
	o.pause()
	o.live(o.now + int64(time.Minute))
	o.shows("siren", "1")
}

func TestNothingPassesInALastingPauseOnItsWayThroughTimersToAGate(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "front" { type = int }; input "back" { type = int }; map "far" {; from = front; to = value;};
		merge "doors" { from = [far, back] }; debounce "calm" {; from = doors; for = "10s";};
		variable "home" { start = true }; gate "g" {; from = calm; by = home;}; output "out" { from = g }`)
	o.lasting = true
	o.tellLater("back", "1")
	o.sleep("far")
	o.tellLater("front", "2")
	o.tellLater("back", "3")
	o.live(o.now + int64(time.Minute))
	o.pause()
	o.live(o.now + int64(time.Minute))
	o.shows("out", "3")
}

// See journal/bugs/timer-passes-its-cancel.md.
func TestNoTimerPassesAValueThatWouldMoveItInALastingPause(t *testing.T) {
	t.Parallel()
	for block, want := range map[string]string{
		`debounce "it" {; from = far; for = "2s";}`:                                                        "2",
		`sequence "it" {; from = far; steps = [{ emit = value }, { wait = "2s", emit = -value }];}`:        "1 2 -2",
		`window "all" {; from = far; for = "2s";}; map "it" {; from = all; to = length(value);}`:           "2",
		`held "long" {; from = far; when = value == 1; for = "2s";}; map "it" {; from = long; to = "on";}`: "",
	} {
		o := newOwner(t, `input "in" { type = int }; map "far" {; from = in; to = value;}; output "out" { from = it };`+block)
		o.lasting = true
		o.tellLater("in", "1")
		o.sleep("far")
		o.tellLater("in", "2")
		o.live(o.now + int64(time.Minute))
		o.pause()
		if o.live(o.now + int64(time.Minute)); o.printed("out") != want {
			t.Errorf("%s gave %s, not %s", block, o.printed("out"), want)
		}
	}
}

func TestADelayPushesNoTimerPastAStuckValueInALastingPause(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "in" { type = int }; map "far" {; from = in; to = value;}; delay "late" {; from = far; for = "10s";};
		debounce "it" {; from = [far, late]; for = "2s";}; output "out" { from = it }`)
	o.lasting = true
	o.tellLater("in", "1")
	o.sleep("far")
	o.tellLater("in", "2")
	o.live(o.now + int64(time.Minute))
	o.pause()
	o.live(o.now + int64(time.Minute))
	o.shows("out", "2 2")
}
