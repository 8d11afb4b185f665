package runner

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// births lists, in whole seconds of the trial, from when each action of "act" ages.
func (w *world) births() (seconds []int) {
	for _, chunk := range w.saved.Read(w.saved.Graph.Outbox("act"), 1, 1<<20, nil) {
		for count, origin := range chunk.Runs() {
			seconds = append(seconds, slices.Repeat([]int{int(time.Duration(origin.Birth.At-trialStart).Round(time.Second) / time.Second)}, count)...)
		}
	}
	return seconds
}

func TestAnActionBehindTwoTimersAgesThroughAnOutage(t *testing.T) {
	for second, want := range map[string][]int{
		`debounce "second" {; from = first; for = "10s";}`:                        {13},
		`delay "second" {; from = first; for = "10s";}`:                           {13, 13},
		`delay "second" {; from = first; spacing = "10s";}`:                       {3, 13},
		`rate_limit "second" {; from = first; every = "10s"; excess = "latest";}`: {3, 13},
		// Its first alarm was due 10 s after the deploy, and its second is about the present.
		`watchdog "second" {; from = first; for = "10s";}`: {10, 3, 3610},
	} {
		t.Run(second, func(t *testing.T) {
			w := startWorld(t, fmt.Sprintf(`input "in" { type = int }; delay "first" {; from = in; for = "3s";};
				%s; exec "act" {; command = ["true"]; from = second;}`, second))
			w.sendAt(0, 1)
			w.sendAt(0, 2)
			w.rest()
			w.now += int64(time.Hour)
			w.replan(1)
			w.live(w.now + int64(5*time.Second))
			w.replan(1) // the lateness is saved
			w.live(w.now + int64(time.Minute))
			if got := w.births(); !slices.Equal(got, want) {
				t.Errorf("they age from %v, not %v", got, want)
			}
		})
	}
}

func TestASpacedBacklogAgesThroughAnOutageAndALaterValueDoesNot(t *testing.T) {
	w := startWorld(t, `input "in" { type = int }; delay "spaced" {; from = in; spacing = "10s";}; exec "act" {; command = ["true"]; from = spaced;}`)
	for n := range 3 {
		w.sendAt(0, n)
	}
	w.live(w.now + int64(time.Second))
	w.now += int64(time.Hour - time.Second)
	w.replan(1)
	w.live(w.now + int64(15*time.Second))
	w.sendAt(3615*time.Second, 3)
	w.live(w.now + int64(time.Minute))
	if got, want := w.births(), []int{0, 10, 20, 3615}; !slices.Equal(got, want) {
		t.Errorf("they age from %v, not %v", got, want)
	}
}

func TestALoopIsLateForOneLapOnly(t *testing.T) {
	w := startWorld(t, `input "in" { type = int }; map "lap" {; from = [in, again]; to = value;};
		delay "again" {; from = lap; type = int; for = "10s"; spacing = "1s";}; exec "act" {; command = ["true"]; from = again;}`)
	w.sendAt(0, 1)
	w.rest()
	w.now += int64(time.Hour)
	w.replan(1)
	w.live(w.now + int64(25*time.Second))
	if got, want := w.births(), []int{10, 3610, 3620}; !slices.Equal(got, want) {
		t.Errorf("they age from %v, not %v", got, want)
	}
}

func TestAnActionAgesBehindAWaitWhoseSourcesHaveDifferentTypes(t *testing.T) {
	w := startWorld(t, `input "in" { type = int }; input "spare" { type = float }; delay "first" {; from = in; for = "3s";};
		delay "second" {; from = [first, spare]; spacing = "10s";}; exec "act" {; command = ["true"]; from = second;}`)
	w.sendAt(0, 1, 2)
	w.rest()
	w.now += int64(time.Hour)
	w.replan(1)
	w.live(w.now + int64(time.Minute))
	if got := w.births(); !slices.Equal(got, []int{3, 13}) {
		t.Errorf("they age from %v", got)
	}
}
