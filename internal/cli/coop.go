package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
	"golang.org/x/term"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/client/ashost"
	"github.com/hearthnet/bodyline/internal/client/coop"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/relay"
)

// coopApp is what the commands on many Bodies share.
type coopApp struct {
	*app
	selected []string
}

func (a *app) coop() *cobra.Command {
	c := &coopApp{app: a}
	cmd := family("coop", "Look after many Bodies with one operator's key",
		c.create(), c.inviteHome(), c.expelHome(), c.admit(), c.agree(), c.add(), c.list(), c.rollOut(), c.upgradeAll(), c.scheduleBackups(), c.replace(), c.revoke(), c.keep(), c.export(), c.forget())
	a.operatorFlag(cmd.PersistentFlags())
	cmd.PersistentFlags().StringArrayVarP(&c.selected, "select", "s", nil, "only Bodies with this `KEY=VALUE` among their labels, or body=START of an identity; repeatable")
	return cmd
}

// forOperators are the commands that take --home.
var forOperators = []string{"status", "why", "plan", "history", "losses", "traffic", "dismiss", "settle", "vouch"}

func (a *app) operatorFlag(flags *pflag.FlagSet) {
	flags.StringVar(&a.operator, "operator", cmp.Or(os.Getenv("BODYLINE_OPERATOR"), dataFolder()+"-operator"), "the operator's `folder`, or $BODYLINE_OPERATOR")
}

// openOperator also knows the homes that have enrolled with the host in --dir.
func (a *app) openOperator() (*coop.Operator, error) {
	o, err := coop.Open(a.operator)
	if err == nil {
		o.Holder = a.hostFolder()
	}
	return o, err
}

func (a *app) connectAsOperator(ctx context.Context) (*client.Client, error) {
	if a.home == "" || a.addr != "" || a.token != "" || a.body != "" {
		return nil, usagef("--home takes a name, in place of --addr, --token and --body")
	}
	o, err := a.openOperator()
	if err != nil {
		return nil, err
	}
	ctx, cancel := a.bounded(ctx)
	defer cancel()
	return o.Connect(ctx, a.home)
}

func (c *coopApp) operating(f func(ctx context.Context, o *coop.Operator, job coop.Job, args []string) error) action {
	return func(cmd *cobra.Command, args []string) error {
		selection, err := parseLabels(c.selected)
		if err != nil {
			return err
		}
		if start, given := selection["body"]; given && start == "" {
			return usagef("--select body= needs the start of an identity")
		}
		if c.body != "" {
			return usagef("choose Bodies with --select here, as in --select body=%s", c.body)
		}
		o, err := c.openOperator()
		if err != nil {
			return err
		}
		return f(cmd.Context(), o, coop.Job{Selection: selection, Timeout: c.timeout, Progress: c.sayResult}, args)
	}
}

func (a *app) sayResult(r coop.Result) {
	_ = a.say(r, "%d/%d %s: %s %s", r.N, r.Total, r.Name, r.Outcome, r.Reason) // The job matters more.
}

func (c *coopApp) create() *cobra.Command {
	return &cobra.Command{
		Use: "init", Short: "Make an operator's key, or show it", Args: takes(0, 0),
		RunE: func(*cobra.Command, []string) error {
			o, err := coop.Create(c.operator)
			if err != nil {
				return err
			}
			return c.say(map[string]ident.Key{"key": o.Key}, "Each Body's owner lets you in with:\n  bodyline coop admit %s", o.Key)
		},
	}
}

func (c *coopApp) admit() *cobra.Command {
	var admission api.Admission
	var all bool
	cmd := &cobra.Command{
		Use: "admit KEY", Short: "As a Body's owner, let an operator in", Args: takes(1, 1),
		Long: "The key is listed among the tokens, and `bodyline token revoke` ends it.",
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := admission.Key.UnmarshalText([]byte(args[0])); err != nil {
				return usagef("the operator's key: %v", err)
			}
			identity, err := hostdir.Require(c.hostFolder())
			if err != nil {
				return err
			}
			if allows := allowed[admission.Role]; allows != "" {
				fmt.Fprintf(stderr, "%s `bodyline token revoke %s` ends it.\n", allows, shellWord(admission.Name))
				if term.IsTerminal(int(os.Stdin.Fd())) && !c.json && !all && !confirm(cmd.Context(), "Admit it?") {
					return errors.New("nothing was changed")
				}
			}
			bodies := []string{c.body}
			if all {
				bodies = nil
				for _, view := range identity.Views {
					if view.MemberByKey(identity.Key) != nil {
						bodies = append(bodies, view.Body.String())
					}
				}
			}
			return c.admitTo(cmd.Context(), identity, bodies, admission)
		},
	}
	cmd.Flags().StringVar(&admission.Name, "name", "operator", "what `bodyline token list` calls the key")
	cmd.Flags().StringVar((*string)(&admission.Role), "role", "owner", "watch, use or owner")
	cmd.Flags().BoolVar(&all, "all", false, "in every Body of this host")
	return cmd
}

