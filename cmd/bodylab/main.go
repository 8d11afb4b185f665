// Command bodylab measures Bodyline and tries to break it, from outside. See docs/lab.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	status := run(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(status)
}

// failure is an error that is not the caller's wrong usage.
type failure struct{ error }

// run returns the exit status: 1 if the run failed or a promise was broken, and 2 for wrong usage.
func run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	root := &cobra.Command{Use: "bodylab", Short: "Measure Bodyline, and try to break it", SilenceErrors: true, SilenceUsage: true}
	root.CompletionOptions.DisableDefaultCmd = true
	root.AddCommand(benchCommand(), houseCommand(), fleetCommand(), chaosCommand(), soakCommand(), attachCommand(), scaleCommand(), wideCommand(), linksCommand(), deposeCommand(), programCommand(), simCommand(), yearCommand())
	root.AddCommand(coopCommand(), streetCommand(), rolloutCommand())
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	err := root.ExecuteContext(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintln(stderr, "bodylab:", err)
	if errors.As(err, new(failure)) {
		return 1
	}
	return 2
}

// command makes a subcommand. Whatever check returns is wrong usage, and nothing has started by then.
func command(use, short string, check func() error, do func(*cobra.Command) error) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		if err := errors.Join(refuseNegative(cmd.Flags()), check()); err != nil {
			return err
		}
		if err := do(cmd); err != nil {
			return failure{err}
		}
		return nil
	}}
}

func refuseNegative(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if text := flag.Value.String(); slices.Contains([]string{"int", "float64", "duration"}, flag.Value.Type()) && (text[0] < '0' || text[0] > '9') {
			err = fmt.Errorf("--%s cannot be %s", flag.Name, text)
		}
	})
	return err
}

func within[T int | float64](flag string, value, low, high T) error {
	if value < low || value > high {
		return fmt.Errorf("--%s must be from %v to %v, not %v", flag, low, high, value)
	}
	return nil
}

const maxRate = 10_000_000

func seedFlag(flags *pflag.FlagSet, seed *uint64) {
	// Small enough to survive JSON readers that hold numbers as floats.
	flags.Uint64Var(seed, "seed", rand.Uint64N(1e9), "decides the program, the values and the faults")
	flags.Lookup("seed").DefValue = "random"
}

func programFlags(flags *pflag.FlagSet, seed *uint64, shape *workload.Shape, size *int) {
	seedFlag(flags, seed)
	flags.StringVar((*string)(shape), "shape", string(*shape), fmt.Sprintf("of the program: %v", workload.Shapes))
	flags.IntVar(size, "size", 0, "about how many components (default: the shape's usual)")
}

func checkProgram(shape workload.Shape, size int) error {
	if shape != "" && !slices.Contains(workload.Shapes, shape) {
		return fmt.Errorf("--shape must be one of %v, not %q", workload.Shapes, shape)
	}
	return within("size", size, 0, 10_000)
}

func programCommand() *cobra.Command {
	seed, shape, size := uint64(0), workload.Reference, 0
	cmd := command("program", "Print a generated program", func() error { return checkProgram(shape, size) }, func(cmd *cobra.Command) error {
		program, err := workload.Generate(shape, seed, size)
		if err == nil {
			_, err = io.WriteString(cmd.OutOrStdout(), program.Source())
		}
		return err
	})
	programFlags(cmd.Flags(), &seed, &shape, &size)
	return cmd
}

// site says where and how hosts run.
type site struct {
	binary, dir, conditions string
	keep                    bool
}

func (s *site) flags(flags *pflag.FlagSet) {
	flags.StringVar(&s.binary, "binary", "", "the bodyline to run (default: build ./cmd/bodyline)")
	flags.StringVar(&s.dir, "dir", os.TempDir(), "where to make the run's folder; its disk is the one that is measured")
	flags.StringVar(&s.conditions, "conditions", "loopback", "loopback, home, cards, bad-wifi, or a round trip such as 200ms")
	flags.BoolVar(&s.keep, "keep", false, "keep the hosts' folders and logs even if the run passes")
}

func (s *site) check() (err error) {
	if s.binary != "" {
		if s.binary, err = exec.LookPath(s.binary); err != nil {
			return fmt.Errorf("--binary: %w", err)
		}
	}
	_, err = hosts.ParseConditions(s.conditions)
	return err
}

// with gives use an empty cluster. The cluster's folder stays if use fails.
func (s *site) with(ctx context.Context, use func(*hosts.Cluster) error) error {
	parent, err := filepath.Abs(s.dir)
	if err != nil {
		return err
	}
	cluster := &hosts.Cluster{Binary: s.binary}
	if cluster.Conditions, err = hosts.ParseConditions(s.conditions); err != nil {
		return err
	}
	if cluster.Dir, err = os.MkdirTemp(parent, "bodylab-"); err != nil {
		return err
	}
	if s.binary == "" {
		if cluster.Binary, err = hosts.Build(ctx, cluster.Dir); err != nil {
			return errors.Join(err, os.RemoveAll(cluster.Dir))
		}
	}
	err = use(cluster)
	cluster.Close()
	switch {
	case ctx.Err() != nil && !s.keep:
		return errors.Join(context.Cause(ctx), os.RemoveAll(cluster.Dir))
	case err != nil:
		return fmt.Errorf("%w\nthe hosts' folders and logs are in %s", err, cluster.Dir)
	case s.keep:
		fmt.Fprintln(os.Stderr, "the hosts' folders and logs are in", cluster.Dir)
		return nil
	}
	return os.RemoveAll(cluster.Dir)
}

func progress(cmd *cobra.Command) *log.Logger {
	return log.New(cmd.ErrOrStderr(), "", log.Ltime|log.Lmicroseconds)
}

func printJSON(cmd *cobra.Command, report any) error {
	return json.NewEncoder(cmd.OutOrStdout()).Encode(report)
}

func verdict(violations int64, seed uint64) error {
	if violations > 0 {
		return fmt.Errorf("%d violations with seed %d", violations, seed)
	}
	return nil
}
