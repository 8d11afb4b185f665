// Package harness starts hosts and commands as real processes, for the tests in the folders beside it.
// Those import it with a dot, so that a test reads as the story of what an owner does.
package harness

import (
	"context"
	"flag"
	"os"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// Main is the TestMain of a topic. The tests run their own binary as the bodyline command, so every host is a
// process of its own.
func Main(m *testing.M) {
	if os.Getenv("BODYLINE_TEST_KINDS") != "" {
		bodyline.Main(tally)
	}
	if os.Getenv("BODYLINE_TEST_COMMAND") != "" {
		bodyline.Main()
	}
	_ = os.Setenv("BODYLINE_MEMBERS_AT", "any") // as a co-op does, since every host here has a private address
	run(m)
}

// binary is the bodyline command, unless Launchers has another.
var binary = os.Args[0]

// MainWithBuild is Main for a topic whose hosts are an ordinary build, which the race detector does not slow.
func MainWithBuild(m *testing.M) {
	dir, err := os.MkdirTemp("", "bodyline")
	if err == nil {
		defer os.RemoveAll(dir)
		binary, err = hosts.Build(context.Background(), dir)
	}
	if err != nil {
		panic(err)
	}
	run(m)
}

// run has two tests of a topic run at a time, unless -parallel says otherwise. Each has several processes, and go test
// already runs as many topics at once as there are cores.
func run(m *testing.M) {
	_ = flag.Set("test.parallel", "2") // The command line is read afterwards.
	testkit.RunTidily(m)
}

// Patience bounds waits that a loaded machine may stretch. It tests no speed.
var Patience = map[bool]time.Duration{false: time.Minute, true: 4 * time.Minute}[testkit.Raced]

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

var Must = testkit.Must
