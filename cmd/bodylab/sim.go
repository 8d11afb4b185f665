package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/internal/lab/sim"
)

// simReport sums up a sweep.
type simReport struct {
	Seeds            int            `json:"seeds"`
	Failed           int            `json:"failed"`
	Seconds          float64        `json:"seconds"`
	SimulatedSeconds float64        `json:"simulated_seconds"`
	Saved            int64          `json:"saved"`
	Delivered        int64          `json:"delivered"`
	Plans            int64          `json:"plans"`
	Readings         int64          `json:"readings"`
	Effects          int64          `json:"effects"`
	Faults           map[string]int `json:"faults"`
	// Recoveries is by story.
	Recoveries map[string]*recoveryTail `json:"recoveries"`
}

func simCommand() *cobra.Command {
	var story string
	var first, last uint64
	var trace, mqtt bool
	var slow time.Duration
	seeds, most := "1-1000", 20
	check := func() (err error) {
		switch first, last, err = parseSeeds(seeds); {
		case err != nil:
			return err
		case story != "" && story != sim.OrderStory && story != sim.SharedStory && story != sim.PausedStory && story != sim.EditStory && story != sim.RestoreStory && !slices.Contains(sim.Stories(), story):
			return fmt.Errorf("--story must be one of %v, not %q", sim.Stories(), story)
		case trace && first != last:
			return errors.New("--trace needs one seed, as in --seeds 42")
		}
		return nil
	}
	cmd := command("sim", "Run the protocol core in a simulated world, once for each seed", check, func(cmd *cobra.Command) error {
		ctx, stop := context.WithCancel(cmd.Context())
		defer stop()
		report, began := simReport{Faults: map[string]int{}, Recoveries: map[string]*recoveryTail{}}, time.Now()
		note := func(seed uint64, result sim.Result) {
			if report.add(seed, result); result.Failure != "" {
				cmd.PrintErrf("seed %d (%s): %s\n", seed, result.Story, result.Failure)
			} else if longest := result.Longest(); slow > 0 && longest.Lasted > slow {
				cmd.PrintErrf("slow %d (%s): %v\n", seed, result.Story, longest)
			}
			if most > 0 && report.Failed >= most {
				stop()
			}
		}
		if trace {
			note(first, sim.Run(sim.Config{Seed: first, Story: story, MQTT: mqtt, Trace: cmd.OutOrStdout()}))
		} else {
			defer debug.SetGCPercent(debug.SetGCPercent(800)) // runs are all garbage, and small
			sim.Sweep(ctx, sim.Config{Story: story, MQTT: mqtt}, first, last, note)
		}
		report.Seconds = time.Since(began).Seconds()
		if err := printJSON(cmd, report); err != nil || report.Failed == 0 {
			return cmp.Or(err, context.Cause(cmd.Context()))
		}
		return fmt.Errorf("%d of %d seeds failed", report.Failed, report.Seeds)
	})
	flags := cmd.Flags()
	flags.StringVar(&seeds, "seeds", seeds, "one seed, or a range FIRST-LAST")
	flags.StringVar(&story, "story", "", "one of "+strings.Join(append(sim.Stories(), sim.OrderStory, sim.SharedStory, sim.PausedStory, sim.EditStory, sim.RestoreStory), ", ")+" (default: each seed chooses)")
	flags.BoolVar(&mqtt, "mqtt", false, "also judge a home's MQTT clients and a program on the Body's broker")
	flags.BoolVar(&trace, "trace", false, "print what happens in one seed's run")
	flags.DurationVar(&slow, "slow", 0, "also list the seeds that pass with a longer recovery than this")
	flags.IntVar(&most, "max-failures", most, "stop after this many failures; 0 never stops")
	return cmd
}

func parseSeeds(text string) (first, last uint64, err error) {
	from, to, ranged := strings.Cut(text, "-")
	if !ranged {
		to = from
	}
	if first, err = strconv.ParseUint(from, 10, 63); err == nil {
		last, err = strconv.ParseUint(to, 10, 63)
	}
	if err != nil || last < first {
		return 0, 0, fmt.Errorf("--seeds must be a number or a range such as 1-1000, not %q", text)
	}
	return first, last, nil
}

func (r *simReport) add(seed uint64, result sim.Result) {
	if r.Recoveries[result.Story] == nil {
		r.Recoveries[result.Story] = &recoveryTail{}
	}
	r.Recoveries[result.Story].add(seed, result)
	if r.Seeds++; result.Failure != "" {
		r.Failed++
	}
	r.SimulatedSeconds += result.Elapsed.Seconds()
	r.Saved += result.Saved
	r.Delivered += result.Delivered
	r.Plans += result.Plans
	r.Readings += result.Readings
	r.Effects += result.Effects
	for name, count := range result.Faults {
		r.Faults[name] += count
	}
}
