package wasm_test

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// To the guest's thread, a sleep is the same as a host that gives it no turn.
func TestTimeWithoutAProcessorIsNotAModulesTimeout(t *testing.T) {
	t.Parallel()
	const looksAtTheClock = "\x03\x40\x0b"
	guest := program.Load(running(t, "100ms", emitsDigit+looksAtTheClock), kinds.Builtin())[1]
	testkit.Must(t, guest.Processor.Process(hearing{hear: func(component.Value) { time.Sleep(300 * time.Millisecond) }}, 0, component.Int(0)))
}
