package cli

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/client"
)

func (a *app) label() *cobra.Command {
	return &cobra.Command{
		Use: "label [KEY=VALUE...]", Short: "Show or change the Body's name and labels", Args: takes(0, math.MaxInt),
		Long: "The label name is the Body's name, which --body also takes. An empty value deletes a label.",
		RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
			changes, err := parseLabels(args)
			if err != nil {
				return err
			}
			labels, err := c.Label(ctx, changes)
			if err != nil {
				return err
			}
			return a.print(labels, func(p *page) {
				for _, key := range slices.Sorted(maps.Keys(labels)) {
					p.line("%s\t%s", key, labels[key])
				}
			})
		}),
	}
}

func parseLabels(pairs []string) (map[string]string, error) {
	labels := map[string]string{}
	for _, pair := range pairs {
		key, value, found := strings.Cut(pair, "=")
		if _, twice := labels[key]; !found || twice {
			return nil, usagef("give each label once, as KEY=VALUE, not %q", pair)
		}
		labels[key] = value
	}
	return labels, nil
}
