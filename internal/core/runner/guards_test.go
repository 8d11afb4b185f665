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
)

// See journal/bugs/timer-with-a-second-source-passes.md.

const (
	twoSources  = `input "photos" { type = int }; input "smoke" { type = int }; map "far" {; from = photos; to = value;}; output "out" { from = it };`
	keyedWait   = `debounce "it" {; from = [far, smoke]; for = "2s"; key = value / 10 >= 1;}`
	mergedFirst = `merge "both" {; from = [far, smoke];}; debounce "it" {; from = both; for = "2s"; key = value / 10 >= 1;}`
)

// pauseACancel leaves a photo's timer overdue, and the next photo paused.
func pauseACancel(t *testing.T, source string) *owner {
	o := newOwner(t, twoSources+source)
	o.lasting = true
	o.tellLater("photos", "1")
	o.sleep("far")
	o.tellLater("photos", "2")
	o.live(o.now + int64(time.Minute))
	return o
}

func TestATimerWithASecondSourceWaitsInALastingPause(t *testing.T) {
	t.Parallel()
	for _, source := range []string{keyedWait, mergedFirst} {
		for smoke, want := range map[string]string{"": "2", "99": "2 99"} {
			o := pauseACancel(t, source)
			if smoke != "" {
				o.tellLater("smoke", smoke)
				o.live(o.now + int64(time.Minute))
			}
			o.pause()
			o.live(o.now + int64(time.Minute))
			o.shows("out", want)
		}
	}
}

func TestAFreshValuePushesNoTimerPastTheBacklogOfAPause(t *testing.T) {
	t.Parallel()
	for _, source := range []string{keyedWait, mergedFirst} {
		o := newOwner(t, twoSources+source)
		o.lasting = true
		o.tellLater("photos", "1")
		o.move(2, []string{"far"})
		o.pause(o.positions([]string{"far"})...)
		o.tellLater("photos", "2")
		o.live(o.now + int64(time.Minute))
		sites := o.sites
		o.sites, o.frozen = sites[:1], true
		o.pause()
		o.tellLater("smoke", "99")
		o.sites, o.frozen = sites, false
		o.pause()
		o.live(o.now + int64(time.Minute))
		o.shows("out", "2 99")
	}
}

func TestADelayPushesNoTimerPastAnotherSourceThatWaitsForAPause(t *testing.T) {
	t.Parallel()
	o := newOwner(t, strings.Replace(twoSources, "from = it", "from = [it, again]", 1)+`delay "later" {; from = far; for = "5s";};
		debounce "it" {; from = [later, smoke]; for = "2s"; key = value / 10 >= 1;}; filter "again" {; from = it; when = false;}`)
	o.lasting = true
	o.tellLater("photos", "1")
	o.sleep("far")
	o.tellLater("smoke", "98")
	o.tellLater("photos", "2")
	o.tellLater("smoke", "99")
	o.live(o.now + int64(time.Minute))
	o.pause()
	o.live(o.now + int64(time.Minute))
	o.shows("out", "99 2")
}

func TestAJoinThatSaysPassGoesOnInAPause(t *testing.T) {
	t.Parallel()
	for _, source := range []string{keyedWait, mergedFirst} {
		o := pauseACancel(t, strings.Replace(source, "smoke];", `smoke]; if_stuck = "pass";`, 1))
		o.tellLater("smoke", "99")
		o.live(o.now + int64(time.Minute))
		o.shows("out", "1 99")
	}
}

// The photo waits for its sibling, which is in front of a join that says "pass". Its own path has none.
func TestAValueThatWaitsForOneThatMayBePassedIsNotPassedOnItsWayToTimers(t *testing.T) {
	t.Parallel()
	o := newOwner(t, twoSources+`input "bell" { type = int }; merge "loose" {; from = [far, bell]; if_stuck = "pass";};
		debounce "it" {; from = [loose, photos, smoke]; for = "2s"; key = value / 10 >= 1;}`)
	o.lasting = true
	o.tellLater("photos", "1")
	o.sleep("far")
	o.tellLater("photos", "2", "3")
	o.live(o.now + int64(time.Minute))
	o.tellLater("smoke", "99")
	o.live(o.now + int64(time.Minute))
	o.pause()
	o.live(o.now + int64(time.Minute))
	o.shows("out", "3 99")
}

func TestAJoinThatLeadsToNoSuchTimersGoesOnInAPause(t *testing.T) {
	t.Parallel()
	o := pauseACancel(t, `delay "it" {; from = [far, smoke]; for = "2s";}`)
	o.tellLater("smoke", "99")
	o.live(o.now + int64(time.Minute))
	o.shows("out", "1 99")
}

// drawTimers returns a random program whose blocks, which may read any before them, all lead to one debounce.
func drawTimers(random *rand.Rand) (source string, blocks []string) {
	names, read := []string{"a", "b", "c"}, map[string]bool{}
	for _, name := range names {
		source += fmt.Sprintf(`input %q { type = int };`, name)
	}
	for i := range 2 + random.IntN(4) {
		var from []string
		for _, at := range random.Perm(len(names))[:1+random.IntN(2)] {
			from, read[names[at]] = append(from, names[at]), true
		}
		name, block := fmt.Sprint("m", i), `map %q {; to = value + 100`
		if len(from) == 1 && random.IntN(2) == 0 {
			block = `filter %q {; when = value %% 3 > 0`
		}
		source += fmt.Sprintf(block+`; from = [%s];};`, name, strings.Join(from, ", "))
		names, blocks = append(names, name), append(blocks, name)
	}
	ends := slices.DeleteFunc(names, func(name string) bool { return read[name] })
	return source + fmt.Sprintf(`debounce "it" {; from = [%s]; for = "3310ms"; key = value %% 2;}; output "out" { from = it }`, strings.Join(ends, ", ")), blocks
}

func TestPausesChangeNothingThatADebounceOfManySourcesGives(t *testing.T) {
	t.Parallel()
	seeds := *modelSeeds
	if testkit.Short() {
		seeds /= 10
	}
	for seed := range seeds {
		source, blocks := drawTimers(rand.New(rand.NewPCG(seed, 0)))
		play := func(pauses bool) string {
			o, random := newOwner(t, decide(source, kinds.Builtin(), alwaysWait)), rand.New(rand.NewPCG(seed, 1))
			o.lasting = seed%2 == 0
			start := o.now
			for n := range 24 {
				o.live(start + int64(n+1)*int64(time.Second))
				if paused := slices.DeleteFunc(slices.Clone(blocks), func(string) bool { return random.IntN(3) > 0 }); pauses && n%6 == 0 {
					o.pause(o.positions(paused)...)
				}
				o.tell([]string{"a", "b", "c"}[random.IntN(3)], fmt.Sprint(n*2+random.IntN(5)/4))
			}
			o.pause()
			o.live(o.now + int64(time.Minute))
			return o.printed("out")
		}
		if got, calm := play(true), play(false); got != calm {
			t.Errorf("seed %d: out has %s, and without pauses %s, in %s", seed, got, calm, source)
		}
	}
}
