package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/house"
)

type houseOptions struct {
	house.Bench
	site
	seed              uint64
	size              int
	shapes            []string
	profiles          string
	peak, json, print bool
	drawn             *house.House
}

func houseCommand() *cobra.Command {
	o := &houseOptions{}
	cmd := command("house", "Time a realistic home through MQTT on three hosts, checking every answer", o.check, o.run)
	flags := cmd.Flags()
	flags.SortFlags = false
	seedFlag(flags, &o.seed)
	flags.IntVar(&o.size, "size", 200, "about how many components")
	flags.StringSliceVar(&o.shapes, "shapes", nil, fmt.Sprintf("only these automations: %v (default: a mix of all but the last three)", house.Shapes()))
	o.flags(flags)
	flags.Float64Var(&o.Rate, "rate", 5000, "events a second on average, with a burst in each second")
	flags.DurationVar(&o.Warmup, "warmup", 2*time.Second, "load before each part is measured")
	flags.DurationVar(&o.Duration, "duration", 10*time.Second, "of the steady run; 0 skips it")
	flags.DurationVar(&o.Stall, "stall", 0, "stall each host's disk in turn for this long")
	flags.IntVar(&o.Deploys, "deploys", 0, "time this many edits under load")
	flags.BoolVar(&o.peak, "peak", false, "search for the highest rate, from --rate")
	flags.DurationVar(&o.PeakStep, "peak-step", 3*time.Second, "how long each rate is measured")
	flags.IntVar(&o.Refill, "refill", 0, "store this many MiB, and then replace a holder under load")
	flags.StringVar(&o.profiles, "profiles", "", "write CPU profiles of the steady run into this folder")
	flags.BoolVar(&o.json, "json", false, "print one line of JSON in place of the table")
	flags.BoolVar(&o.print, "print", false, "print the program, and run nothing")
	return cmd
}

func (o *houseOptions) check() error {
	if !o.peak {
		o.PeakStep = 0
	}
	err := errors.Join(o.site.check(), within("size", o.size, 1, 10_000), within("rate", o.Rate, 1, maxRate))
	if err == nil {
		o.drawn, err = house.Draw(o.seed, o.size, o.shapes)
	}
	return err
}

func (o *houseOptions) run(cmd *cobra.Command) error {
	if o.print {
		_, err := io.WriteString(cmd.OutOrStdout(), o.drawn.Source)
		return err
	}
	o.Log = progress(cmd)
	return o.with(cmd.Context(), func(cluster *hosts.Cluster) error {
		if o.profiles != "" {
			o.DuringSteady = func(ctx context.Context, length time.Duration) error {
				return profile(ctx, cluster, o.profiles, length)
			}
		}
		report, err := o.Run(cmd.Context(), o.drawn, cluster)
		if o.json {
			return errors.Join(err, printJSON(cmd, report))
		}
		fmt.Fprint(cmd.OutOrStdout(), report)
		return err
	})
}
