package wasm_test

import (
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// pausing stops the process in the middle of a call.
type pausing struct {
	component.Context
	t *testing.T
}

func (p pausing) Emit(int, component.Value) {
	testkit.Must(p.t, exec.Command("sh", "-c", "kill -STOP $PPID; sleep 2.2; kill -CONT $PPID").Run())
	time.Sleep(50 * time.Millisecond) // for any timer that is due
}

func TestAPauseOfTheHostIsNotAModulesTimeout(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	if os.Getenv("BODYLINE_TEST_PAUSE") == "" {
		alone := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		alone.Env = append(os.Environ(), "BODYLINE_TEST_PAUSE=1")
		if output, err := alone.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	p, err := program.CompileFile("testdata/unruly.hcl", kinds.Builtin())
	testkit.Must(t, err)
	guest := program.Load(p, kinds.Builtin())[slices.IndexFunc(p.Components, func(c shape.Component) bool { return c.Name == "guest" })]
	testkit.Must(t, guest.Processor.Process(pausing{t: t}, 0, value.Int(0)))
}
