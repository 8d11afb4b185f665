package cli

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

// onResources runs f on what this host keeps for the chosen Body, whether or not the host is
// running. offers are those of its member. A running host then looks again.
func (a *app) onResources(ctx context.Context, f func(p host.Resources, offers []string) error) error {
	if a.addr != "" {
		return usagef("this works only on the host's own machine, with --dir")
	}
	dir := a.hostFolder()
	identity, err := hostdir.Require(dir)
	if err != nil {
		return err
	}
	var id ident.Body
	var offers []string
	if len(identity.Views) > 0 || a.body != "" {
		view, err := hostdir.Pick(identity.Views, a.body)
		if err != nil {
			return err
		}
		if id = view.Body; view.MemberByKey(identity.Key) != nil {
			offers = view.MemberByKey(identity.Key).Offers
		}
	}
	p, err := host.ResourcesOf(dir, id)
	if err == nil {
		err = f(p, offers)
	}
	if err != nil || id.IsZero() || !host.Running(dir) {
		return err
	}
	c, err := a.connect()
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := a.bounded(ctx)
	defer cancel()
	if err := c.Review(ctx); err != nil && host.Running(dir) {
		return fmt.Errorf("it is stored, but the running host may go on with what it has begun: %w", err)
	}
	return nil
}

const allowHelp = `What a Body may use on this host is for this host's folder to say, and no token can change it.
  network RULE...     any, public, a name, an address or a range, each with or without :PORT
  command -- WORD...  commands that start with these words, or any; they also need ` + "`offer --add exec`" + `
  memory|disk SIZE    the Body's share; 0 for the default
  unconfined          its commands may do all that this host's user can, as its first Body's may while that is alone
See also offer, folder and secret. A host's first Body needs none of this until a second joins or
something is denied; it then keeps what it has used.`

const unconfined = "unconfined"

func (a *app) allow() *cobra.Command {
	return a.editAllowance("allow [network|command|memory|disk VALUE... | unconfined]", "Show or widen what a Body may use on this host", true)
}

func (a *app) deny() *cobra.Command {
	return a.editAllowance("deny network|command VALUE... | unconfined", "Take back what a Body was allowed on this host", false)
}

func (a *app) editAllowance(use, short string, widen bool) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Long: allowHelp, ValidArgsFunction: completeChoices("network", "command", "memory", "disk", unconfined),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 && !widen || len(args) > 0 && (args[0] == unconfined) != (len(args) == 1) {
				return usagef("usage: %s", cmd.UseLine())
			}
			var allowed allow.Allowance
			err := a.onResources(cmd.Context(), func(p host.Resources, offers []string) (err error) {
				if len(args) > 0 {
					err = p.Allow(func(allowed *allow.Allowance) error {
						if args[0] == unconfined {
							allowed.Trust(widen)
						}
						if widen {
							return grantUse(allowed, args[0], args[1:])
						}
						return denyUse(allowed, args[0], args[1:], offers)
					})
				}
				if err == nil {
					allowed, err = p.Allowance()
				}
				return err
			})
			if err != nil {
				return err
			}
			return a.print(allowed, func(p *page) { showAllowance(p, allowed) })
		},
	}
}

func grantUse(allowed *allow.Allowance, what string, values []string) error {
	share := map[string]*int64{"memory": &allowed.MemoryBytes, "disk": &allowed.DiskBytes}[what]
	switch {
	case what == "network":
		for _, rule := range values {
			if err := allow.CheckRule(rule); err != nil {
				return usageError{err}
			}
		}
		allowed.Network = allow.With(allowed.Network, values...)
	case what == "command":
		allowed.Commands = append(slices.DeleteFunc(allowed.Commands, sameAs(values)), values)
	case what == unconfined: // The caller has noted that.
	case share != nil:
		bytes, err := humanize.ParseBytes(strings.Join(values, " "))
		if err != nil || bytes > math.MaxInt64 || bytes != 0 && bytes < 1<<20 {
			return usagef("a share is 0 or a size from 1MiB, not %q", strings.Join(values, " "))
		}
		*share = int64(bytes)
	default:
		return usagef("allow takes network, command, memory, disk or unconfined, not %q", what)
	}
	return nil
}

