package runner

import (
	"fmt"
	"math/rand/v2"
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
