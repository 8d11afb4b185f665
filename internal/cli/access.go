package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
)

func keepTokensFlag(cmd *cobra.Command, keep *bool) {
	cmd.Flags().BoolVar(keep, "keep-tokens", false, "take over the tokens and invites that it issued, instead of ending them; not if it was stolen")
}

// sayEnded reports a removal or revocation. verb is its key in JSON, and sentence opens the text.
func (a *app) sayEnded(verb, sentence, name string, ended *api.Ended) error {
	return a.print(map[string]any{verb: name, "ended": ended}, func(p *page) {
		if ended.OnlyLinks {
			p.line("Nobody is signed in as %s. Any link for that name that has not been used is now void.", name)
			return
		}
		p.line("%s %s.", sentence, name)
		if len(ended.Tokens) > 0 {
			p.line("These tokens ended with it: %s.", list(ended.Tokens))
		}
		if len(ended.Invites) > 0 {
			p.line("These invites ended with it: %s.", list(ended.Invites))
		}
		if len(ended.MQTTUsers) > 0 {
			p.line("These MQTT users are suspended with it, so their devices cannot connect: %s. If you trust them, run: bodyline mqtt keep", list(ended.MQTTUsers))
		}
		if len(ended.BackupKeys) > 0 {
			p.line("These backup keys ended with it, and open nothing that is saved from now on: %s.", list(ended.BackupKeys))
		}
		if ended.Schedule {
			p.line("The scheduled backups had no other key, and have ended. To begin them again, run: bodyline backup schedule")
		}
		if len(ended.KeptBackupKeys) > 0 {
			p.line("These backup keys stay, and it may have added them: %s. Replace any that is not yours, with `bodyline backup schedule` or `bodyline set backup-key`.", list(ended.KeptBackupKeys))
		}
		if ended.RemoteCopy {
			p.line("Its copy is deleted, so only a backup could now bring back a home that is destroyed.")
		}
		if len(ended.Admitted) > 0 {
			p.line("These members joined by its invites, and stay: %s. Remove any that you do not know.", list(ended.Admitted))
		}
		if len(ended.Unconfirmed) > 0 {
			p.line("These may be a thief's: %s. They may run no component, their commands, tokens and MQTT users may be refused, and the Body is unhealthy, until you `bodyline keep` or `bodyline remove` each.", list(ended.Unconfirmed))
		}
	})
}

func (a *app) inviteCommands() []*cobra.Command {
	return []*cobra.Command{{
		Use: "list", Short: "List the open invites, and who made them", Args: takes(0, 0),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, _ []string) error {
			invites, err := c.Invites(ctx)
			if err != nil {
				return err
			}
			return a.print(map[string]any{"invites": invites}, func(p *page) {
				for _, invite := range invites {
					p.line("%s\tuntil %s\tby %s", invite.ID, invite.Expires.Local().Format(time.DateTime), invite.Issuer)
				}
			})
		}),
	}, {
		Use: "revoke ID", Short: "End an invite", Args: takes(1, 1),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
			if err := c.RevokeInvite(ctx, args[0]); err != nil {
				return err
			}
			return a.say(map[string]string{"revoked": args[0]}, "Revoked %s.", args[0])
		}),
	}}
}

func (a *app) release() *cobra.Command {
	var yes bool
	var request api.ReleaseRequest
	cmd := &cobra.Command{
		Use: "release", Short: "Let a recovered Body's sources and effects work", Args: takes(0, 0),
		Long: "A recovered Body is held, so that it acts neither twice nor beside the old one. Release puts the\n" +
			"actions that have gathered in doubt, for `bodyline settle`, and performs only later ones.",
		RunE: a.connected(func(ctx context.Context, c *client.Client, _ []string) error {
			const warning = "If the old Body still runs, both will act"
			if !yes && !confirm(ctx, warning+". Has it stopped for good?") {
				return errors.New("nothing was changed. " + warning + "; confirm that it has stopped for good with --yes")
			}
			ctx, cancel := a.bounded(ctx)
			defer cancel()
			released, err := c.Release(ctx, request)
			if failure, _ := errors.AsType[*api.Error](err); failure != nil && failure.Code == api.Unconfirmed {
				return fmt.Errorf("%w with --with-timers", err)
			} else if err != nil {
				return err
			}
			return a.say(released, "Released, with %s in doubt; `bodyline losses` lists them.", counted(int(released.InDoubt), "action", "actions"))
		}),
	}
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "confirm that the old Body has stopped for good")
	cmd.Flags().BoolVar(&request.WithTimers, "with-timers", false, "let timers that were set since the recovery lead to actions")
	return cmd
}
