package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/internal/lab/wide"
)

func wideCommand() *cobra.Command {
	var options wide.Options
	var parent string
	check := func() error {
		if len(options.Trees) == 0 || slices.ContainsFunc(options.Only, func(name string) bool { return !slices.Contains(wide.Groups, name) }) {
			return fmt.Errorf("--trees needs a folder, and --only takes %v", wide.Groups)
		}
		return errors.Join(within("factor", options.Factor, 0.001, 5), within("repeats", options.Repeats, 1, 100))
	}
	cmd := command("wide", "Time the commands, HTTP, MQTT, the Go client, deploys, joins and restarts", check, func(cmd *cobra.Command) (err error) {
		if parent, err = filepath.Abs(parent); err != nil {
			return err
		}
		if options.Dir, err = os.MkdirTemp(parent, "bodylab-"); err != nil {
			return err
		}
		options.Log = progress(cmd)
		if err := wide.Run(cmd.Context(), options, cmd.OutOrStdout()); err != nil {
			return fmt.Errorf("%w\nthe hosts' folders and logs are in %s", err, options.Dir)
		}
		return os.RemoveAll(options.Dir)
	})
	flags := cmd.Flags()
	flags.StringSliceVar(&options.Trees, "trees", []string{"."}, "source folders to build and time, in turn")
	flags.IntVar(&options.Repeats, "repeats", 3, "runs of each tree")
	flags.Float64Var(&options.Factor, "factor", 1, "multiplies the amount of data")
	flags.StringSliceVar(&options.Only, "only", nil, fmt.Sprintf("some of %v", wide.Groups))
	flags.StringVar(&parent, "dir", os.TempDir(), "where to make the run's folder; its disk is the one that is measured")
	return cmd
}
