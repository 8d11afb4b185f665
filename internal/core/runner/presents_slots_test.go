package runner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// playSlots edits the ways to a combine and a gate at random, and returns what those end at, and the story.
func playSlots(t *testing.T, seed uint64, absences bool) (out, story string) {
	random, faults := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
	var fields []string
	terms, by, extras := []int{0, 0, 0}, -1, 0
	text := func() string {
		text := fmt.Sprintf(`input "ask" { type = int }; input "extra%d" { type = int };`, extras)
		for i, term := range terms {
			text += fmt.Sprintf(`variable "v%d" { start = %[1]d }; map "m%[1]d" {; from = v%[1]d; to = value + %d;};`, i, term)
		}
		if len(fields) > 0 {
			text += fmt.Sprintf(`combine "all" { from = { ask = ask, %s } }; map "text" {; from = all; to = jsonencode(value);};`, strings.Join(fields, ", "))
		} else {
			text += `map "text" {; from = ask; to = "none";};`
		}
		if by >= 0 {
			text += fmt.Sprintf(`gate "g" {; from = ask; by = m%d; when = latest %% 2 == 0;};`, by)
		} else {
			text += `map "g" {; from = ask; to = value;};`
		}
		return text + `output "out" { from = text }; output "passed" { from = g }`
	}
	o := newOwner(t, text())
	var away []string
	plan := func() {
		o.placement = nil
		for _, c := range o.speculative.Graph.Components {
			if o.placement = append(o.placement, byte(1+faults.IntN(2))); slices.Contains(away, c.Name) {
				o.placement[len(o.placement)-1] = 0
			}
		}
		o.replan(2)
		o.live(o.now + int64(10*time.Second))
	}
	for step := range 12 {
		o.live(o.now + int64(10*time.Second))
		if absences && faults.IntN(3) == 0 {
			away = slices.DeleteFunc([]string{"m0", "m1", "m2", "all", "all", "g", "g"}, func(string) bool { return faults.IntN(3) > 0 })
			story += fmt.Sprintln("away:", away)
			plan()
		}
		switch i := random.IntN(3); random.IntN(7) {
		case 0, 1:
			story += fmt.Sprintln("set:", i, 10+step)
			o.tell(fmt.Sprint("v", i), fmt.Sprint(10+step))
			continue
		case 2, 3:
			terms[i] += 101
		case 4:
			fields = append(fields, fmt.Sprintf("f%d = m%d", step, i))
		case 5:
			by = i
		}
		extras++
		if _, refused := preview.CheckDeploy(o.speculative, &record.Deploy{Program: o.checked(text(), false)}, preview.Facts{}); refused != nil {
			away, story = nil, story+"all return\n"
			plan()
		}
		story += fmt.Sprintln("deploy:", terms, fields, by)
		o.running = o.checked(text(), false)
		o.command(record.Command{Deploy: &record.Deploy{Program: o.running}})
		o.config.Instances = program.Load(o.running, o.kinds)
		plan()
	}
	away = nil
	plan()
	o.tell("ask", "1")
	o.live(o.now + int64(10*time.Second))
	if failures := o.failures(); len(failures) > 0 {
		t.Errorf("the failures are %v", failures)
	}
	texts := strings.Split(o.printed("out"), " ")
	return texts[len(texts)-1] + " " + o.printed("passed"), story
}

// Each deploy waits until the leader would not ask about it.
func TestAbsencesLeaveEverySlotAtItsPresentValue(t *testing.T) {
	testkit.Long(t)
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			want, _ := playSlots(t, seed, false)
			if got, story := playSlots(t, seed, true); got != want {
				t.Errorf("it ends at %s, not %s, after\n%s", got, want, story)
			}
		})
	}
}
