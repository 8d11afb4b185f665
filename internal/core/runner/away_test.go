package runner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/trial"
)

// See journal/late-timers.md.

// No sum of the waits comes within a few milliseconds of a whole second, or of the expiry.
const awayExpiry = 1256 * time.Millisecond

var awayBlocks = []string{
	`map "NAME" {; from = [SOME]; to = value + 100;}`,
	`fold "NAME" {; from = [SOME]; start = 0; next = (state + value) % 1000;}`,
	`gate "NAME" {; from = [SOME]; by = ONE; when = latest % 3 > 0;}`,
	`delay "NAME" {; from = [SOME]; for = "WAITms";}`,
	`debounce "NAME" {; from = [SOME]; for = "WAITms";}`,
	`held "NAME" {; from = [SOME]; when = value % 4 > 0; for = "WAITms";}`,
	`rate_limit "NAME" {; from = [SOME]; every = "WAITms"; excess = "latest";}`,
	`sequence "NAME" {; from = [SOME]; steps = [{ emit = value }, { wait = "WAITms", emit = value + 1 }];}`,
	`watchdog "NAME_" {; from = [SOME]; for = "WAITms";}; map "NAME" {; from = NAME_; to = value ? 1 : 0;}`,
}

// drawForAbsence returns a program whose blocks each read any of those before. One effect lets its actions expire.
func drawForAbsence(random *rand.Rand) (source string, blocks []string) {
	names := []string{"a", "b"}
	source = `input "a" { type = int }; input "b" { type = int };`
	for i := range 1 + random.IntN(5) {
		name, some := fmt.Sprint("m", i), names[max(0, len(names)-1-random.IntN(2))]
		one := names[random.IntN(len(names))]
		if random.IntN(4) == 0 && one != some {
			some += ", " + one
		}
		wait := fmt.Sprint(1000*(1+random.IntN(4)) + 16<<i)
		source += strings.NewReplacer("NAME", name, "SOME", some, "ONE", one, "WAIT", wait).Replace(awayBlocks[random.IntN(len(awayBlocks))]) + ";"
		if random.IntN(3) == 0 {
			source += fmt.Sprintf(`output "also_%s" { from = %[1]s };`, name)
		}
		names = append(names, name)
	}
	last := names[len(names)-1]
	source += fmt.Sprintf(`output "out" { from = %s }; exec "act" {; from = %[1]s; command = ["true"]; expiry = "%v";}`, last, awayExpiry)
	return source, append(names[2:], "act")
}

// expiredActions counts those of "act" that were too old as they were made.
func (o *owner) expiredActions() (expired int) {
	for _, chunk := range o.saved.Read(o.saved.Graph.Outbox("act"), 1, 1<<20, nil) {
		for count, origin := range chunk.Runs() {
			if chunk.Time-origin.Birth.At > int64(awayExpiry) {
				expired += count
			}
		}
	}
	return expired
}

func TestACaseWithAnAbsenceGivesWhatABodyDoes(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	played, expired := uint64(0), 0
	for seed := range *modelSeeds {
		random := rand.New(rand.NewPCG(seed, 7))
		source, blocks := drawForAbsence(random)
		block := blocks[random.IntN(len(blocks))]
		if strings.Contains(source, `watchdog "`+block+`_"`) {
			block += "_"
		}
		o, hosts := newOwner(t, source), 1+int(seed%3)
		o.replan(hosts)
		start, steps := o.now, "wait { for = \"1s\" }\n"
		leaves, span := 1+random.IntN(6), 1+random.IntN(12)
		for second := 1; second < 25; second++ {
			o.live(start + int64(second)*int64(time.Second))
			switch second {
			case leaves:
				c, _ := o.saved.Graph.Index(block)
				o.placement = slices.Clone(o.saved.View.Plan.Placement)
				o.placement[c] = 0
				o.replan(hosts)
				steps += fmt.Sprintf("away %q { for = \"%ds\" }\n", block, span)
			case leaves + span:
				o.replan(hosts)
			}
			if o.rest(); second < 15 && random.IntN(2) == 0 {
				input := []string{"a", "b"}[random.IntN(2)]
				o.tellLater(input, fmt.Sprint(second))
				steps += fmt.Sprintf("wait { for = \"1ms\" }\nsend %q { value = %d }\nwait { for = \"999ms\" }\n", input, second)
			} else {
				steps += "wait { for = \"1s\" }\n"
			}
		}
		o.live(o.now + int64(time.Minute))
		steps += fmt.Sprintf("wait { for = \"1m\" }\nexpect \"errors\" { values = [%s] }\n", strings.Repeat(`"act: expired",`, o.expiredActions()))

		results, err := trial.Run(o.running, kinds.Builtin(), "it.test.hcl", []byte("case \"it\" {\n"+steps+"}"))
		if o.must(err); strings.Contains(results[0].Failure, "cannot play the absence") {
			continue
		}
		played, expired = played+1, expired+o.expiredActions()
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			o.TB = t
			o.agreeWithTrial(o.running, steps)
		})
	}
	t.Logf("%d of %d were played, and %d actions expired", played, *modelSeeds, expired)
	if played < *modelSeeds/2 || expired == 0 {
		t.Error("that shows too little")
	}
}

func TestALateTimerSeesTheSameTimeOnAnyHost(t *testing.T) {
	t.Parallel()
	play := func(others byte) string {
		o := newOwner(t, `input "in" { type = int }; watchdog "dog" {; from = in; for = "1s";};
			rate_limit "it" {; from = dog; every = "3500ms"; excess = "latest";};
			output "out" { from = it }`)
		start := o.now
		at := func(second int) { o.live(start + int64(second)*int64(time.Second)) }
		at(2)
		o.place(1, 0, others, others)
		at(3)
		o.tellLater("in", "1")
		at(7)
		o.place(1, 1, others, others)
		at(9)
		o.tellLater("in", "2")
		at(60)
		return o.printed("out")
	}
	if one, two := play(1), play(2); one != two {
		t.Errorf("on one host out has %s, and on two %s", one, two)
	}
}
