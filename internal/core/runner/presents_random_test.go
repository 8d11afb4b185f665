package runner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// stages are blocks that take and give numbers. Each has its name, its sources, and a term that is always zero.
var stages = []string{
	`map %q {; from = [%s]; to = value + %s;}`,
	`fold %q {; from = [%s]; start = 0; next = (state * 3 + value + %s) %% 1000003;}`,
	`gate %q {; from = [%s]; by = armed; when = latest && value > %s;}`,
	`debounce %q {; from = [%s]; for = "1s";}%.0s`,
	`sequence %q {; from = [%s]; steps = [{ wait = "1s", emit = value }];}%.0s`,
	`variable %q {; set = [%s]; start = 7;}%.0s`,
}

// pipeline is a row of stages. Its edits change nothing for the values that wait, so no absence may change what it gives.
type pipeline struct {
	kinds, terms []string
	sources      [][]string
	extras       int
}

const pipelineSettings = 8

func (p *pipeline) text() string {
	text := `input "in" { type = int }; variable "armed" { start = true }; variable "nil" { start = 0 }; variable "none" { start = 0 };`
	for i := range pipelineSettings {
		text += fmt.Sprintf(`variable "v%d" { start = %d };`, i, 100+i)
	}
	for i, kind := range p.kinds {
		text += fmt.Sprintf(kind, fmt.Sprint("s", i), strings.Join(p.sources[i], ", "), p.terms[i]) + ";"
	}
	// The last gate has all sources keep their order.
	return text + fmt.Sprintf(`gate "last" {; from = s%d; by = armed;}; output "out" { from = last }; input "extra%d" { type = int }`, len(p.kinds)-1, p.extras)
}

// runRounds lets the hosts do only a little work.
func (w *world) runRounds(count int) {
	for range count {
		for _, s := range w.sites {
			s.pump()
			pass(&s.down, len(s.down))
			s.Round(w.now)
			pass(&s.up, len(s.up))
		}
	}
}

// playEdits returns what a random pipeline gives through random edits, and the story. In a lively one,
// there are more kinds, variables change, and absent blocks may be paused instead.
func playEdits(t *testing.T, seed uint64, lively, absences bool) (out, story string) {
	stages := stages
	if lively {
		stages = append(slices.Clone(stages), `delay %q {; from = [%s]; for = "3s";}%.0s`, `rate_limit %q {; from = [%s]; every = "1s";}%.0s`,
			`changed %q { from = [%s] }%.0s`, `filter %q {; from = [%s]; when = value > %s;}`)
	}
	random, faults, p := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2)), new(pipeline)
	for from := "in"; len(p.kinds) == 0 || len(p.kinds) < 3 && random.IntN(3) > 0; from = fmt.Sprint("s", len(p.kinds)-1) {
		p.kinds, p.terms, p.sources = append(p.kinds, stages[random.IntN(len(stages))]), append(p.terms, "0"), append(p.sources, []string{from})
	}
	o := newOwner(t, p.text())
	var away []string
	plan := func() {
		hosts := 1 + faults.IntN(2)
		o.placement = nil
		for _, c := range o.speculative.Graph.Components {
			if o.placement = append(o.placement, byte(1+faults.IntN(hosts))); slices.Contains(away, c.Name) {
				o.placement[len(o.placement)-1] = 0
			}
		}
		if !lively || faults.IntN(2) == 0 {
			o.replan(hosts)
			return
		}
		var paused []int
		for c, host := range o.placement {
			if host == 0 {
				o.placement[c], paused = 1, append(paused, c)
			}
		}
		o.replan(hosts)
		o.pause(paused...)
	}
	for step := range pipelineSettings {
		o.live(o.now + int64(10*time.Second))
		if lively {
			name, to := fmt.Sprint("v", random.IntN(step+1)), fmt.Sprint(200+step)
			if random.IntN(4) == 0 {
				name, to = "armed", fmt.Sprint(random.IntN(3) > 0)
			}
			story += fmt.Sprintln("set:", name, to)
			o.tell(name, to)
			o.live(o.now + int64(20*time.Second))
		}
		if absences && faults.IntN(3) == 0 {
			away = nil
			for i := range p.kinds {
				if name := fmt.Sprint("s", i); faults.IntN(2) == 0 {
					away = append(away, name)
				} else if faults.IntN(4) == 0 {
					away = append(away, name+".variables")
				}
			}
			story += fmt.Sprintln("away:", away)
			plan()
			o.live(o.now + int64(10*time.Second))
		}
		if random.IntN(3) == 0 {
			story += fmt.Sprintln("send:", step+1)
			o.tell("in", fmt.Sprint(step+1))
			continue
		}
		i := random.IntN(len(p.kinds))
		if p.extras++; random.IntN(3) > 0 {
			p.sources[i] = append(p.sources[i], fmt.Sprint("v", step))
		}
		if random.IntN(3) == 0 {
			p.terms[i] = []string{"nil", "none", "nil + none"}[random.IntN(3)]
		}
		story += fmt.Sprintf("deploy: "+p.kinds[i]+"\n", fmt.Sprint("s", i), strings.Join(p.sources[i], ", "), p.terms[i])
		o.running = o.checked(p.text(), false)
		o.command(record.Command{Deploy: &record.Deploy{Program: o.running}})
		o.config.Instances = program.Load(o.running, o.kinds)
		plan()
	}
	o.live(o.now + int64(10*time.Second))
	away = nil
	for plan(); absences && faults.IntN(4) > 0; plan() { // new plans cut the catching up short
		o.runRounds(faults.IntN(12))
	}
	o.live(o.now + int64(time.Minute))
	if failures := o.failures(); len(failures) > 0 {
		t.Errorf("the failures are %v", failures)
	}
	return o.printed("out"), strings.Join(p.kinds, "\n") + "\n" + story
}

func TestAbsencesChangeNothingThatRandomDeploysHandOver(t *testing.T) {
	testkit.Long(t)
	for seed := range uint64(450) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			want, _ := playEdits(t, seed, seed >= 300, false)
			if got, story := playEdits(t, seed, seed >= 300, true); got != want {
				t.Errorf("out has %s, not %s, after\n%s", got, want, story)
			}
		})
	}
}
