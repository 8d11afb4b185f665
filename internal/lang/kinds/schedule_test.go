package kinds

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// diary runs a schedule as a runner does, and notes its runs and reports.
type diary struct {
	*memory
	schedule *schedule
	runs     []time.Time
	reports  []string
}

func (d *diary) Emit(_ int, v component.Value) { d.runs = append(d.runs, v.Time()) }
func (d *diary) Report(cause string)           { d.reports = append(d.reports, cause) }

func newDiary(t *testing.T, late string) *diary {
	p, err := program.Compile("p.hcl", []byte("zone = \"UTC\"\nschedule \"it\" {\nat = [\"07:00\", \"19:00\"]\nlate = \""+late+"\"\n}"), Builtin(), nil)
	if err != nil {
		t.Fatal(err)
	}
	d := &diary{
		memory:   &memory{now: time.Date(2031, time.March, 3, 12, 30, 0, 0, time.UTC), state: map[string]component.Value{}, timers: map[string]time.Time{}},
		schedule: program.Load(p, Builtin())[0].Processor.(*schedule),
	}
	d.step(0)
	return d
}

func (d *diary) step(by time.Duration) {
	d.now = d.now.Add(by)
	_ = d.schedule.Begin(d)
	d.pass(0)
}

func (d *diary) pass(span time.Duration) {
	end := d.now.Add(span)
	for due := d.timers[""]; !due.After(end); due = d.timers[""] {
		if clear(d.timers); due.After(d.now) {
			d.now = due
		}
		_ = d.schedule.Wake(d, "", due)
	}
	d.now = end
}

func TestStepsBackAndForthChangeNoRunOfASchedule(t *testing.T) {
	for seed := range uint64(40) {
		random, late := rand.New(rand.NewPCG(seed, 2)), []string{"run", "skip"}[seed%2]
		steady, stepped := newDiary(t, late), newDiary(t, late)
		for range 20 {
			span := time.Duration(random.IntN(30)) * time.Hour
			steady.pass(span)
			stepped.pass(span)
			var behind time.Duration
			for range 1 + random.IntN(3) {
				next := time.Duration(random.IntN(1000)) * time.Hour
				stepped.step(behind - next)
				behind = next
			}
			stepped.step(behind)
		}
		if !slices.Equal(stepped.runs, steady.runs) || len(steady.runs) == 0 || len(stepped.reports) > 0 {
			t.Fatalf("seed %d: %d runs, not %d, and the reports %q", seed, len(stepped.runs), len(steady.runs), stepped.reports)
		}
	}
}

func TestAScheduleSaysThatItDoesNotRunAMomentAgain(t *testing.T) {
	d := newDiary(t, "skip")
	d.pass(2 * day)
	d.step(-day)
	if d.pass(2 * day); len(d.runs) != 6 || len(d.reports) != 2 {
		t.Errorf("it ran at %v, and reported %q", d.runs, d.reports)
	}
}

func TestARunInAWrongYearDoesNotSilenceASchedule(t *testing.T) {
	d := newDiary(t, "run")
	for range 2 * keptStretches {
		d.step(3650 * day)
		d.step(-3650 * day)
		before := len(d.runs)
		if d.pass(day); len(d.runs) != before+2 {
			t.Fatalf("it ran at %v", d.runs)
		}
	}
}
