package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/internal/lab/hosts"
	"github.com/hearthnet/bodyline/internal/lab/scale"
)

func scaleCommand() *cobra.Command {
	var where site
	var options scale.Options
	check := func() error {
		if !slices.Contains(scale.Scenarios(), options.Scenario) {
			return fmt.Errorf("--scenario must be one of %v, not %q", scale.Scenarios(), options.Scenario)
		}
		if err := within("factor", options.Factor, 0.001, 100); err != nil {
			return err
		}
		return where.check()
	}
	cmd := command("scale", "Take a Body to its limits, and time what that does to small values", check, func(cmd *cobra.Command) error {
		return where.with(cmd.Context(), func(cluster *hosts.Cluster) error {
			return scale.Run(cmd.Context(), cluster, options, cmd.OutOrStdout())
		})
	})
	where.flags(cmd.Flags())
	cmd.Flags().StringVar(&options.Scenario, "scenario", "", fmt.Sprintf("one of %v", scale.Scenarios()))
	cmd.Flags().Float64Var(&options.Factor, "factor", 1, "multiplies the scenario's amount of data")
	cmd.Flags().StringVar(&options.Profiles, "profiles", "", "an existing folder, for a CPU profile of each host in each phase")
	return cmd
}
