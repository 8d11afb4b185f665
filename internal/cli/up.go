package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

// formLimit bounds the wait for the hosts of `up` to become one Body.
const formLimit = 2 * time.Minute

// cluster is the hosts of `up`, and the line that it prints.
type cluster struct {
	Body  string   `json:"body"`
	Hosts []*child `json:"hosts"`
}

func (a *app) up() *cobra.Command {
	var count int
	var discard []string
	cmd := &cobra.Command{
		Use: "up [PROGRAM]", Short: "Run several hosts on this machine as one Body, with a program or a demo", Args: takes(0, 1),
		Long: "Up starts host processes on loopback, in DIR/host1, DIR/host2 and so on, and stays in the foreground.\n" +
			"It does not restart a host that dies. Run again on the same folder, it resumes the same Body.",
		ValidArgsFunction: completePrograms,
		RunE: func(cmd *cobra.Command, args []string) error {
			var program *api.DeployRequest
			if len(args) > 0 {
				request, _, err := a.readProgram(args[0])
				if err != nil {
					return err
				}
				program, request.Discard = &request, discard
			}
			dir, err := filepath.Abs(a.folderGiven())
			if err == nil {
				count, err = countHosts(dir, count, cmd.Flags().Changed("hosts"))
			}
			if err != nil {
				return err
			}
			err = a.runCluster(cmd.Context(), dir, count, program)
			if cmd.Context().Err() != nil {
				return nil
			}
			return err
		},
	}
	cmd.Flags().IntVar(&count, "hosts", 5, "how many `hosts` to run")
	discardFlag(cmd, &discard)
	return cmd
}

// countHosts reconciles --hosts with those that dir has from an earlier run.
func countHosts(dir string, wanted int, explicit bool) (int, error) {
	if wanted < 1 || wanted > shape.MaxMembers {
		return 0, usagef("--hosts must be from 1 to %d, the most members that a Body can have", shape.MaxMembers)
	}
	existing := 0
	for i := range shape.MaxMembers {
		if path := filepath.Join(dir, hostName(i)); host.Running(path) {
			return 0, fmt.Errorf("a host is already running in %s", path)
		} else if isHost(path) {
			existing = i + 1
		}
	}
	switch {
	case existing > 0 && !explicit:
		return existing, nil
	case wanted < existing:
		return 0, usagef("%s has a Body of %d hosts; leave out --hosts, or use another --dir", dir, existing)
	}
	return wanted, nil
}

func (a *app) runCluster(ctx context.Context, dir string, count int, program *api.DeployRequest) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	k := &cluster{Body: a.body}
	defer func() { stopAll(k.Hosts) }()
	for i := range count {
		c, err := spawn(dir, i)
		if err != nil {
			return err
		}
		k.Hosts = append(k.Hosts, c)
	}
	status, err := k.form(ctx, program)
	if err != nil {
		return err
	}
	if err := a.print(k, func(p *page) { k.show(ctx, p, status) }); err != nil {
		return err
	}
	if a.json {
		<-ctx.Done()
		return nil
	}
	return k.narrate(ctx, status, program == nil && status.Program == demoName)
}

// form makes the hosts one Body with a program, and returns once its plan is live on all of them.
// Without a program it keeps the one that the Body has, or else deploys the demo.
func (k *cluster) form(ctx context.Context, program *api.DeployRequest) (*api.Status, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, formLimit, fmt.Errorf("the Body was not ready within %v", formLimit))
	defer cancel()
	for _, c := range k.Hosts {
		if err := c.awaitServing(ctx); err != nil {
			return nil, err
		}
	}
	if err := k.enrol(ctx); err != nil {
		return nil, err
	}
	// Deploying last lets the first plan choose among all the hosts.
	status, err := k.awaitReady(ctx)
	if err != nil || program == nil && len(status.Placement)+len(status.Refused) > 0 {
		return status, err
	}
	if program == nil {
		program = &api.DeployRequest{Filename: "demo.hcl", Source: demoSource}
	}
	err = k.host(status.Host).with(k.Body, func(c *client.Client) error {
		_, err := c.Deploy(ctx, *program)
		return withDiscardHint(err)
	})
	if err != nil {
		return nil, err
	}
	return k.awaitReady(ctx)
}

