package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

func (a *app) completeBodies(*cobra.Command, []string, string) (names []string, _ cobra.ShellCompDirective) {
	if identity, err := hostdir.Require(a.hostFolder()); err == nil {
		for _, view := range identity.Views {
			names = append(names, view.Body.Short())
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

// completing offers names that come from the Body, if it answers at once.
func (a *app) completing(ask func(context.Context, *client.Client) []string) cobra.CompletionFunc {
	return func(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
		c, err := a.connect()
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		defer c.Close()
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		return ask(ctx, c), cobra.ShellCompDirectiveNoFileComp
	}
}

func (a *app) completeMembers() cobra.CompletionFunc {
	return a.completing(func(ctx context.Context, c *client.Client) (names []string) {
		if status, err := c.Status(ctx); err == nil {
			for _, member := range status.Members {
				names = append(names, member.Name)
			}
		}
		return names
	})
}

// completeComponents offers the components of one kind, or of any if kind is empty.
func (a *app) completeComponents(kind string) cobra.CompletionFunc {
	return a.completing(func(ctx context.Context, c *client.Client) (names []string) {
		if plan, err := c.Plan(ctx); err == nil {
			for _, component := range plan.Components {
				if kind == "" || component.Kind == kind {
					names = append(names, component.Name)
				}
			}
		}
		return names
	})
}

func completeChoices(choices ...string) cobra.CompletionFunc {
	return cobra.FixedCompletions(choices, cobra.ShellCompDirectiveNoFileComp)
}

var completePrograms = cobra.FixedCompletions([]string{"hcl"}, cobra.ShellCompDirectiveFilterFileExt)
