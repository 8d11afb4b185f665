// Command bench times Bodyline and NATS JetStream in turn, with the same load and the same checker.
// See README.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hearthnet/bodyline/bench/peer"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

// The systems that can be compared.
const (
	bodyline = "bodyline"
	perStep  = "nats-steps"
	tuned    = "nats-tuned"
)

type options struct {
	lab.Bench
	// shared holds the flags that are bodylab's too, as arguments for it.
	shared                  []string
	systems                 []string
	conditions, dir, binary string
	cores, hops, procs      int
	pace                    time.Duration
	json                    bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	status := run(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(status)
}

// run returns the exit status: 1 if a run failed or delivered wrongly, and 2 for wrong usage.
func run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	o, err := parse(args, stderr)
	if errors.Is(err, flag.ErrHelp) {
		return 0
	} else if err != nil {
		fmt.Fprintln(stderr, "bench:", err)
		return 2
	}
	reports, err := o.compare(ctx)
	if o.json {
		err = errors.Join(err, json.NewEncoder(stdout).Encode(reports))
	} else if len(reports) > 0 {
		fmt.Fprint(stdout, sideBySide(reports))
	}
	if err != nil {
		fmt.Fprintln(stderr, "bench:", err)
		return 1
	}
	return 0
}

func parse(args []string, stderr io.Writer) (*options, error) {
	o := &options{Bench: lab.Bench{Log: log.New(stderr, "", log.Ltime|log.Lmicroseconds)}}
	flags := flag.NewFlagSet("bench", flag.ContinueOnError)
	flags.SetOutput(stderr)
	flags.Uint64Var(&o.Seed, "seed", rand.Uint64N(1e9), "decides the program and the values")
	flags.StringVar((*string)(&o.Shape), "shape", string(workload.Reference), fmt.Sprintf("of the program: %v", peer.Shapes))
	flags.IntVar(&o.Size, "size", 0, "about how many components (default: the shape's usual)")
	flags.StringVar(&o.conditions, "conditions", "loopback", "loopback or home")
	flags.IntVar(&o.Bodies, "bodies", 1, "programs that share the servers")
	flags.IntVar(&o.cores, "cores", 0, "pin the servers and the client together to this many cores")
	flags.Float64Var(&o.Rate, "rate", 5000, "inputs a second for each program")
	flags.DurationVar(&o.Tick, "tick", lab.DefaultTick, "the least time between the generator's wake-ups")
	flags.DurationVar(&o.Warmup, "warmup", 2*time.Second, "load before each part is measured")
	flags.DurationVar(&o.Duration, "duration", 15*time.Second, "of the steady run; 0 skips it")
	flags.DurationVar(&o.Idle, "idle", 0, "measure the servers without load for this long")
	flags.IntVar(&o.Losses, "losses", 0, "of each kind")
	kinds := flags.String("kinds", "kill,pause", "of loss: kill, pause and term")
	flags.DurationVar(&o.Away, "away", time.Second, "how long a lost server stays away at least")
	flags.DurationVar(&o.Rest, "rest", 6*time.Second, "how long all servers are up before each loss")
	peak := flags.Bool("peak", false, "search for the highest rate, then offer twice that")
	flags.DurationVar(&o.PeakStep, "peak-step", 3*time.Second, "how long each rate is measured")
	var shared []*flag.Flag
	flags.VisitAll(func(f *flag.Flag) { shared = append(shared, f) })

	systems := flags.String("systems", strings.Join([]string{bodyline, perStep, tuned}, ","), "to run, in this order")
	flags.StringVar(&o.binary, "binary", "", "the bodyline to run (default: build it)")
	flags.StringVar(&o.dir, "dir", os.TempDir(), "where to make the run's folder; its disk is the one that is measured")
	flags.IntVar(&o.hops, "hops", 3, "streams that a value passes through in "+tuned)
	flags.DurationVar(&o.pace, "pace", 0, "the least time between the bursts into a NATS stream")
	flags.IntVar(&o.procs, "procs", 0, "GOMAXPROCS of each NATS server (default: chosen for the run)")
	flags.BoolVar(&o.json, "json", false, "print one line of JSON in place of the table")
	if err := flags.Parse(args); err != nil {
		return nil, err
	}
	for _, f := range shared {
		o.shared = append(o.shared, fmt.Sprintf("--%s=%s", f.Name, f.Value))
	}
	if o.systems = strings.Split(*systems, ","); !*peak {
		o.PeakStep = 0
	}
	for kind := range strings.SplitSeq(*kinds, ",") {
		o.Kinds = append(o.Kinds, lab.Loss(kind))
	}
	return o, o.check(flags)
}

func (o *options) check(flags *flag.FlagSet) (err error) {
	flags.Visit(func(f *flag.Flag) {
		if strings.HasPrefix(f.Value.String(), "-") {
			err = fmt.Errorf("--%s cannot be %s", f.Name, f.Value)
		}
	})
	if flags.NArg() > 0 {
		err = fmt.Errorf("%q is not a flag", flags.Arg(0))
	}
	if o.Bodies < 1 || o.hops < 1 || !(o.Rate >= 1 && o.Rate <= 1e7) {
		err = errors.New("--bodies and --hops must be at least 1, and --rate from 1 to 10,000,000")
	}
	return errors.Join(err,
		among("systems", []string{bodyline, perStep, tuned}, o.systems...),
		among("conditions", []string{"loopback", "home"}, o.conditions),
		among("shape", peer.Shapes, o.Shape),
		among("kinds", []lab.Loss{lab.Kill, lab.Pause, lab.Term}, o.Kinds...))
}

func among[T ~string](name string, allowed []T, given ...T) error {
	for _, value := range given {
		if !slices.Contains(allowed, value) {
			return fmt.Errorf("--%s takes %v, not %q", name, allowed, value)
		}
	}
	return nil
}
