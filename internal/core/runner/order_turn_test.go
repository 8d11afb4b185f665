package runner

import (
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
)

// without places all but some components on one host.
func (o *owner) without(names ...string) { o.planAfter(2*time.Second, names...) }

func (o *owner) planAfter(wait time.Duration, names ...string) {
	o.placement = []byte(strings.Repeat("\x01", len(o.speculative.Graph.Nodes)))
	for _, name := range names {
		c, _ := o.speculative.Graph.Index(name)
		o.placement[c] = 0
	}
	o.now += int64(wait)
	o.replan(1)
	o.runUntil(o.now)
}

const lamp = `route "lamp" {; from = it; ports = { on = value % 2 == 1 };};`

func TestPathsThatMeetKeepTheOrderThatAComponentOfTwoSourcesChose(t *testing.T) {
	o := newOwner(t, `input "wall" { type = int }; input "remote" { type = int }; map "radio" {; from = remote; to = value;};
		fold "it" {; from = [wall, radio]; start = 0; next = state + 1;};`+lamp+`output "out" { from = [lamp.on, lamp.other] }`)
	o.without("radio", "out")
	o.tell("remote", "1", "1", "1")
	o.tell("wall", "1", "1")
	o.restart()
	o.without("out")
	o.without()
	o.shows("out", "1 2 3 4 5")
}

func TestValuesThatWaitedKeepTheirOrderWhenADeployMakesTheirPathsMeet(t *testing.T) {
	const before = `input "in" { type = int }; map "it" {; from = in; to = value;};` + lamp
	o := newOwner(t, before+`output "out" { from = lamp.on }`)
	o.sleep("lamp")
	o.tell("in", "1", "2", "3", "4")
	o.put(before + `output "out" { from = [lamp.on, lamp.other] }`)
	o.sleep("")
	o.shows("out", "1 2 3 4")
}

func TestAStartValueHasItsPlaceAtTheDeployThatAddedIt(t *testing.T) {
	const inputs = `input "door" { type = int }; input "arm" { type = bool };`
	const alarm = `variable "armed" {; from = arm; start = false;}; gate "g" {; from = door; by = armed;}; output "out" { from = g };`
	o := newOwner(t, inputs)
	deploy := func(source string) {
		o.running = o.checked(source, false)
		o.command(record.Command{Deploy: &record.Deploy{Program: o.running}})
		o.build()
		o.without("armed", "g")
	}
	deploy(inputs + alarm)
	for _, event := range [][2]string{{"door", "1"}, {"arm", "true"}, {"door", "2"}, {"arm", "false"}, {"door", "3"}} {
		o.tell(event[0], event[1])
	}
	deploy(inputs + alarm + `input "other" { type = int }`)
	o.without()
	o.shows("out", "2")
}

func TestNowDoesNotGoBackWhenAComponentLeavesADistantHost(t *testing.T) {
	w := startWorld(t, `input "in" { type = int }; fold "it" {; from = in; start = now; next = now; emit = state >= previous;}; output "out" { from = it }`)
	for i, margin := range []time.Duration{200 * time.Millisecond, 0} {
		w.sendAt(time.Duration(i)*time.Millisecond, i)
		w.now, w.config.Margin = w.now+int64(time.Second), margin
		w.replan(1)
		w.rest()
	}
	w.expect("out", "true true")
}

func TestAStepOfTheTimeMovesTheTimeForWhichTheBodyWasDown(t *testing.T) {
	w := startWorld(t, airing)
	w.sendAt(0, 1)
	log := ledger.NewSpeculative(w.saved, term)
	log.WasLed(w.now + int64(time.Minute))
	w.speculative, w.now = log, w.now+int64(61*time.Second)
	w.replan(1)
	w.now += int64(time.Hour)
	w.correct(1, 5*time.Second)
	if from, until := log.Down(); from-trialStart != int64(65*time.Second) || until-from != int64(time.Second) {
		t.Errorf("it was down for %v, after %v", time.Duration(until-from), time.Duration(from-trialStart))
	}
}
