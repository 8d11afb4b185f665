package main

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/hearthnet/bodyline/internal/lab/year"
)

func yearCommand() *cobra.Command {
	var options year.Options
	var homes []string
	var years, draws int
	var seed uint64
	check := func() error {
		for _, home := range homes {
			if err := within("home's members", len(strings.Fields(home)), 3, 32); err != nil {
				return err
			}
		}
		return errors.Join(within("years", years, 1, 100), within("draws", draws, 1, 100))
	}
	cmd := command("year", "Model how much of the time homes with sleeping members are down", check, func(cmd *cobra.Command) error {
		span := time.Duration(years) * year.Year
		if options.Churn {
			span = 30 * 24 * time.Hour
		}
		for _, home := range homes {
			results := make([]year.Result, draws)
			var lives errgroup.Group
			lives.SetLimit(runtime.GOMAXPROCS(0))
			for i := range results {
				lives.Go(func() error {
					results[i] = year.Live(home, span, seed+uint64(i), options)
					return cmd.Context().Err()
				})
			}
			if err := lives.Wait(); err != nil {
				return err
			}
			var mean year.Result
			least, most := results[0].Down, results[0].Down
			for _, r := range results {
				mean.Down, mean.Waiting = mean.Down+r.Down/float64(draws), mean.Waiting+r.Waiting/float64(draws)
				least, most = min(least, r.Down), max(most, r.Down)
			}
			if _, err := fmt.Fprintf(cmd.OutOrStdout(), "%-50s down %.3f%% (%.3f to %.3f); waiting after a reboot %.3f%%\n", home, mean.Down, least, most, mean.Waiting); err != nil {
				return err
			}
		}
		return nil
	})
	flags := cmd.Flags()
	flags.StringArrayVar(&homes, "home", year.Homes, "a home's members, each named server, pi, board, laptop, tablet, phone or coop; a portable ends in its owner's number, 1 or 2")
	flags.IntVar(&years, "years", 50, "how long each home lives")
	flags.IntVar(&draws, "draws", 4, "how many schedules to draw for each")
	flags.Uint64Var(&seed, "seed", 1, "the seed of the first schedule")
	flags.BoolVar(&options.Unannounced, "unannounced", false, "no machine stops its host before a shutdown, so that there are no farewells")
	flags.BoolVar(&options.Unrecognised, "unrecognised", false, "no machine tells of its battery or its sleep")
	flags.BoolVar(&options.OneSeat, "one-holder", false, "the owner has run \"bodyline set holders one\"")
	flags.BoolVar(&options.Churn, "churn", false, "each host at home leaves about every five minutes, for about one; a home then lives 30 days")
	return cmd
}
