package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hearthnet/bodyline/internal/lab/chaos"
	"github.com/hearthnet/bodyline/internal/lab/commands"
	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/workload"
)

func chaosCommand() *cobra.Command {
	return faultCommand("chaos", "Put a Body of real processes through seeded faults, and check every promise",
		chaos.Config{Workload: chaos.Workload{Duration: 2 * time.Minute}})
}

func soakCommand() *cobra.Command {
	return faultCommand("soak", "Run the reference workload for a long time, losing a host every so often", chaos.Config{
		Workload: chaos.Workload{Shape: workload.Reference, Rate: 5000, Duration: 30 * time.Minute},
		Hosts:    5, Faults: chaos.SoakFaults, Every: 20 * time.Second, Alone: true,
	})
}

func faultCommand(use, short string, config chaos.Config) *cobra.Command {
	var where site
	var keepUnsynced bool
	check := func() error {
		return errors.Join(where.check(), checkWorkload(config.Workload), chaos.CheckFaults(config.Faults),
			within("hosts", cmp.Or(config.Hosts, 3), 3, 8))
	}
	cmd := command(use, short, check, func(cmd *cobra.Command) error {
		config.Log = progress(cmd)
		if config.Commands {
			if err := commands.CheckSystem(); err != nil {
				return err
			}
		}
		return where.with(cmd.Context(), func(cluster *hosts.Cluster) error {
			cluster.Conditions.DiskVolatile = !keepUnsynced
			report, err := chaos.Run(cmd.Context(), cluster, config)
			return conclude(cmd, report, err)
		})
	})
	flags := cmd.Flags()
	workloadFlags(flags, &config.Workload)
	where.flags(flags)
	flags.IntVar(&config.Hosts, "hosts", config.Hosts, "host processes, from 3 to 8; 0 lets the seed decide")
	flags.StringSliceVar(&config.Faults, "faults", config.Faults, "draw only from these: "+strings.Join(chaos.Faults(), ", "))
	flags.IntVar(&config.Episodes, "episodes", 0, "stop after this many rounds of faults, in place of --duration")
	flags.DurationVar(&config.Every, "every", config.Every, "the least time from the start of one round to the next")
	flags.BoolVar(&config.Alone, "alone", config.Alone, "never combine faults")
	flags.BoolVar(&config.Brief, "brief", false, "heal before an absent holder would be swapped")
	flags.BoolVar(&config.MQTT, "mqtt", false, "also judge a home's MQTT clients and a program on the Body's broker")
	flags.BoolVar(&config.Commands, "commands", false, "also judge the expiry of commands between Paho and MQTT.js clients whose links fail")
	flags.BoolVar(&keepUnsynced, "keep-unsynced", false, "let unsynced writes survive a kill, as they do without a power cut")
	return cmd
}

func attachCommand() *cobra.Command {
	w := chaos.Workload{Shape: workload.Reference, Rate: 5000, Duration: 2 * time.Minute}
	var addrs []string
	var token string
	check := func() error {
		if token = cmp.Or(token, os.Getenv("BODYLINE_TOKEN")); token == "" || len(addrs) == 0 {
			return errors.New("give --addr, and an owner's token in --token or BODYLINE_TOKEN")
		}
		return checkWorkload(w)
	}
	cmd := command("attach", "Load and check a new Body that runs elsewhere, while others inject its faults", check, func(cmd *cobra.Command) error {
		w.Log = progress(cmd)
		report, err := chaos.Attach(cmd.Context(), addrs, token, w)
		return conclude(cmd, report, err)
	})
	workloadFlags(cmd.Flags(), &w)
	cmd.Flags().StringSliceVar(&addrs, "addr", nil, "members' host:port, including the one that issued the token")
	cmd.Flags().StringVar(&token, "token", "", "an owner's token (default: $BODYLINE_TOKEN)")
	return cmd
}

func workloadFlags(flags *pflag.FlagSet, w *chaos.Workload) {
	flags.SortFlags = false
	programFlags(flags, &w.Seed, &w.Shape, &w.Size)
	flags.Float64Var(&w.Rate, "rate", w.Rate, "inputs a second; 0 means 2000, or 300 for the large shapes")
	flags.DurationVar(&w.Duration, "duration", w.Duration, "of the run")
	flags.Bool("json", false, "print only the last line, which is JSON")
}

func checkWorkload(w chaos.Workload) error {
	return errors.Join(checkProgram(w.Shape, w.Size), within("rate", cmp.Or(w.Rate, 1), 1, maxRate))
}

func conclude(cmd *cobra.Command, report *chaos.Report, err error) error {
	if err != nil {
		return err
	}
	if only, _ := cmd.Flags().GetBool("json"); !only {
		fmt.Fprint(cmd.OutOrStdout(), report)
	}
	return errors.Join(printJSON(cmd, report), verdict(report.Violations, report.Seed))
}
