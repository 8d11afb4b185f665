package main

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/overlay"
)

// A mutant is an edit of the source, and the pattern of the violation that it must cause.
type mutant struct{ file, old, edited, violation string }

// catch builds each mutant, and runs a command of the lab on it.
func catch(t *testing.T, chaos string, all map[string]mutant) {
	for name, m := range all {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			planted, err := overlay.Write(t.TempDir(), "../../internal", []overlay.Edit{{File: m.file, Old: m.old, New: m.edited}})
			if err != nil {
				t.Fatal(err)
			}
			if !*mutants {
				t.Skip("its edit applies; run it with -mutants")
			}
			program := filepath.Join(t.TempDir(), "bodyline")
			if out, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", planted, "-o", program, "../bodyline").CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			var output bytes.Buffer
			run(t.Context(), append(strings.Fields(chaos), "--binary", program, "--dir", t.TempDir()), &output, t.Output())
			caught := regexp.MustCompile(m.violation).FindString(output.String())
			if caught == "" {
				t.Fatalf("not caught:\n%.3000s", &output)
			}
			t.Logf("caught as %.200s", caught)
		})
	}
}

func TestChaosCatchesTheMutantsOfEffects(t *testing.T) {
	const (
		chaos = "chaos --seed 1 --hosts 3 --shape merges --size 5 --rate 100 --brief --alone --faults kill,pause"
		file  = "host/edge/round.go"
		act   = "results, err = r.instance.Effect.Act(ctx, &r.acting, action)"
	)
	// The source makes 40 readings a second, except while a fault has its host, and must get past 750.
	// Over the slow links, the effect is short of 750 after the first wait.
	for links, flags := range map[string]string{"near": " --duration 40s", "far": " --duration 20s --conditions 60ms"} {
		t.Run(links, func(t *testing.T) {
			t.Parallel()
			catch(t, chaos+flags, map[string]mutant{
				"stuck":    {file, act, `if t.seq == 750 && !r.claimsAhead() { return errLapsed }; ` + act, `stuck: once is at 749`},
				"skipping": {file, act, `if t.seq/2 == 375 && !r.claimsAhead() { return nil }; ` + act, `number 75[01] of once was neither done`},
				"crawling": {file, act, `if t.seq > 50 && !r.claimsAhead() { defer time.Sleep(2 * time.Second) }; ` + act, `stuck: once is at \d+`},
			})
		})
	}
}
