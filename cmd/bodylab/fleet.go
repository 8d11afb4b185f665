package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hearthnet/bodyline/internal/host/node"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/fleet"
	"github.com/hearthnet/bodyline/internal/lab/stalls"
)

// fleetRun holds the flags of `bodylab fleet`.
type fleetRun struct {
	fleet.Config
	fleet.Machine
	flags               *pflag.FlagSet
	scenarios, machines []string
	start               int64
	digest, place       string
	keep                bool
}

func fleetCommand() *cobra.Command {
	f := new(fleetRun)
	cmd := command("fleet", "Run many Bodies on shared hosts through a scenario, and check each", f.check, f.run)
	cmd.AddCommand(fleetMergeCommand(), fleetHostCommand())
	cmd.PersistentFlags().Bool("json", false, "print only the last line, which is JSON")
	cmd.PersistentFlags().String("plot", "", "write plots of latency and recovery to this SVG file")
	flags := cmd.Flags()
	f.flags, flags.SortFlags = flags, false
	flags.Uint64Var(&f.Seed, "seed", rand.Uint64N(1e9), "decides the members, programs, rates and faults")
	flags.Lookup("seed").DefValue = "random"
	flags.IntVar(&f.Bodies, "bodies", 300, "Bodies, of 3 to 8 members and 200 components")
	flags.IntVar(&f.Processes, "processes", 50, "host processes, on all machines together")
	flags.StringSliceVar(&f.scenarios, "scenario", []string{string(fleet.Storm)}, fmt.Sprint("one of ", fleet.Scenarios, "; churn may also follow any other, after a comma"))
	flags.IntVar(&f.Full, "full", 0, "Bodies at the full --rate (default: one in 600)")
	flags.Float64Var(&f.Rate, "rate", 5000, "inputs a second at full rate")
	flags.Float64Var(&f.Least, "least", 1, "the other Bodies take from this many inputs a second to ten times as many")
	flags.DurationVar(&f.Tick, "tick", 10*time.Millisecond, "the least time between one Body's sends; the wait counts as latency")
	flags.IntVar(&f.Hit, "hit", 0, "Bodies in the storm's path (default: a third, up to 2000)")
	flags.Float64Var(&f.Surge, "surge", 3, "what an overload multiplies the rates by")
	flags.IntVar(&f.Slow, "slow", 0, "storing processes in each neighbourhood that run half of the time, and whose disks stall now and then")
	flags.DurationVar(&f.WarmUp, "warm-up", 0, "how long the load runs before the calm (default: half of --calm)")
	flags.DurationVar(&f.Calm, "calm", 10*time.Second, "how long to measure before the scenario")
	flags.DurationVar(&f.Duration, "duration", 0, "of each scenario (default: 5m of churn, 100s of restarts, 40s of sleep, otherwise 20s)")
	flags.DurationVar(&f.Closing, "closing", 40*time.Second, "how long the Bodies have to deliver and settle after the load")
	flags.IntVar(&f.Threads, "threads", 2, "GOMAXPROCS of each process; 1 if there are over four to a core")
	flags.StringSliceVar(&f.machines, "machines", nil, "every machine's private address and first port, as host:port")
	flags.IntVar(&f.Position, "position", 0, "this machine's place in --machines, from 0")
	flags.Int64Var(&f.start, "start", 0, "the Unix time by which all machines have formed their Bodies")
	flags.StringVar(&f.digest, "digest", "", "write this machine's results to a file, for `fleet merge`, and the statuses and stacks of stalls beside it")
	flags.StringVar(&f.Profiles, "profiles", "", "write profiles of the calm into this folder")
	flags.StringVar(&f.place, "dir", os.TempDir(), "where to make the run's folder; its disk is the one that is measured")
	flags.BoolVar(&f.keep, "keep", false, "keep the hosts' folders and logs even if the run passes")
	return cmd
}

func (f *fleetRun) check() error {
	if !f.flags.Changed("full") {
		f.Full = f.Bodies / 600
	}
	if !f.flags.Changed("hit") {
		f.Hit = min(f.Bodies/3, 2000)
	}
	if !f.flags.Changed("threads") && f.Processes > 4*runtime.NumCPU()*max(len(f.machines), 1) {
		f.Threads = 1
	}
	for _, name := range f.scenarios {
		f.Scenarios = append(f.Scenarios, fleet.Scenario(name))
	}
	if s := f.Scenarios; len(s) == 0 || !slices.Contains(fleet.Scenarios, s[0]) || len(s) > 1 && (s[0] == fleet.Churn || !slices.Equal(s[1:], []fleet.Scenario{fleet.Churn})) {
		return fmt.Errorf("--scenario must be one of %v, or one and then churn, not %q", fleet.Scenarios, f.scenarios)
	}
	if min(f.Calm, f.Closing) < time.Second || f.flags.Changed("duration") && f.Duration < time.Second {
		return errors.New("--calm, --duration and --closing must each be at least 1s")
	}
	err := errors.Join(within("bodies", f.Bodies, 1, 100_000), within("processes", f.Processes, 5, 1000), within("threads", f.Threads, 1, 256),
		within("full", f.Full, 0, f.Bodies), within("hit", f.Hit, 0, f.Bodies), within("rate", f.Rate, 1, maxRate),
		within("slow", f.Slow, 0, f.Processes), within("warm-up", f.WarmUp.Seconds(), 0, 3600), within("surge", f.Surge, 1, 1000), within("least", f.Least, 0.001, maxRate))
	if err != nil {
		return err
	}
	return f.checkMachines()
}

