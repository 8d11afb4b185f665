package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
)

func (a *app) locate() *cobra.Command {
	return &cobra.Command{
		Use: "locate MEMBER HOST[:PORT]", Short: "Tell this host where another member is now", Args: takes(2, 2),
		Long: "Use it when every address has changed and mDNS cannot find the others. It needs no majority.\n" +
			"Once this host has met each member, it tells them where the rest are.",
		RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
			where := api.Location{Member: args[0], Addr: args[1]}
			if err := c.Locate(ctx, where); err != nil {
				return err
			}
			return a.say(where, "Dialling %s at %s; `bodyline status` shows when it answers.", where.Member, where.Addr)
		}),
	}
}
