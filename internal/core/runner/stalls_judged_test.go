package runner

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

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
	for _, reader := range []string{"", `history "log" {; from = doors; keep = "1h";}`} {
		openTwoDoors(t, reader, true).shows("alarm", "8")
	}
}

// openTwoDoors has the front door's values stuck from before the alarm is armed.
func openTwoDoors(t *testing.T, reader string, arm bool) *owner {
	o := newOwner(t, `input "front" { type = int }; input "back" { type = int }; map "far" {; from = front; to = value;}; merge "doors" { from = [far, back] };
		variable "armed" { start = false }; gate "breach" {; from = doors; by = armed;}; output "alarm" { from = breach };`+reader)
	o.without("far")
	if o.tellLater("front", "6", "7"); arm {
		o.tellLater("armed", "true")
	}
	o.tellLater("back", "8")
	o.without("far")
	o.without()
	return o
}

func TestNothingOvertakesAStuckValueWhereAGateIsOneOfTwoReaders(t *testing.T) {
	for _, reader := range []string{`output "lamp" { from = armed }`, `delay "later" {; from = armed; for = "1s";}; output "lamp" { from = later }`} {
		o := newOwner(t, twoKeypads+reader)
		disarmTwice(o, func() { o.without("far") })
		o.shows("lamp", "true false false true")
	}
}

func TestAGateSaysThatItHasJudgedAValueOutOfTurn(t *testing.T) {
	for armed, reports := range map[bool]int{true: 1, false: 0} {
		o := openTwoDoors(t, `output "chime" { from = doors }`, armed)
		if o.shows("chime", "8 6 7"); len(o.failures()) != reports {
			t.Errorf("armed meanwhile: %v, and the reports are %+v", armed, o.failures())
		}
	}
}

func TestAGateJudgesInTurnValuesThatAlsoGoElsewhere(t *testing.T) {
	if t.Parallel(); !known.Bug(t, "alarm has 8 6 7") {
		openTwoDoors(t, `output "chime" { from = doors }`, true).shows("alarm", "8")
	}
}

func TestOutagesChangeNothingThatAGateOfManySourcesPasses(t *testing.T) {
	inputs := []string{"a", "b", "c", "d", "e"}
	run := func(seed uint64, outages bool) (passed [][]byte, reports int) {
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
			if timed[name] = timed[ends[0]] || timed[ends[joined-1]]; !timed[name] && seed%2 == 0 && random.IntN(2) == 0 {
				timed[name], block = true, []string{`delay %q {; for = "3s"`, `debounce %q {; for = "3300ms"`}[random.IntN(2)]
			}
			source += fmt.Sprintf(block+`; from = [%s];};`, name, strings.Join(ends[:joined], ", "))
			if seed%2 == 1 && random.IntN(2) == 0 {
				source += fmt.Sprintf(`output "also_%s" { from = %[1]s };`, name)
			}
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
		if passed = o.outbox("out"); seed%2 == 1 { // stuck values may come later
			slices.SortFunc(passed, bytes.Compare)
		}
		return passed, len(o.failures())
	}
	for seed := range uint64(150) {
		calm, needless := run(seed, false)
		// Odd seeds have other readers in place of timers, so the gate may instead report that its values were overtaken.
		if got, reports := run(seed, true); needless > 0 || reports > 0 && seed%2 == 0 || reports == 0 && !reflect.DeepEqual(got, calm) {
			t.Errorf("seed %d: the gate passed %v with %d reports, and without outages %v with %d", seed, got, reports, calm, needless)
		}
	}
}

func TestClientsDoNotOvertakeAStuckValueAtAVariableThatTheyAlsoSet(t *testing.T) {
	for _, stop := range []func(*owner){func(o *owner) { o.without("far") }, func(o *owner) { o.sleep("far") }} {
		o := newOwner(t, strings.Replace(twoKeypads, "from = [far, phone]", "set = far", 1)+`output "lamp" { from = armed }`)
		stop(o)
		o.tellLater("keypad", "0")
		o.tellLater("door", "7")
		o.tellLater("armed", "true")
		o.tellLater("door", "8")
		stop(o)
		o.without()
		o.shows("alarm", "8")
		o.shows("lamp", "true false true")
	}
}

func TestAnotherReaderDoesNotKeepSmokeFromItsSiren(t *testing.T) {
	for _, reader := range []string{
		`combine "it" { from = { alert = alerts, other = other } }`,
		`gate "it" {; from = other; by = alerts; when = latest > 0;}`,
		`variable "last" {; from = alerts; start = 0;}; map "it" {; from = other; to = value + last;}`,
	} {
		o := newOwner(t, `input "smoke" { type = int }; input "photos" { type = int }; input "other" { type = int }; map "far" {; from = photos; to = value;};
			merge "alerts" { from = [smoke, far] }; output "siren" { from = alerts }; output "screen" { from = it };`+reader)
		o.without("far")
		o.tellLater("photos", "1")
		o.tellLater("smoke", "99")
		o.without("far")
		o.shows("siren", "99")
		if o.without(); len(o.failures()) != 1 {
			t.Errorf("%s has reported %+v", reader, o.failures())
		}
	}
}

func TestAGateReportsNothingOfValuesThatWaitedOnlyAMoment(t *testing.T) {
	o := newOwner(t, `input "front" { type = int }; input "back" { type = int }; map "far" {; from = front; to = value;}; merge "doors" { from = [far, back] };
		output "chime" { from = doors }; variable "armed" { start = true }; gate "breach" {; from = doors; by = armed;}; output "alarm" { from = breach }`)
	o.without("far", "breach")
	o.tell("front", "6")
	o.tell("back", "8")
	o.planAfter(100*time.Millisecond, "breach")
	o.planAfter(100 * time.Millisecond)
	if o.shows("alarm", "8 6"); len(o.failures()) > 0 {
		t.Errorf("the reports are %+v", o.failures())
	}
}
