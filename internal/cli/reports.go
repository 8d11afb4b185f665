package cli

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
)

const fromOwnCopy = "bodyline: this host reaches no majority, so this is from its own copy, and may be out of date"

// report makes a command that fetches one report and prints it.
func report[T any](a *app, use, short string, fetch func(*client.Client, context.Context) (T, error), show func(*page, T)) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: short, Args: takes(0, 0),
		RunE: a.briefly(func(ctx context.Context, c *client.Client, _ []string) error {
			result, err := fetch(c, ctx)
			if err != nil {
				return err
			}
			if own, ok := any(result).(interface{ IsStale() bool }); ok && own.IsStale() {
				fmt.Fprintln(stderr, fromOwnCopy)
			}
			return a.print(result, func(p *page) { show(p, result) })
		}),
	}
}

func size(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }

func (a *app) status() *cobra.Command {
	var wait bool
	cmd := &cobra.Command{
		Use: "status", Short: "Show what this host knows of the Body", Args: takes(0, 0),
		RunE: a.connected(func(ctx context.Context, c *client.Client, _ []string) error {
			if wait {
				if err := a.awaitSettled(ctx, c); err != nil {
					return err
				}
			}
			ctx, cancel := a.bounded(ctx)
			defer cancel()
			status, err := c.Status(ctx)
			if err != nil {
				return err
			}
			if err := a.print(status, func(p *page) { showStatus(p, status) }); err != nil {
				return err
			}
			if a.home == "" && fromAnother(status, c.HomeKey()) {
				return fmt.Errorf("this host is not answering, so that is what %s knows", status.Host)
			}
			return nil
		}),
	}
	cmd.Flags().BoolVar(&wait, "wait", false, "first wait until this host has caught up and the Body has settled, and show how far it is")
	return cmd
}

// fromAnother reports whether another member answered in place of the one that was asked.
func fromAnother(s *api.Status, homeKey string) bool {
	return slices.ContainsFunc(s.Members, func(m api.MemberStatus) bool { return m.Name == s.Host && m.Key != homeKey })
}

func showScreens(p *page, screens []api.Screen) {
	if len(screens) > 0 {
		p.line("\nSCREEN\tSTATE\tOFFERS\tSHOWS")
	}
	for _, s := range screens {
		state := "closed"
		if s.Open {
			state = "open, through " + s.Via
		}
		p.line("%s\t%s\t%s\t%s", s.Name, state, list(s.Offers), list(s.Shows))
	}
}