func sameAs(words []string) func([]string) bool {
	return func(other []string) bool { return slices.Equal(words, other) }
}

// denyUse refuses what is not listed, since a slip must not pass for a denial.
func denyUse(allowed *allow.Allowance, what string, values, offers []string) error {
	implied := allowed.Open && slices.Equal(values, []string{allow.Any})
	switch what {
	case "network":
		for _, rule := range values {
			if !implied && !slices.Contains(allowed.Network, rule) {
				return fmt.Errorf("%q is not among the rules that `bodyline allow` lists", rule)
			}
		}
		allowed.Network = slices.DeleteFunc(allowed.Network, func(rule string) bool { return slices.Contains(values, rule) })
	case "command":
		if !implied && !slices.ContainsFunc(allowed.Commands, sameAs(values)) {
			return fmt.Errorf("%q is not among the commands that `bodyline allow` lists", values)
		}
		allowed.Commands = slices.DeleteFunc(allowed.Commands, sameAs(values))
	case unconfined: // The caller has noted that.
	default:
		return usagef("deny takes network, command or unconfined, not %q", what)
	}
	allowed.Close(offers)
	return nil
}

func showAllowance(p *page, allowed allow.Allowance) {
	p.line("Capabilities\t%s", list(allowed.Capabilities))
	p.line("Network\t%s", list(allowed.Network))
	if len(allowed.Members) > 0 && !allowed.DialsAnywhere() {
		p.line("Members at\t%s", list(allowed.Members))
	}
	if len(allowed.Commands) == 0 {
		p.line("Command\tnone")
	}
	for _, words := range allowed.Commands {
		p.line("Command\t%q", words)
	}
	if len(allowed.Commands) > 0 && !allowed.IsUnconfined() {
		p.line("Confined\tto the system's folders and its own, with no network unless that is any")
	}
	if allowed.MemoryBytes > 0 {
		p.line("Memory\t%s", size(allowed.MemoryBytes))
	}
	if allowed.DiskBytes > 0 {
		p.line("Disk\t%s", size(allowed.DiskBytes))
	}
	if allowed.Open {
		p.line("Also\tany other network, capability but exec, or command once exec is offered, until a second Body joins or something is denied")
	}
}

// offerHere changes the offers of this host's own member. Only those that the operator has named
// gain its consent: others in the Body's record may have come from a token.
func (a *app) offerHere(ctx context.Context, c *client.Client, change api.Offer, before []string) (offer *api.Offer, err error) {
	edit := func(f func([]string) []string) error {
		return a.onResources(ctx, func(p host.Resources, _ []string) error {
			return p.Allow(func(allowed *allow.Allowance) error {
				allowed.Capabilities = f(allowed.Capabilities)
				return nil
			})
		})
	}
	dropped := func(capability string) bool { return slices.Contains(change.Drop, capability) }
	err = edit(func(allowed []string) []string {
		return allow.With(allowed, slices.DeleteFunc(slices.Concat(change.Offers, change.Add), dropped)...)
	})
	if err == nil {
		offer, err = c.EditOffers(ctx, change)
	}
	if err != nil {
		return nil, err
	}
	return offer, edit(func(allowed []string) []string {
		return slices.DeleteFunc(allowed, func(c string) bool {
			return !slices.Contains(offer.Offers, c) && (dropped(c) || change.Offers != nil && slices.Contains(before, c))
		})
	})
}

// consented leaves out the offers that only a Body's own records make.
func consented(dir string, id ident.Body, offers []string) ([]string, error) {
	p, err := host.ResourcesOf(dir, id)
	if err != nil {
		return nil, err
	}
	allowed, err := p.Allowance()
	return slices.DeleteFunc(slices.Clone(offers), func(offer string) bool { return !allowed.Offers(offer) }), err
}
