package harness

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
)

// DownUntil kills every device, and restarts them with their calendars at offset. That is the one
// way to make time pass without waiting, since a calendar that merely jumps fires no timer.
func DownUntil(offset time.Duration, devices ...*Device) {
	for _, d := range devices {
		d.Kill()
		d.Impose("clock_offset", offset.String())
	}
	for _, d := range devices {
		d.Run()
	}
}

// Values reads an output's next values, and checks that they are these.
func Values(t *testing.T, dir, output string, want ...string) {
	t.Helper()
	Expect(t, 0, strings.Join(want, "\n")+"\n", "", "recv", output, "--dir", dir, "--count", fmt.Sprint(len(want)))
}

// tally is a kind that only some of the tests' hosts have. It counts its values.
var tally = component.Kind{Name: "tally", Build: func(b component.Builder) component.Processor {
	b.From()
	out, saved := component.Emits[int64](b), component.Keeps[int64](b)
	b.Present(func(_ string, count component.Value) (component.Value, component.Presence) {
		return count, component.Lasting
	})
	return component.ProcessFunc(func(ctx component.Context, _ int, _ component.Value) error {
		count, _ := saved.Load(ctx, "")
		if err := saved.Store(ctx, "", count+1); err != nil {
			return err
		}
		return out.Emit(ctx, count+1)
	})
}}