func showStatus(p *page, s *api.Status) {
	p.line("Body\t%.12s, as %s knows it", s.Body, cmp.Or(s.Host, "a former member"))
	if s.Ancestor != "" {
		p.line("Ancestor\t%.12s", s.Ancestor)
	}
	p.line("Plan\tepoch %d, with %s placed and %d refused", s.Epoch, counted(len(s.Placement), "component", "components"), len(s.Refused))
	if s.Majority {
		p.line("Majority\tyes, led by %s", s.Leader)
	} else {
		p.line("Majority\tNO: %s", s.Reason)
	}
	if len(s.Outgoing) > 0 {
		p.line("Holders\tchanging from %s to %s", list(s.Outgoing), list(s.Holders))
	}
	switch {
	case s.Survives == 1:
		p.line("Survives\tthe loss of 1 more holder%s", butWhatStops(s))
	case s.Survives > 1:
		p.line("Survives\tthe loss of %d more holders%s", s.Survives, butWhatStops(s))
	case s.Advice != "":
		p.line("Survives\tno loss: %s", s.Advice)
	}
	if s.DiskRisk != "" {
		p.line("One disk\t%s", s.DiskRisk)
	}
	if c := s.SealedCopy; c != nil {
		p.line("Sealed\tcopy on %s, %s; without the home, it opens with %s", c.On, c.State, cmp.Or(strings.Join(c.Keys, " or "), "no key"))
	}
	if s.SleepRisk != "" {
		p.line("Sleepers\t%s", s.SleepRisk)
	}
	if i := slices.IndexFunc(s.Members, func(m api.MemberStatus) bool { return m.Remote && !m.Blind }); i >= 0 {
		p.line("Privacy\t%s can read the Body's data; that ends at version 6, once backups have a key and the holders at home are up", s.Members[i].Name)
	}
	if len(s.Undecided) > 0 {
		p.line("Order\tin an outage, one source's paths can change places behind %s; bodyline check says how to mend that", list(s.Undecided))
	}
	if u := s.Upgrade; u != nil && len(u.WaitsFor) > 0 {
		p.line("Version\t%d; to reach %d, %s", s.Version, u.To, u.Advice)
	} else if s.Version != 0 {
		p.line("Version\t%d", s.Version)
	}
	showAddress(p, s.Address)
	if s.Disk != "" {
		p.line("Disk\t%s", s.Disk)
	}
	if s.Fetching > 0 {
		p.line("Fetching\t%s of saved values", size(s.Fetching))
	}
	if s.Copy != nil {
		p.line("Copying\t%s of about %s", size(s.Copy.Bytes), size(s.Copy.Total))
	}
	runs := map[string]int{}
	for _, host := range s.Placement {
		runs[host]++
	}
	p.line("\nMEMBER\tSTATE\tROLE\tRUNS\tVERSION\tOFFERS")
	for _, m := range s.Members {
		state := "down"
		if m.Up {
			state = "up"
		}
		if m.Sleeper {
			state += ", sleeper"
		}
		if m.Retiring {
			state += ", retiring"
		}
		if further := furtherThan(m.Log, logEnds(s)); len(further) > 0 {
			state += ", has less than " + list(further)
		}
		if m.Via != "" {
			state += ", through " + m.Via
		}
		if m.Disk != "" {
			state += ", disk " + m.Disk
		}
		if m.Remote {
			m.Role += ", remote"
		}
		if m.Blind {
			m.Role += ", blind"
		}
		if m.Declines {
			m.Role += ", declines to hold"
		}
		if !m.Up && !s.Majority {
			runs[m.Name] = 0 // the plan still names it, because nobody can make another
		}
		newest := "unknown"
		if m.Version != 0 {
			newest = fmt.Sprint(m.Version)
		}
		p.line("%s\t%s\t%s\t%d\t%s\t%s", m.Name, state, m.Role, runs[m.Name], newest, list(m.Offers))
	}
	for _, m := range s.Members {
		if m.Problem != "" || !m.Up && !s.Majority && len(m.Addrs) > 0 {
			p.line("Tried %s at %s", m.Name, cmp.Or(m.Problem, list(m.Addrs)+": no answer yet"))
		}
	}
	showScreens(p, s.Screens)
	showStops(p, s)
	// The lines above have the majority and the disk.
	rest := slices.DeleteFunc(slices.Clone(s.Troubles), func(t api.Trouble) bool { return t.Kind == api.NoMajority || t.Kind == api.BadDisk })
	if len(rest) > 0 {
		p.line("\nTROUBLE\tWHAT")
		p.troubles(rest, func(t api.Trouble) []any { return []any{t.Kind} })
	}
}

func (a *app) plan() *cobra.Command {
	return report(a, "plan", "Show where each component runs, and why", (*client.Client).Plan, func(p *page, plan *api.Plan) {
		p.line("Epoch %d, led by %s, over %s: %s", plan.Epoch, cmp.Or(plan.Leader, "nobody"), list(plan.Hosts), plan.Cause)
		p.line("\nCOMPONENT\tKIND\tHOST\tWHY")
		for _, c := range plan.Components {
			p.line("%s\t%s\t%s\t%s", c.Name, c.Kind, cmp.Or(c.Host, "REFUSED"), c.Why)
		}
	})
}

func (a *app) history() *cobra.Command {
	return report(a, "history", "List the Body's own joins, deploys and plans; for a history block, use `query`", (*client.Client).History, func(p *page, history *api.History) {
		var last uint64
		for _, r := range history.Records {
			if r.Height > last+1 {
				p.line("...\t\t\t\t%d older records are folded away, so this step cannot be checked", r.Height-last-1)
			}
			last = r.Height
			p.line("%d\t%s\t%.12s\t%s\t%s", r.Height, r.Time.Local().Format(time.DateTime), r.Hash, r.Kind, r.Summary)
		}
		p.line("Verified %d records of Body %.12s.", len(history.Records), history.Body)
	})
}

func (a *app) traffic() *cobra.Command {
	return report(a, "traffic", "Count what has passed through each component", (*client.Client).Traffic, func(p *page, traffic *api.Traffic) {
		p.line("COMPONENT\tIN\tOUT\tFAILED\tWAITING\tUNACKNOWLEDGED\tSTATE\tTIMERS")
		for _, name := range slices.Sorted(maps.Keys(traffic.Components)) {
			f := traffic.Components[name]
			p.line("%s\t%d\t%d\t%d\t%d\t%d\t%s\t%d", name, f.In, f.Out, f.Failed, f.Waiting, f.Unacknowledged, size(f.StateBytes), f.Timers)
		}
		p.line("State and backlog take %s.", size(traffic.StoredBytes))
	})
}