func (c *coopApp) admitTo(ctx context.Context, identity *hostdir.Identity, bodies []string, admission api.Admission) error {
	failures, addr := make([]error, len(bodies)), identity.Local
	var relayed []string
	var admitting errgroup.Group
	admitting.SetLimit(32)
	for i, prefix := range bodies {
		view, err := hostdir.Pick(identity.Views, prefix)
		if err != nil {
			return err
		}
		if member := view.MemberByKey(identity.Key); member != nil && len(member.Addrs) > 0 {
			addr = member.Addrs[0]
		}
		relayed = append(relayed, relay.Addrs(view, identity.Key)...)
		admitting.Go(func() error {
			ctx, cancel := c.bounded(ctx)
			defer cancel()
			owner := ashost.Connect(identity, view.Body.String())
			defer owner.Close()
			if err := owner.Admit(ctx, admission); err != nil {
				failures[i] = fmt.Errorf("%s: %w", view.Body.Short(), err)
			}
			return nil
		})
	}
	if err := errors.Join(admitting.Wait(), errors.Join(failures...)); err != nil {
		return err
	}
	// An address at a relay opens only one Body, so each has its own.
	if len(relayed) == 0 || addr != identity.Local {
		relayed = append([]string{addr}, relayed...)
	}
	addr = strings.Join(relayed, ",")
	return c.say(map[string]any{"bodies": len(bodies), "addr": addr, "key": identity.Key},
		"Admitted to %s. Unless you have enrolled, the operator must find this host with:\n  bodyline coop add %s %s", counted(len(bodies), "Body", "Bodies"), shellWord(addr), identity.Key)
}

func (c *coopApp) add() *cobra.Command {
	return &cobra.Command{
		Use: "add ADDRESS KEY", Short: "Find the Bodies of a host, and of the hosts that it shares them with", Args: takes(2, 2),
		RunE: c.operating(func(ctx context.Context, o *coop.Operator, _ coop.Job, args []string) error {
			var key ident.Key
			if err := key.UnmarshalText([]byte(args[1])); err != nil {
				return usagef("the host's key: %v", err)
			}
			bodies, err := o.Add(ctx, key, args[0])
			if err != nil {
				return err
			}
			return c.say(map[string]int{"bodies": len(bodies)}, "This operator now knows %s.", counted(len(bodies), "Body", "Bodies"))
		}),
	}
}

func (c *coopApp) list() *cobra.Command {
	var visits bool
	cmd := &cobra.Command{
		Use: "list", Short: "List Bodies with their health, program and hosts' versions; exit 1 if any needs attention", Args: takes(0, 0),
		RunE: c.operating(func(ctx context.Context, o *coop.Operator, job coop.Job, _ []string) error {
			bodies, incomplete := o.List(ctx, job.Selection)
			if bodies == nil && incomplete != nil {
				return incomplete
			}
			total, toVisit := len(bodies), slices.DeleteFunc(slices.Clone(bodies), func(b coop.Body) bool { return !b.Visit })
			if visits {
				bodies = toVisit
			}
			if err := c.showBodies(bodies); err != nil {
				return err
			}
			if ill := len(slices.DeleteFunc(slices.Clone(bodies), func(b coop.Body) bool { _, ill := b.Health(); return !ill })); ill > 0 {
				return errors.Join(fmt.Errorf("%d of %d Bodies need attention, and %d a visit", ill, total, len(toVisit)), incomplete)
			}
			return incomplete
		}),
	}
	cmd.Flags().BoolVar(&visits, "visits", false, "only the Bodies whose trouble cannot be mended from here")
	return cmd
}

func (c *coopApp) showBodies(bodies []coop.Body) (err error) {
	if c.json {
		for _, b := range bodies {
			err = errors.Join(err, c.print(b, nil))
		}
		return err
	}
	return c.print(nil, func(p *page) {
		p.line("NAME\tBODY\tPROGRAM\tUP\tVERSIONS\tHEALTH")
		for _, b := range bodies {
			up := 0
			for _, member := range b.Everyone() {
				if member.Up && b.Reached {
					up++
				}
			}
			versions := slices.Compact(slices.Sorted(maps.Values(b.Versions)))
			health, _ := b.Health()
			if b.Visit {
				health = "VISIT: " + health
			}
			if b.NoCopy {
				health += "; the co-op has no copy"
			}
			if b.Sealed {
				b.Program = "(sealed)"
			}
			p.line("%s\t%.12s\t%s %s\t%d/%d\t%s\t%s", b.Name(), b.Body, b.Program, b.Text, up, len(b.Everyone()), list(versions), health)
		}
	})
}

func (c *coopApp) export() *cobra.Command {
	var addr string
	cmd := &cobra.Command{
		Use: "metrics", Short: "Serve every Body's health to one Prometheus job", Args: takes(0, 0),
		RunE: c.operating(func(ctx context.Context, o *coop.Operator, job coop.Job, _ []string) error {
			listener, err := net.Listen("tcp", addr)
			if err != nil {
				return err
			}
			mux := http.NewServeMux()
			mux.Handle("GET /metrics", o.Exporter(job.Selection))
			server := &http.Server{Handler: mux, ReadHeaderTimeout: 10 * time.Second}
			context.AfterFunc(ctx, func() { server.Close() })
			if err := c.say(serving{Listen: listener.Addr().String(), PID: os.Getpid()}, "Serving http://%s/metrics", listener.Addr()); err != nil {
				return err
			}
			if err := server.Serve(listener); ctx.Err() == nil {
				return err
			}
			return nil
		}),
	}
	cmd.Flags().StringVar(&addr, "listen", "127.0.0.1:7449", "the `host:port` to serve at, to anyone who can reach it")
	return cmd
}

func (c *coopApp) forget() *cobra.Command {
	return &cobra.Command{
		Use: "forget", Short: "Stop listing the selected Bodies that are unreached", Args: takes(0, 0),
		RunE: c.operating(func(ctx context.Context, o *coop.Operator, job coop.Job, _ []string) error {
			if len(job.Selection) == 0 {
				return usagef("say which with --select")
			}
			count, err := o.Forget(ctx, job.Selection)
			if err != nil {
				return err
			}
			return c.say(map[string]int{"forgotten": count}, "Forgot %s.", counted(count, "Body", "Bodies"))
		}),
	}
}
