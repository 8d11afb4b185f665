package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

const linkAdvice = "The link signs in one browser, within 15 minutes. Expect a warning: hosts sign their own certificates."

func (a *app) webPage() *cobra.Command {
	var role, person string
	var screen bool
	var offers []string
	roles := []string{"family", "watch", "use", "owner"}
	cmd := &cobra.Command{
		Use: "page", Short: "Print a link that signs a browser in to the Body's page", Args: takes(0, 0),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, _ []string) error {
			if person != "" {
				role = cmp.Or(role, string(api.Family))
			}
			if role != "" && !slices.Contains(roles, role) {
				return usagef("--role is family, watch, use or owner, not %q", role)
			}
			if screen {
				offers = append(offers, shape.Display)
			}
			link, err := c.PageLink(ctx, api.LinkRequest{Role: api.Role(role), For: person, Offers: offers})
			if err != nil {
				return err
			}
			if !a.json && person != "" {
				code, err := qrCode(link.URLs[0])
				if err != nil {
					return err
				}
				fmt.Fprint(os.Stderr, code) // It needs its colours, and holds nobody's text.
				fmt.Fprintf(stderr, "Scan this with the phone. It stays signed in until `bodyline token revoke %s%s`.\n", api.PersonPrefix, person)
			}
			if !a.json {
				fmt.Fprintln(stderr, linkAdvice)
			}
			return a.print(link, func(p *page) {
				for _, url := range link.URLs {
					p.line("%s", url)
				}
			})
		}),
	}
	cmd.Flags().StringVar(&role, "role", "", "family (only the tiles; the default with --for), watch (only look), use (also send to any input; the default) or owner (also end the wait after a power cut)")
	cmd.Flags().StringVar(&person, "for", "", "print a QR code too, for a lasting sign-in with this `name`")
	cmd.Flags().BoolVar(&screen, "screen", false, "let the browser show the program's displays while its page is visible")
	cmd.Flags().StringSliceVar(&offers, "offer", nil, "make it a screen that also offers these `words`, such as kitchen")
	_ = cmd.RegisterFlagCompletionFunc("role", completeChoices(roles...))
	return cmd
}

// showLink offers the page of a host other than the one that the user is invited to kill.
func (k *cluster) showLink(ctx context.Context, p *page, status *api.Status) {
	server := k.Hosts[0]
	if server == k.victim(status) {
		server = k.Hosts[len(k.Hosts)-1]
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	err := server.with(k.Body, func(c *client.Client) error {
		link, err := c.PageLink(ctx, api.LinkRequest{Offers: []string{shape.Display}})
		if err == nil {
			p.line("\nWatch it at %s\n%s\n", strings.Replace(link.URLs[0], "/?", "/hosts?", 1), linkAdvice)
		}
		return err
	})
	if err != nil {
		p.line("\nThere is no link to the page: %v\n", err)
	}
}

func (a *app) health() *cobra.Command {
	return &cobra.Command{
		Use: "health", Short: "Check this host, and list its Bodies that are in trouble", Args: takes(0, 0),
		Long: "Health exits 0 only if the host is running and healthy, and none of its Bodies is listed.",
		RunE: a.briefly(func(ctx context.Context, c *client.Client, _ []string) error {
			survey, err := c.Survey(ctx)
			if err == nil {
				err = a.print(survey, func(p *page) { showSurvey(p, survey) })
			}
			switch {
			case err != nil:
				return err
			case !survey.Healthy:
				return errors.New("this host is not healthy")
			case len(survey.Troubled) > 0:
				return fmt.Errorf("%d of %d Bodies need attention", len(survey.Troubled), survey.Bodies)
			}
			return nil
		}),
	}
}

func showSurvey(p *page, s *api.Survey) {
	if s.Healthy {
		p.line("Host\thealthy")
	}
	if s.Storage != "" {
		p.line("Host\tNOT healthy: %s", s.Storage)
	}
	if s.Stuck > 0 {
		p.line("Host\tNOT healthy: %d Bodies are on a stuck loop", s.Stuck)
	}
	p.line("Peers\t%d of %d connected", s.PeersUp, s.Peers)
	p.line("Bodies\t%d, of which %d need attention and %d survive no further loss", s.Bodies, len(s.Troubled), s.Fragile)
	if len(s.Troubled) > 0 {
		p.line("\nBODY\tPROGRAM\tTROUBLE")
	}
	for _, b := range s.Troubled {
		p.troubles(b.Troubles, func(api.Trouble) []any { return []any{fmt.Sprintf("%.12s", b.Body), cmp.Or(b.Program, "-")} })
	}
}

func (a *app) metrics() *cobra.Command {
	var issue, revoke bool
	show := a.briefly(func(ctx context.Context, c *client.Client, _ []string) error {
		var text bytes.Buffer
		if err := c.Metrics(ctx, &text); err != nil {
			return err
		}
		_, err := text.WriteTo(stdout)
		return err
	})
	cmd := &cobra.Command{
		Use: "metrics", Short: "Print this host's Prometheus metrics, or make a token for a scraper", Args: takes(0, 0),
		RunE: func(cmd *cobra.Command, args []string) error {
			switch {
			case issue && revoke:
				return usagef("give --new-token or --revoke-token, not both")
			case !issue && !revoke:
				return show(cmd, args)
			}
			dir := a.hostFolder()
			if _, err := hostdir.Require(dir); err != nil {
				return err
			}
			if revoke {
				if err := host.RevokeMonitorToken(dir); err != nil {
					return err
				}
				return a.say(map[string]bool{"revoked": true}, "Revoked the token for metrics.")
			}
			token, err := host.NewMonitorToken(dir)
			if err != nil {
				return err
			}
			return a.say(map[string]string{"token": token}, "%s", token)
		},
	}
	cmd.Flags().BoolVar(&issue, "new-token", false, "print a token that reads only this host's metrics and health; it replaces the last")
	cmd.Flags().BoolVar(&revoke, "revoke-token", false, "end that token")
	return cmd
}
