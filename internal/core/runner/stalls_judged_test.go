package runner

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/stuck-value-overtaken-before-a-gate.md.

const twoKeypads = `input "keypad" { type = int }; input "phone" { type = bool }; input "door" { type = int }; map "far" {; from = keypad; to = value == 1;};
	variable "armed" {; from = [far, phone]; start = true;}; gate "breach" {; from = door; by = armed;}; output "alarm" { from = breach };`

// disarmTwice has the first disarming stuck, and the door open before the second.
func disarmTwice(o *owner, stop func()) {
	stop()
	o.tellLater("keypad", "0")
	o.tellLater("door", "7")
	o.tellLater("phone", "false")
	o.tellLater("phone", "true")
	o.tellLater("door", "8")
	stop()
	o.without()
	o.shows("alarm", "8")
}

func TestNothingOvertakesAStuckValueOnTheWayToAGatesBy(t *testing.T) {
	o := newOwner(t, twoKeypads)
	disarmTwice(o, func() { o.without("far") })
	o = newOwner(t, twoKeypads)
	disarmTwice(o, func() { o.sleep("far") })
}

func TestNothingOvertakesAStuckValueOnTheWayToAGatesFrom(t *testing.T) {
	o := newOwner(t, `input "front" { type = int }; input "back" { type = int }; map "far" {; from = front; to = value;}; merge "doors" { from = [far, back] };
		variable "armed" { start = false }; gate "breach" {; from = doors; by = armed;}; output "alarm" { from = breach }`)
	o.without("far")
	o.tellLater("front", "7")
	o.tellLater("armed", "true")
	o.tellLater("back", "8")
	o.without("far")
	o.without()
	o.shows("alarm", "8")
}

func TestNothingOvertakesAStuckValueWhereAGateIsOneOfTwoReaders(t *testing.T) {
	if t.Parallel(); !known.Bug(t, "alarm has 7") {
		o := newOwner(t, twoKeypads+`output "lamp" { from = armed }`)
		disarmTwice(o, func() { o.without("far") })
	}
}

func TestOutagesChangeNothingThatAGateOfManySourcesPasses(t *testing.T) {
	inputs := []string{"a", "b", "c", "d", "e"}
	run := func(seed uint64, outages bool) [][]byte {
		random, source, ends := rand.New(rand.NewPCG(seed, 0)), "", slices.Clone(inputs)
		for _, name := range inputs {
			source += fmt.Sprintf(`input %q { type = int };`, name)
		}
		var maps []string
		timed := map[string]bool{}
		for len(ends) > 2 {
			random.Shuffle(len(ends), reflect.Swapper(ends))
			name, joined := fmt.Sprint("m", len(maps)), 1+random.IntN(2)
			block := `map %q {; to = value`
			// No path has two waits, since a late timer lengthens the next.
			if timed[name] = timed[ends[0]] || timed[ends[joined-1]]; !timed[name] && random.IntN(2) == 0 {
				timed[name], block = true, []string{`delay %q {; for = "3s"`, `debounce %q {; for = "3300ms"`}[random.IntN(2)]
			}
			source += fmt.Sprintf(block+`; from = [%s];};`, name, strings.Join(ends[:joined], ", "))
			ends, maps = append(ends[joined:], name), append(maps, name)
		}
		o := newOwner(t, source+fmt.Sprintf(`gate "g" {; from = %s; by = %s; when = true; emit = 100 * value + latest;}; output "out" { from = g }`, ends[0], ends[1]))
		var off []string
		for n := range 16 {
			if n%4 == 0 {
				off = slices.DeleteFunc(slices.Clone(maps), func(string) bool { return random.IntN(3) > 0 || !outages })
			}
			o.without(off...)
			o.tellLater(inputs[random.IntN(len(inputs))], fmt.Sprint(n))
		}
		for range 3 * len(maps) { // until every timer has fired
			o.without()
		}
		return o.outbox("out")
	}
	for seed := range uint64(100) {
		if calm, got := run(seed, false), run(seed, true); !reflect.DeepEqual(got, calm) {
			t.Errorf("seed %d: the gate passed %v, and without outages %v", seed, got, calm)
		}
	}
}
