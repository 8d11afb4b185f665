package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/town"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

func coopCommand() *cobra.Command {
	options := town.Options{Shape: workload.Reference}
	var where site
	var losses []string
	var homesParent string
	var asJSON bool
	check := func() error {
		for _, how := range losses {
			if options.Losses = append(options.Losses, lab.Loss(how)); town.Signals[lab.Loss(how)] == 0 {
				return fmt.Errorf("--kinds takes kill and pause, not %q", how)
			}
		}
		return errors.Join(where.check(), checkProgram(options.Shape, options.Size), within("favoured", options.Favoured, 0, options.Homes),
			within("homes", options.Homes, 1, 12_000), within("street", options.Street, 1, town.MaxStreet),
			within("rate", options.Rate, 0.01, 5000), within("out", options.Out, 0, 1), within("bystanders", options.Bystanders, 0, 1000))
	}
	cmd := command("coop", "Measure a machine that is the relay and remote holder of many homes", check, func(cmd *cobra.Command) error {
		return where.with(cmd.Context(), func(cluster *hosts.Cluster) (err error) {
			options.Log = progress(cmd)
			if options.Lab, err = os.Executable(); err != nil {
				return err
			}
			if options.HomesDir, err = os.MkdirTemp(cmp.Or(homesParent, cluster.Dir), "homes-"); err != nil {
				return err
			}
			if homesParent != "" && !where.keep {
				defer os.RemoveAll(options.HomesDir)
			}
			report, err := town.Run(cmd.Context(), cluster, options)
			if err != nil {
				return err
			}
			return errors.Join(printReport(cmd, report, asJSON), verdict(report.Violations, options.Seed))
		})
	})
	flags := cmd.Flags()
	where.flags(flags)
	programFlags(flags, &options.Seed, &options.Shape, &options.Size)
	flags.IntVar(&options.Homes, "homes", 750, "how many homes, each of two hosts")
	flags.IntVar(&options.Street, "street", 1, "how many hosts share a process; more save memory, but wait for one thread and one collector")
	flags.IntVar(&options.Favoured, "favoured", 25, "how many of the homes go first on their cores, as if they had their own")
	flags.IntVar(&options.Bystanders, "bystanders", 12, "further homes without a co-op, whose waits come only from sharing cores")
	flags.Float64Var(&options.Rate, "rate", 5, "inputs a second for each home")
	flags.Float64Var(&options.Out, "out", 0.1, "the share of homes whose values all come and go through the relay")
	flags.DurationVar(&options.Trip, "trip", 20*time.Millisecond, "the round trip between a home and the remote holder")
	flags.StringVar(&options.Cores, "coop-cores", "", "the cores of the relay and the holder, as taskset takes them (default: any)")
	flags.StringVar(&homesParent, "homes-dir", "", "where to keep the homes' data, so that they do not share the co-op's disk (default: --dir)")
	flags.StringSliceVar(&losses, "kinds", []string{"kill", "pause"}, "the ways to lose the co-op, in turn")
	flags.DurationVar(&options.Warmup, "warmup", 10*time.Second, "the wait before the steady part, and after each return")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "of the steady part")
	flags.DurationVar(&options.Away, "away", 20*time.Second, "how long each loss lasts")
	flags.StringVar(&options.Profile, "profile", "", "write the profiles of the holder and the homes in each phase into this folder")
	flags.BoolVar(&asJSON, "json", false, "print the report as JSON")
	return cmd
}

func printReport(cmd *cobra.Command, report fmt.Stringer, asJSON bool) error {
	if asJSON {
		return printJSON(cmd, report)
	}
	_, err := fmt.Fprint(cmd.OutOrStdout(), report)
	return err
}

func streetCommand() *cobra.Command {
	var dir string
	var count int
	cmd := command("street", "Run hosts for the coop command", func() error { return nil }, func(cmd *cobra.Command) error {
		return town.ServeStreet(cmd.Context(), dir, count, cmd.InOrStdin(), cmd.OutOrStdout())
	})
	cmd.Hidden = true
	cmd.Flags().StringVar(&dir, "dir", "", "the folder of their folders")
	cmd.Flags().IntVar(&count, "hosts", 0, "how many")
	return cmd
}