func (f *fleetRun) checkMachines() error {
	if f.start != 0 {
		if f.Start = time.Unix(f.start, 0); time.Until(f.Start) < 0 {
			return fmt.Errorf("--start is %v, which has passed", f.Start.UTC())
		}
	}
	if len(f.machines) > 1 && (f.start == 0 || f.digest == "" || !f.flags.Changed("seed")) {
		return errors.New("several machines need --seed, --start and --digest")
	}
	if len(f.machines) > f.Processes {
		return errors.New("there are more --machines than --processes")
	}
	for _, machine := range f.machines {
		resolved, err := net.ResolveTCPAddr("tcp4", machine)
		if err != nil {
			return fmt.Errorf("--machines: %w", err)
		}
		addr := netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), uint16(resolved.Port))
		if !addr.Addr().IsPrivate() && !addr.Addr().IsLoopback() {
			return fmt.Errorf("--machines: %s is not a private address, and anyone who knows the seed has the hosts' keys", machine)
		}
		if resolved.Port == 0 || resolved.Port+f.Processes/len(f.machines) >= math.MaxUint16 {
			return fmt.Errorf("--machines: %s leaves no room for a port for each process", machine)
		}
		f.Addrs = append(f.Addrs, addr)
	}
	return within("position", f.Position, 0, max(len(f.machines)-1, 0))
}

func (f *fleetRun) prepare(cmd *cobra.Command) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	f.Command, f.Log = []string{self, "fleet", "host"}, progress(cmd)
	if f.Profiles != "" {
		if err := os.MkdirAll(f.Profiles, 0o755); err != nil {
			return err
		}
	}
	if f.place, err = filepath.Abs(f.place); err == nil {
		f.Dir, err = os.MkdirTemp(f.place, "bodylab-")
	}
	if f.Stalls = filepath.Join(f.Dir, stalls.Suffix); f.digest != "" {
		f.Stalls = strings.TrimSuffix(f.digest, ".json") + "." + stalls.Suffix
	}
	return err
}

func (f *fleetRun) run(cmd *cobra.Command) error {
	node.PaceCollector()
	if err := f.prepare(cmd); err != nil {
		return err
	}
	if len(f.Addrs) == 0 {
		first, reservation, err := lab.ReserveAddrs(f.Processes)
		if err != nil {
			return err
		}
		defer reservation.Close()
		f.Addrs = []netip.AddrPort{netip.MustParseAddrPort(first)}
	}
	digest, err := fleet.Run(cmd.Context(), f.Config, f.Machine)
	if err == nil {
		err = errors.Join(f.save(digest), reportFleet(cmd, digest))
	}
	if f.keep || err != nil && cmd.Context().Err() == nil {
		f.Log.Print("the hosts' folders and logs are in ", f.Dir)
		return err
	}
	return errors.Join(err, os.RemoveAll(f.Dir))
}

func (f *fleetRun) save(digest *fleet.Digest) error {
	if f.digest == "" {
		return nil
	}
	text, err := json.Marshal(digest)
	if err != nil {
		return err
	}
	return os.WriteFile(f.digest, text, 0o644)
}

func reportFleet(cmd *cobra.Command, digest *fleet.Digest) (err error) {
	report := digest.Report()
	if only, _ := cmd.Flags().GetBool("json"); !only {
		fmt.Fprint(cmd.OutOrStdout(), report)
	}
	if path, _ := cmd.Flags().GetString("plot"); path != "" {
		err = os.WriteFile(path, []byte(digest.Plot()), 0o644)
	}
	return errors.Join(err, printJSON(cmd, report), verdict(report.Violations, report.Seed))
}

func fleetMergeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "merge DIGEST...", Short: "Report on a run from the digests of all its machines", Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			digest, err := fleet.Merge(paths)
			if err != nil {
				return err
			}
			if err := reportFleet(cmd, digest); err != nil {
				return failure{err}
			}
			return nil
		},
	}
}

func fleetHostCommand() *cobra.Command {
	var consents bool
	cmd := &cobra.Command{
		Use: "host DIR ADDRESS", Short: "Be one process of a fleet", Args: cobra.ExactArgs(2), Hidden: true,
		RunE: func(cmd *cobra.Command, args []string) error {
			return fleet.Serve(cmd.Context(), args[0], args[1], consents, cmd.OutOrStdout())
		},
	}
	cmd.Flags().BoolVar(&consents, "consent", false, "let every Body use the host as a stand-in")
	return cmd
}