// sortOut returns the hosts that belong to no Body, and the one that should invite them, if any. That is the
// member with the newest View, since a host that was removed while it was stopped does not know so.
func (k *cluster) sortOut() (strangers []*child, inviter *child, _ error) {
	var newest uint64
	for _, c := range k.Hosts {
		identity, err := hostdir.Require(c.Dir)
		if err != nil {
			return nil, nil, err
		}
		if len(identity.Views) == 0 {
			strangers = append(strangers, c)
			continue
		}
		view, err := hostdir.Pick(identity.Views, k.Body)
		switch {
		case err != nil && inviter == nil:
			return nil, nil, err
		case err != nil: // it is in other Bodies only
		case view.MemberByKey(identity.Key) != nil && view.Height > newest:
			inviter, newest, k.Body = c, view.Height, view.Body.String()
		case inviter == nil: // it has been removed, but no other Body may be founded beside its own
			inviter, k.Body = c, view.Body.String()
		}
	}
	return strangers, inviter, nil
}

// enrol has the hosts that belong to no Body join that of the others, or found one.
func (k *cluster) enrol(ctx context.Context) error {
	strangers, member, err := k.sortOut()
	if err != nil {
		return err
	}
	for _, c := range strangers {
		enrolment, enrol := api.Enrolment{Name: c.Name, Offers: c.Offers, Holders: "three"}, (*client.Client).Found
		if member == nil {
			member = c
		} else {
			enrol = (*client.Client).Join
			if err := member.with(k.Body, func(inviter *client.Client) error { return inviteInto(ctx, inviter, &enrolment) }); err != nil {
				return err
			}
		}
		err := c.with("", func(joiner *client.Client) error {
			membership, err := enrol(joiner, ctx, enrolment)
			if err == nil {
				k.Body = membership.Body
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func inviteInto(ctx context.Context, inviter *client.Client, enrolment *api.Enrolment) error {
	invitation, err := inviter.Invite(ctx, formLimit)
	if err == nil {
		enrolment.Code = invitation.Code
	}
	return err
}

func (k *cluster) awaitReady(ctx context.Context) (*api.Status, error) {
	for {
		for _, c := range k.Hosts {
			if !c.alive() {
				return nil, c.obituary()
			}
		}
		status, obstacle := k.ready(ctx)
		if obstacle == nil {
			return status, nil
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", context.Cause(ctx), obstacle)
		case <-time.After(25 * time.Millisecond):
		}
	}
}

// ready returns the status that all the hosts agree on, or what stands in the way.
func (k *cluster) ready(ctx context.Context) (agreed *api.Status, obstacle error) {
	for _, c := range k.Hosts {
		if agreed != nil && !slices.ContainsFunc(agreed.Members, func(m api.MemberStatus) bool { return m.Name == c.Name }) {
			continue // It has been removed.
		}
		obstacle = c.with(k.Body, func(asked *client.Client) error {
			status, err := asked.Status(ctx)
			switch {
			case err != nil:
				return err
			case status.Host == "":
				return nil
			case !status.Majority:
				return errors.New(status.Reason)
			case status.Host != c.Name || !status.Settled || agreed != nil && status.Epoch != agreed.Epoch || k.awaits(status):
				return errors.New("the plan and the holders have not settled")
			}
			agreed = status
			return nil
		})
		if obstacle != nil {
			return nil, obstacle
		}
	}
	if agreed == nil {
		return nil, errors.New("all the hosts have been removed from the Body")
	}
	return agreed, nil
}

// awaits reports whether one of our hosts is a member that is not yet up.
func (k *cluster) awaits(status *api.Status) bool {
	return slices.ContainsFunc(status.Members, func(m api.MemberStatus) bool { return !m.Up && k.host(m.Name) != nil })
}

func (k *cluster) host(name string) *child {
	if i := slices.IndexFunc(k.Hosts, func(c *child) bool { return c.Name == name }); i >= 0 {
		return k.Hosts[i]
	}
	return nil
}
