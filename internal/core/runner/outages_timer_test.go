package runner

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// See journal/bugs/timer-between-two-outages.md.

const tenth = int64(100 * time.Millisecond)

// restartAll has every host be down for so long.
func (o *owner) restartAll(gap int64) {
	o.retime(view.Retiming{Fresh: true, Gap: gap, Margin: 6 * tenth, Last: o.now})
}

// corrections are what can move the times that were noted since an outage.
var corrections = map[string]func(*owner){
	"a second outage": func(o *owner) { o.restartAll(20 * tenth) },
	"a step":          func(o *owner) { o.retime(view.Retiming{By: int64(3 * time.Hour), Joins: true}) },
	"a step back":     func(o *owner) { o.retime(view.Retiming{By: -int64(5 * time.Second), Joins: true}) },
}

func TestATimerThatFiredBetweenTwoOutagesKeepsItsPlace(t *testing.T) {
	t.Parallel()
	fireBetweenTwoOutages(t, "panel")
}

func TestATimerThatWasSetBetweenTwoOutagesKeepsItsPlace(t *testing.T) {
	t.Parallel()
	fireBetweenTwoOutages(t, "it", "panel")
}

// fireBetweenTwoOutages has some blocks away from before the value that sets the timer.
func fireBetweenTwoOutages(t *testing.T, away ...string) {
	for name, correct := range corrections {
		t.Run(name, func(t *testing.T) {
			o := newOwner(t, doorRoundADelay+`output "panel" { from = [door, it] }`)
			o.retime(view.Retiming{Fresh: true, Gap: 1})
			o.without(away...)
			o.tellLater("door", "1")
			due := o.now + int64(10*time.Second)
			o.without("it", "panel")
			o.live(due + tenth/2)
			o.tellLater("door", "2", "3")
			o.restartAll(2 * tenth)
			o.without("panel")
			correct(o)
			o.without()
			if name == "a step" { // It has shown the other waits to be over too.
				o.shows("panel", "1 -1 100 2 -2 3 -3 200 300")
			} else {
				o.shows("panel", "1 -1 100 2 -2 3 -3")
			}
		})
	}
}

func TestATimerFromBeforeAnOutageKeepsItsPlaceAmongLaterValues(t *testing.T) {
	t.Parallel()
	for name, correct := range corrections {
		t.Run(name, func(t *testing.T) {
			o := newOwner(t, doorRoundADelay+`map "tenfold" {; from = it; to = value * 10;}; output "panel" { from = [it, tenfold] }`)
			o.retime(view.Retiming{Fresh: true, Gap: 1})
			o.without()
			o.tellLater("door", "1")
			due := o.now + int64(10*time.Second) + 6*tenth
			o.restartAll(20 * tenth)
			o.without("panel")
			o.live(due - tenth)
			o.tellLater("door", "2")
			o.live(due + tenth)
			o.tellLater("door", "3")
			correct(o)
			o.without("it")
			o.shows("panel", "-1 -10 -2 -20 100 1000 -3 -30")
		})
	}
}

func TestATimerThatHasYetToFireKeepsItsPlaceThroughASecondOutage(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "door" { type = int }; delay "first" {; from = door; for = "10s";}; delay "second" {; from = door; for = "10100ms";};
		map "less" {; from = second; to = -value;}; output "panel" { from = [first, less] }`)
	o.retime(view.Retiming{Fresh: true, Gap: 1})
	o.without()
	o.tellLater("door", "1")
	o.restartAll(20 * tenth)
	o.without("second", "panel")
	o.live(o.now + int64(time.Minute))
	o.restartAll(20 * tenth)
	o.without()
	o.live(o.now + int64(time.Second))
	o.shows("panel", "1 -1")
}

func TestATimerThatWasDueInAnOutageKeepsItsPlaceWhenThatProvesShorter(t *testing.T) {
	t.Parallel()
	o := newOwner(t, doorRoundADelay+`map "tenfold" {; from = it; to = value * 10;}; output "panel" { from = [it, tenfold] }`)
	o.retime(view.Retiming{Fresh: true, Gap: 1})
	o.live(o.now + int64(time.Hour))
	o.without("panel")
	o.tellLater("door", "1", "2")
	o.restartAll(int64(time.Minute))
	o.without("panel")
	o.tellLater("door", "3")
	o.retime(view.Retiming{By: -int64(10 * time.Minute), Joins: true})
	o.without()
	o.shows("panel", "-1 -10 -2 -20 100 1000 200 2000 -3 -30")
}

// See journal/bugs/timer-outlives-steps.md.
func TestValuesKeepTheirOrderThroughAnyNumberOfSteps(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "keypad" { type = bool }; input "door" { type = int }; gate "breach" {; from = door; by = keypad;}; output "alarm" { from = breach }`)
	step := func(by time.Duration) { o.retime(view.Retiming{By: int64(by), Keeps: true}) }
	o.tellLater("keypad", "true")
	o.without("breach")
	o.tellLater("keypad", "false")
	step(-time.Hour)
	o.without("breach")
	o.tellLater("door", "1")
	for range 300 {
		step(time.Minute)
		o.now += int64(time.Minute)
	}
	o.without()
	o.shows("alarm", "")
}
