package cli

import (
	"context"
	"fmt"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/host"
)

func (a *app) setSecret() *cobra.Command {
	var members []string
	var all bool
	here := a.inFolder(func(p host.Resources, args []string) error {
		secret, err := readSecret(args[0])
		if err == nil {
			err = p.SetSecret(args[0], secret)
		}
		if err != nil {
			return err
		}
		return a.say(map[string]string{"stored": args[0]}, "Stored %s on this host.", args[0])
	})
	cmd := &cobra.Command{
		Use: "set NAME", Short: "Store a secret, read from standard input", Args: takes(1, 1),
		Long: "Stores a secret on this host or, with --on or --all, on members of the Body. It goes to each directly, and never\n" +
			"into the log or a backup. A member that is away is named, and does not get it later by itself.",
		RunE: func(cmd *cobra.Command, args []string) error {
			switch chosen := cmd.Flags().Changed("on"); {
			case chosen && (all || len(members) == 0):
				return usagef("name members with --on, or give --all")
			case !chosen && !all:
				return here(cmd, args)
			}
			secret, err := readSecret(args[0])
			if err != nil {
				return err
			} else if !utf8.ValidString(secret) { // JSON would send another
				return usagef("a secret for other members must be UTF-8 text; set this one on each host")
			}
			return a.briefly(func(ctx context.Context, c *client.Client, _ []string) error {
				return a.spreadSecret(ctx, c, api.Secret{Name: args[0], Value: secret}, members)
			})(cmd, args)
		},
	}
	cmd.Flags().StringSliceVar(&members, "on", nil, "store it on these `members`")
	cmd.Flags().BoolVar(&all, "all", false, "store it on every member but a remote holder")
	return cmd
}

func (a *app) spreadSecret(ctx context.Context, c *client.Client, secret api.Secret, members []string) error {
	outcomes, err := c.SetSecret(ctx, secret, members...)
	if err != nil {
		return err
	}
	var missed []string
	err = a.print(map[string]any{"secret": secret.Name, "members": outcomes}, func(p *page) {
		for _, o := range outcomes {
			if o.Stored {
				p.line("%s\tstored", o.Member)
			} else {
				p.line("%s\tNOT stored: %s", o.Member, o.Problem)
			}
		}
	})
	for _, o := range outcomes {
		if !o.Stored {
			missed = append(missed, o.Member)
		}
	}
	if err == nil && len(missed) > 0 {
		return fmt.Errorf("%s did not get %s, and nothing sends it later; any old value stays there until you run this again, or `bodyline secret set` on that host", list(missed), secret.Name)
	}
	return err
}
