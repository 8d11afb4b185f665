package cli

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/host/relay"
)

func (a *app) invite() *cobra.Command {
	var ttl time.Duration
	var remote bool
	cmd := &cobra.Command{
		Use: "invite", Short: "Make a code with which one more host can join", Args: takes(0, 0),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, _ []string) error {
			if ttl <= 0 {
				return usagef("--ttl must be more than zero")
			}
			invite := c.Invite
			if remote {
				invite = c.InviteRemote
			}
			invitation, err := invite(ctx, ttl)
			if err != nil {
				return err
			}
			if invitation.Blind {
				fmt.Fprintln(stderr, "The remote holder cannot read this Body's data, but sees when and how much is saved. If the home is lost, only a backup key opens its copy.")
			} else if remote {
				fmt.Fprintln(stderr, "Whoever runs the remote holder can read all of this Body's data, and can deploy, send and issue nothing. `bodyline remove` ends that.")
			}
			if !a.json {
				fmt.Fprintf(stderr, "Within %v, run `bodyline join CODE` on the new device. The code works once:\n", ttl)
			}
			return a.say(invitation, "%s", invitation.Code)
		}),
	}
	cmd.Flags().DurationVar(&ttl, "ttl", 15*time.Minute, "how long the code lasts")
	cmd.Flags().BoolVar(&remote, "remote", false, "invite a host outside the home, which only keeps the Body's data, sealed, and votes")
	cmd.AddCommand(a.inviteCommands()...)
	return cmd
}

func (a *app) remove() *cobra.Command {
	var shrink, strand, keep bool
	var known []string
	cmd := &cobra.Command{
		Use: "remove NAME", Short: "Retire a member, and end the tokens and invites that it issued", Args: takes(1, 1),
		ValidArgsFunction: a.completeMembers(),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
			ended, err := c.Retire(ctx, api.Removal{Name: args[0], Shrink: shrink, Strand: strand, KeepTokens: keep, Keep: tidy(known)})
			if err != nil {
				if strings.Contains(err.Error(), "accept the shrink") {
					return fmt.Errorf("%w with --shrink", err)
				}
				return err
			}
			return a.sayEnded("removed", "Removed", args[0], ended)
		}),
	}
	keepTokensFlag(cmd, &keep)
	cmd.Flags().StringSliceVar(&known, "keep", nil, "the `members` that it let in and that you know; any others stay unconfirmed")
	cmd.Flags().BoolVar(&shrink, "shrink", false, "accept that fewer than three holders remain, so that the Body survives no loss")
	cmd.Flags().BoolVar(&strand, "strand", false, "accept that the others meet only through it, so that the Body stops until one listens")
	return cmd
}

func (a *app) keep() *cobra.Command {
	return &cobra.Command{
		Use: "keep NAME,...", Short: "Confirm members that a removed device had let in", Args: takes(1, 1),
		ValidArgsFunction: a.completeMembers(),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
			names := tidy(strings.Split(args[0], ","))
			if err := c.Keep(ctx, names...); err != nil {
				return err
			}
			return a.say(map[string]any{"kept": names}, "Kept %s.", list(names))
		}),
	}
}

func (a *app) offer() *cobra.Command {
	var name string
	var add, drop []string
	cmd := &cobra.Command{
		Use: "offer [a,b,...]", Short: "Show, replace or edit what a member offers", Args: takes(0, 1),
		ValidArgsFunction: completeChoices("storage", "display", "sensor"),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
			status, err := c.Status(ctx)
			if err != nil {
				return err
			}
			i := slices.IndexFunc(status.Members, func(m api.MemberStatus) bool {
				return m.Name == name || name == "" && m.Key == c.HomeKey()
			})
			if i < 0 && name == "" {
				return errors.New("this host is no member; name one with --member")
			} else if i < 0 {
				return fmt.Errorf("no member is named %q", name)
			}
			before := status.Members[i].Offers
			// Only the change is sent, since the host that gave the status may be behind.
			change := api.Offer{Name: status.Members[i].Name, Add: tidy(add), Drop: tidy(drop)}
			if len(args) > 0 {
				change.Offers = append([]string{}, tidy(strings.Split(args[0], ","))...)
			}
			offer := &api.Offer{Name: change.Name, Offers: before}
			switch {
			case len(args)+len(change.Add)+len(change.Drop) == 0:
			case a.addr == "" && status.Members[i].Key == c.HomeKey():
				offer, err = a.offerHere(ctx, c, change, before)
			default:
				offer, err = c.EditOffers(ctx, change)
			}
			if err != nil {
				return err
			}
			return a.say(offer, "%s offers %s.", offer.Name, list(offer.Offers))
		}),
	}
	cmd.Flags().StringVar(&name, "member", "", "the member's `name` (default: this host)")
	cmd.Flags().StringSliceVar(&add, "add", nil, "`capabilities` to offer as well")
	cmd.Flags().StringSliceVar(&drop, "drop", nil, "`capabilities` to offer no longer")
	_ = cmd.RegisterFlagCompletionFunc("member", a.completeMembers())
	return cmd
}

