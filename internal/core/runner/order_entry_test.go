package runner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// See journal/bugs/gates-disagree.md.
func TestGatesTakeTheValuesOfOneEntryInTheOrderOfItsRecords(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		o := newOwner(t, `input "door" { type = int }; variable "armed" { start = false };
			gate "alarm" {; from = door; by = armed;}; gate "chime" {; from = door; by = armed; when = !latest;};
			output "alarms" { from = alarm }; output "chimes" { from = chime }`)
		o.random = rand.New(rand.NewPCG(seed, 3))
		o.replan(3)
		armed, want := false, map[bool][]string{}
		for entry := range 10 {
			sites, began := o.sites, o.now+int64(time.Millisecond)
			o.sites = nil // so that the values are only saved
			for n := 4 * entry; n < 4*entry+4; n++ {
				if o.now = began; o.random.IntN(2) == 0 {
					armed = !armed
					o.tell("armed", fmt.Sprint(armed))
				} else {
					want[armed] = append(want[armed], fmt.Sprint(n))
					o.tell("door", fmt.Sprint(n))
				}
			}
			for o.sites = sites; o.random.IntN(40) > 0; {
				o.advance(o.sites[o.random.IntN(len(o.sites))])
			}
		}
		o.live(o.now + int64(time.Second))
		o.shows("alarms", strings.Join(want[true], " "))
		o.shows("chimes", strings.Join(want[false], " "))
	}
}

func TestGatesAgreeOnTheTicksOfHostsWhoseClocksDiffer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		o := newOwner(t, `interval "tick" { every = "100300us" }; fold "number" {; from = tick; start = 0; next = state + 1;};
			interval "tock" { every = "37ms" }; fold "armed" {; from = tock; start = false; next = !state;};
			gate "alarm" {; from = number; by = armed; start = false;}; gate "chime" {; from = number; by = armed; start = false; when = !latest;};
			output "alarms" { from = alarm }; output "chimes" { from = chime }`)
		o.random = rand.New(rand.NewPCG(seed, 3))
		o.config.Margin = time.Duration(seed%2) * 20 * time.Millisecond
		o.replan(2)
		for range 1000 {
			o.now += int64(2 * time.Millisecond)
			i := o.random.IntN(len(o.sites))
			s := o.sites[i]
			s.pump()
			pass(&s.down, o.random.IntN(len(s.down)+1))
			s.Round(o.now - int64(i)*int64(30*time.Millisecond))
			pass(&s.up, o.random.IntN(len(s.up)+1))
			o.save(o.last())
		}
		o.live(o.now + int64(time.Second))
		passed := strings.Fields(o.printed("alarms") + " " + o.printed("chimes"))
		for n := 1; n <= 20; n++ {
			if at := slices.Index(passed, fmt.Sprint(n)); at < 0 || slices.Contains(passed[at+1:], passed[at]) {
				t.Fatalf("seed %d: %d passed both gates or neither: %s, and %s", seed, n, o.printed("alarms"), o.printed("chimes"))
			}
		}
	}
}
