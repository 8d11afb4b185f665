package runner

import (
	"fmt"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/credit"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

func TestLongCallsThatCouldPassABodysMemoryTogetherTakeTurns(t *testing.T) {
	text := `input "in" { type = int }`
	for n := range 4 {
		text += fmt.Sprintf(`; map "m%d" {; from = in; to = length(range(value + %[1]d)); }; output "out%[1]d" { from = m%[1]d }`, n)
	}
	for room, want := range map[int64]int{0: 4, 32 << 20: 1, 2*longBytes + 1: 2} {
		w := startWorld(t, text)
		host, most := w.sites[0], 0
		host.SetCallRoom(room)
		w.sendAt(0, 300_000)
		for range 50 {
			w.advance(host)
			for range 8 { // Rounds go on while calls run.
				host.Round(w.now)
			}
			running := 0
			for _, u := range host.units {
				if u != nil && u.away && u.errand != nil {
					running++
				}
			}
			most = max(most, running)
			if running > 0 && host.Ready(w.now) {
				t.Fatal("the runner spins while calls wait their turn")
			}
		}
		if w.rest(); most != want {
			t.Errorf("with %d MiB, %d calls ran at once", room>>20, most)
		}
		for n := range 4 {
			w.expect(fmt.Sprint("out", n), fmt.Sprint(300_000+n))
		}
	}
}

func TestPresentValuesDoNotWaitForTheTurnOfALongCall(t *testing.T) {
	const source = `variable "armed" { start = true }; `
	o := newOwner(t, source)
	next := o.checked(source+`map "it" {; from = armed; to = !value;}; output "out" { from = it }`, false)
	o.command(record.Command{Deploy: &record.Deploy{Program: next}})
	o.config.Instances = program.Load(next, o.kinds)
	o.placement = nil
	o.replan(1)
	o.sites[0].SetCallRoom(32 << 20)
	o.sites[0].building++ // as if a long call were under way
	o.rest()
	o.shows("out", "false")
}

// journal/bugs/many-large-results-kill-host.md
func TestASmallHostMakesAndKeepsFewLargeResultsAtOnce(t *testing.T) {
	t.Parallel()
	const count, each = 10, 5 << 20
	source := ""
	for n := range count {
		source += fmt.Sprintf("map \"m%d\" {\n from = in\n to = range(180000 + value)\n}\n", n)
	}
	for share, want := range map[credit.Memory]int{8 << 20: 1, 32 << 20: 2, credit.WholeShare: count} {
		h, running, kept := startFar(t, source, 1<<20), 0, int64(0)
		h.SetShare(share)
		h.feed(1)
		h.Round(0)
		for h.Ready(0) || len(h.errands) > 0 {
			for h.Ready(0) && h.hoard.Load() == 0 {
				h.Round(0)
			}
			running = max(running, len(h.errands))
			pass(&h.errands, len(h.errands))
			kept = max(kept, h.hoard.Load())
			h.Round(0)
			h.Saved(h.steps, h.steps)
		}
		if running != want || kept > int64(share)+each {
			t.Errorf("with a share of %d MiB, %d calls ran at once, and results took %d MiB", share>>20, running, kept>>20)
		}
		for n := range count {
			if h.taken(n+1) != 1 {
				t.Errorf("with a share of %d MiB, m%d has not taken its value", share>>20, n)
			}
		}
	}
}