// showTokenUse gives examples for this host, or else for the first member that can be dialled.
func showTokenUse(token *api.Token, homeKey string) {
	hosts := slices.DeleteFunc(token.Hosts, func(h api.Contact) bool { return len(h.Addrs) == 0 })
	if len(hosts) == 0 {
		return
	}
	h := hosts[max(0, slices.IndexFunc(hosts, func(h api.Contact) bool { return h.Key.String() == homeKey }))]
	reach := func(path string) string { return curlWords(h.Addrs[0], path) }
	if token.Role == api.Hook {
		fmt.Fprintf(stderr, "With the token in $BODYLINE_TOKEN, and a value in place of JSON, try this (--json lists every member):\n"+
			"  curl -k --pinnedpubkey %s -H \"Authorization: Bearer $BODYLINE_TOKEN\" %s --data-binary JSON\n",
			h.Pin, reach("/v1/hook/"+url.PathEscape(token.Name)))
		return
	}
	if len(token.Inputs)+len(token.Outputs) > 0 {
		var request string
		if len(token.Inputs) > 0 {
			request = reach("/v1/send/"+url.PathEscape(token.Inputs[0])) + " --data-binary JSON"
		} else {
			request = reach("/v1/watch/" + url.PathEscape(token.Outputs[0]))
		}
		fmt.Fprintf(stderr, "With the token in $BODYLINE_TOKEN, try this (--json lists every member):\n"+
			"  curl -N -k --pinnedpubkey %s -H \"Authorization: Bearer $BODYLINE_TOKEN\" %s\n", h.Pin, request)
		return
	}
	relayed := slices.DeleteFunc(slices.Clone(h.Addrs[1:]), func(addr string) bool { return !relay.IsAddr(addr) })
	fmt.Fprintf(stderr, "With the token in $BODYLINE_TOKEN, try either of these (--json lists every member):\n"+
		"  bodyline status --addr %s --key %s\n"+
		"  curl -k --pinnedpubkey %s -H \"Authorization: Bearer $BODYLINE_TOKEN\" %s\n",
		shellWord(strings.Join(append(h.Addrs[:1:1], relayed...), ",")), h.Key, h.Pin, reach("/v1/status"))
}

// curlWords is how curl asks a member for a path.
func curlWords(addr, path string) string {
	place, serverName := relay.Route(addr)
	if serverName == "" {
		return shellWord("https://" + addr + path)
	}
	return "--connect-to " + shellWord("::"+place) + " " + shellWord("https://"+serverName+path)
}

func (a *app) tokens() *cobra.Command {
	var role string
	var keep bool
	var inputs, outputs []string
	issue := &cobra.Command{
		Use: "issue NAME", Aliases: []string{"create", "add"}, Short: "Make a token; it is shown only now", Args: takes(1, 1),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
			if !slices.Contains([]api.Role{api.Hook, api.Watch, api.Use, api.Owner}, api.Role(role)) {
				return usagef("--role is hook, watch, use or owner, not %q", role)
			}
			token, err := c.Issue(ctx, api.Token{Name: args[0], Role: api.Role(role), Inputs: inputs, Outputs: outputs})
			if err != nil {
				return err
			}
			if !a.json {
				showTokenUse(token, c.HomeKey())
			}
			return a.say(token, "%s", token.Token)
		}),
	}
	issue.Flags().StringVar(&role, "role", string(api.Use), "watch (reports and taps), use (also send and recv), owner (everything) or hook (only webhooks to the input NAME)")
	issue.Flags().StringArrayVar(&inputs, "input", nil, "confine the token to the inputs and outputs that are named; repeat it for several")
	issue.Flags().StringArrayVar(&outputs, "output", nil, "as --input, for an output")
	_ = issue.RegisterFlagCompletionFunc("role", completeChoices("hook", "watch", "use", "owner"))
	revoke := &cobra.Command{
		Use: "revoke NAME", Short: "End a token, its open streams, and all that it issued", Args: takes(1, 1),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, args []string) error {
			ended, err := c.Revoke(ctx, api.Revocation{Name: args[0], KeepTokens: keep})
			if err != nil {
				return err
			}
			return a.sayEnded("revoked", "Revoked", args[0], ended)
		}),
	}
	keepTokensFlag(revoke, &keep)
	show := &cobra.Command{
		Use: "list", Short: "List the tokens' names, roles and issuers", Args: takes(0, 0),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, _ []string) error {
			tokens, err := c.Tokens(ctx)
			if err != nil {
				return err
			}
			return a.print(map[string]any{"tokens": tokens}, func(p *page) {
				for _, token := range tokens {
					role := string(token.Role)
					if names := slices.Concat(token.Inputs, token.Outputs); len(names) > 0 {
						role += " of " + strings.Join(names, ", ")
					} else if len(token.Offers) > 0 {
						role += ", screen"
					}
					p.line("%s\t%s\tby %s", token.Name, role, token.Issuer)
				}
			})
		}),
	}
	return family("token", "Issue or revoke a client's token for one Body", issue, revoke, show)
}
