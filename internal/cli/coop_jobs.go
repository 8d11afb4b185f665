package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/client/coop"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

func (c *coopApp) rollOut() *cobra.Command {
	var rollout coop.Rollout
	var discard []string
	var all bool
	cmd := &cobra.Command{
		Use: "deploy PROGRAM", Short: "Roll a program out, a few Bodies first, and stop on trouble", Args: takes(1, 1), ValidArgsFunction: completePrograms,
		Long: "Each wave is four times the last. Bodies that run the program already are left alone, so the same\ncommand resumes. A deploy that would discard saved data fails unless --discard names it.\n" +
			"A program that a household has deployed stays, until that household runs `bodyline coop agree`.",
		RunE: c.operating(func(ctx context.Context, o *coop.Operator, job coop.Job, args []string) (err error) {
			if len(job.Selection) == 0 && !all || rollout.First < 1 {
				return usagef("choose Bodies with --select or --all, and at least 1 with --first")
			}
			if rollout.Request, _, err = c.readProgram(args[0]); err != nil {
				return err
			}
			rollout.Job, rollout.Request.Discard = job, discard
			return o.Deploy(ctx, rollout)
		}),
	}
	discardFlag(cmd, &discard)
	cmd.Flags().BoolVar(&all, "all", false, "every Body that this operator knows")
	cmd.Flags().IntVar(&rollout.First, "first", 3, "the `Bodies` in the first wave")
	cmd.Flags().DurationVar(&rollout.Soak, "soak", 30*time.Second, "how long each wave runs before it is checked")
	cmd.Flags().BoolVar(&rollout.DespiteTrouble, "despite-trouble", false, "include Bodies in trouble and never stop, as for a fix")
	cmd.Flags().BoolVar(&rollout.Adopt, "adopt", false, "count this program as the co-op's where it runs already, as after an older release's rollout")
	return cmd
}

func (c *coopApp) agree() *cobra.Command {
	return &cobra.Command{
		Use: "agree", Short: "As a Body's owner, let the operator's next rollout replace your program", Args: takes(0, 0),
		Long: "That holds for one rollout, and only for the text that runs now. `bodyline label " + coop.AgreementLabel + "=` takes it back.",
		RunE: c.briefly(func(ctx context.Context, owner *client.Client, _ []string) error {
			running, err := coop.Agree(ctx, owner)
			if err != nil {
				return err
			}
			return c.say(running.Version, "The next `coop deploy` may replace %s, with all its rules. `bodyline program` prints it, if you want a copy.", running.Filename)
		}),
	}
}

func (c *coopApp) replace() *cobra.Command {
	var removal api.Removal
	cmd := &cobra.Command{
		Use: "replace MEMBER NEW-NAME", Short: "Put the running host in --dir in another's place, in all its Bodies", Args: takes(2, 2),
		Long: "MEMBER is a name, or the start of a key. The new host offers what the old one did and allowed, except exec.\nIt takes over the tokens and MQTT users that the old one issued. If that was stolen, use `coop revoke`.",
		RunE: c.operating(func(ctx context.Context, o *coop.Operator, job coop.Job, args []string) error {
			identity, err := hostdir.Require(c.hostFolder())
			if err != nil {
				return err
			}
			heir := &coop.Heir{Dir: c.hostFolder(), Identity: identity, Name: args[1]}
			return o.Swap(ctx, coop.Swap{Job: job, Old: args[0], Removal: removal, Heir: heir})
		}),
	}
	cmd.Flags().BoolVar(&removal.KeepTokens, "keep-tokens", true, "if false, end what the old host issued, which locks out the devices that use it")
	return cmd
}

func (c *coopApp) revoke() *cobra.Command {
	var removal api.Removal
	cmd := &cobra.Command{
		Use: "revoke MEMBER", Short: "Remove a host from all its Bodies, and end what it issued", Args: takes(1, 1),
		RunE: c.operating(func(ctx context.Context, o *coop.Operator, job coop.Job, args []string) error {
			return o.Swap(ctx, coop.Swap{Job: job, Old: args[0], Removal: removal})
		}),
	}
	cmd.Flags().BoolVar(&removal.Shrink, "shrink", false, "also where fewer than three holders would remain")
	return cmd
}

func (c *coopApp) keep() *cobra.Command {
	return &cobra.Command{
		Use: "keep MEMBER", Short: "Confirm, in all its Bodies, a host that a revoked one had let in", Args: takes(1, 1),
		RunE: c.operating(func(ctx context.Context, o *coop.Operator, job coop.Job, args []string) error {
			return o.Keep(ctx, job, args[0])
		}),
	}
}
