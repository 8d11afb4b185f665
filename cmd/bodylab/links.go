package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/internal/lab/scale"
)

func linksCommand() *cobra.Command {
	var links scale.Links
	var least, most float64
	check := func() error {
		if least = min(least, most); links.Dir == "" {
			return errors.New("--dir must be the folder of a member on this machine")
		}
		links.Least, links.Most = int(least*(1<<20))-1, int(most*(1<<20))-1
		return errors.Join(within("least", least, 0.01, 16), within("most", most, 0.01, 16), within("mbits", links.Mbits, 1, 1e6))
	}
	cmd := command("links", "Fill the links of a running Body with large values, beside small ones", check, func(cmd *cobra.Command) error {
		return links.Run(cmd.Context(), cmd.OutOrStdout())
	})
	flags := cmd.Flags()
	flags.StringVar(&links.Dir, "dir", "", "the folder of a running member that offers sensor, and no storage")
	flags.Float64Var(&links.Mbits, "mbits", 80, "what each host's link has been slowed to, in Mbit/s")
	flags.Float64Var(&least, "least", 16, "MiB of the smallest value")
	flags.Float64Var(&most, "most", 16, "MiB of the largest")
	flags.DurationVar(&links.Every, "every", 0, "send one value so often (default: keep the links full)")
	flags.DurationVar(&links.Duration, "duration", 2*time.Minute, "how long to send")
	flags.BoolVar(&links.Rewrite, "rewrite", false, "change every value on its way, so that it travels twice")
	return cmd
}

func deposeCommand() *cobra.Command {
	var binary, dir string
	var every time.Duration
	check := func() error {
		if dir == "" || every < time.Second {
			return errors.New("--dir must be a member's folder, and --every at least 1s")
		}
		return nil
	}
	cmd := command("depose", "Run one host, and kill it at intervals if it leads", check, func(cmd *cobra.Command) error {
		return scale.Depose(cmd.Context(), binary, dir, every, cmd.OutOrStdout())
	})
	cmd.Flags().StringVar(&binary, "binary", "bodyline", "the bodyline to run")
	cmd.Flags().StringVar(&dir, "dir", "", "the host's folder")
	cmd.Flags().DurationVar(&every, "every", 6*time.Second, "how often, by the calendar clock")
	return cmd
}
