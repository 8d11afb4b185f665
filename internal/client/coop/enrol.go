package coop

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/client/ashost"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/relay"
)

// inviteLife is short, since an enrolment that is interrupted leaves its invite with the co-op.
const inviteLife = time.Minute

// Enrolling is a household's side of an enrolment, on one of its running hosts.
type Enrolling struct {
	Code api.CoopCode
	Host *hostdir.Identity
	Body ident.Body
	// Holder is the name that the co-op gets as a member.
	Holder string
	// BackupKey is given the Body's public backup key, if it has one. It returns one whose private half is safely stored.
	BackupKey func(present string) (string, error)
}

// Enrolled is what came of it.
type Enrolled struct {
	Name      string    `json:"name"`
	Relay     string    `json:"relay"`
	Holder    string    `json:"holder"`
	BackupKey string    `json:"backup_key"`
	Operator  ident.Key `json:"operator,omitzero"`
}

// Run does whatever is missing, and keeps no note of its own, so it can be stopped anywhere and run again.
// The key comes first, so that the co-op never has a copy that the household cannot open.
func (e Enrolling) Run(ctx context.Context) (*Enrolled, error) {
	owner := ashost.Connect(e.Host, e.Body.String())
	defer owner.Close()
	status, err := owner.Status(ctx)
	if err != nil {
		return nil, err
	}
	seated, err := e.seat(status)
	if err != nil {
		return nil, err
	}
	offer, err := e.ask(ctx, api.HomeRequest{})
	if err != nil {
		return nil, err
	}
	if offer.Done && !seated {
		return nil, errors.New("this Body has left the co-op since it used that code; ask for another")
	}
	relays, err := withRelay(ctx, owner, offer.Relay)
	if err != nil {
		return nil, err
	}
	result := &Enrolled{Name: e.Code.Name, Relay: offer.Relay, Holder: e.Holder, Operator: offer.Operator}
	if result.BackupKey, err = e.setBackupKey(ctx, owner); err != nil {
		return nil, err
	}
	line, err := e.openLine(ctx, owner, relays, offer.Relay)
	if err != nil {
		return nil, err
	}
	if !offer.Done {
		if err := e.invite(ctx, owner, line, seated); err != nil {
			return nil, err
		}
	}
	return result, e.awaitHolder(ctx, owner)
}

// seat reports whether the co-op is a member already, and then takes up its name. It refuses a Body that cannot have it.
func (e *Enrolling) seat(status *api.Status) (seated bool, _ error) {
	if status.Version < version.Oldest { // The co-op could read such a Body.
		return false, version.TooOld{Has: status.Version}
	}
	for _, m := range status.Members {
		switch same := m.Key == e.Code.Holder.String(); {
		case same && m.Remote && !m.Retiring:
			e.Holder = m.Name
			return true, nil
		case same || m.Remote:
			return false, fmt.Errorf("%s is in the co-op's place; run `bodyline remove %[1]s` first, and wait until it has gone", m.Name)
		}
	}
	if slices.ContainsFunc(status.Members, func(m api.MemberStatus) bool { return m.Name == e.Holder }) {
		return false, fmt.Errorf("a member is named %s already; give the co-op another --name", e.Holder)
	}
	return false, nil
}

func (e *Enrolling) ask(ctx context.Context, request api.HomeRequest) (*api.HomeAnswer, error) {
	holder := client.WithKey(&e.Host.Certificate, "", api.Contact{Key: e.Code.Holder, Addrs: e.Code.Addrs})
	defer holder.Close()
	request.Name, request.Secret, request.Body = e.Code.Name, e.Code.Secret, e.Body
	answer, err := holder.EnrolHome(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("the co-op: %w", err)
	}
	return answer, nil
}

// withRelay lists the Body's relays, and the co-op's. That takes the place of one with another key at its address, which has been replaced.
func withRelay(ctx context.Context, owner *client.Client, coops string) ([]string, error) {
	present, err := owner.Relays(ctx)
	if err != nil {
		return nil, err
	}
	offered, err := relay.Parse(coops)
	if err != nil || len(offered) != 1 {
		return nil, fmt.Errorf("the co-op names no usable relay: %q", coops)
	}
	var all []string
	for _, r := range present.Relays {
		if named, _ := relay.Parse(r.Relay); r.Relay == coops || len(named) != 1 || named[0].Addr != offered[0].Addr {
			all = append(all, r.Relay)
		}
	}
	if !slices.Contains(all, coops) {
		all = append(all, coops)
	}
	if len(all) > relay.MaxRelays {
		return nil, fmt.Errorf("the Body names %d other relays; give one up with `bodyline set relay`", relay.MaxRelays)
	}
	return all, nil
}

func (e *Enrolling) setBackupKey(ctx context.Context, owner *client.Client) (string, error) {
	settings, err := owner.Settings(ctx)
	if err != nil {
		return "", err
	}
	key, err := e.BackupKey(settings.BackupKey)
	if err == nil && key != settings.BackupKey {
		_, err = owner.Set(ctx, api.SettingsChange{BackupKey: &key})
	}
	return key, err
}

// openLine returns this host's address at the co-op's relay, once that serves it.
func (e *Enrolling) openLine(ctx context.Context, owner *client.Client, relays []string, coops string) (addr string, _ error) {
	found, err := owner.SetRelays(ctx, relays...)
	if err != nil {
		return "", err
	}
	for admitted := ""; ; {
		i := slices.IndexFunc(found.Relays, func(r api.RelayStatus) bool { return r.Relay == coops })
		if i < 0 {
			return "", errors.New("the Body's relays were changed meanwhile")
		}
		line := found.Relays[i]
		if line.Home != admitted {
			if _, err := e.ask(ctx, api.HomeRequest{Home: line.Home}); err != nil {
				return "", err
			}
			admitted = line.Home
		}
		if line.Up {
			return line.Addr, nil
		}
		if err = pause(ctx); err == nil {
			found, err = owner.Relays(ctx)
		}
		if err != nil {
			return "", fmt.Errorf("%w, while the co-op's relay does not serve this host: %s", err, line.Problem)
		}
	}
}

// invite has the co-op join. One that the Body lists already needs no invite, but may not have heard of its place.
func (e *Enrolling) invite(ctx context.Context, owner *client.Client, addr string, seated bool) error {
	invite := api.Invite{Body: e.Body, Inviter: e.Host.Key, Secret: api.NewSecret()}
	if !seated {
		made, err := owner.InviteRemote(ctx, inviteLife)
		if err != nil {
			return err
		}
		if invite, err = api.ParseInvite(made.Code); err != nil {
			return err
		}
	}
	invite.Addrs = []string{addr}
	_, err := e.ask(ctx, api.HomeRequest{Invite: invite.Code(), Holder: e.Holder})
	return err
}

// awaitHolder returns once the Body is in touch with its new member.
func (e *Enrolling) awaitHolder(ctx context.Context, owner *client.Client) error {
	for {
		status, err := owner.Status(ctx)
		if err != nil || slices.ContainsFunc(status.Members, func(m api.MemberStatus) bool { return m.Name == e.Holder && m.Up }) {
			return err
		}
		if err := pause(ctx); err != nil {
			return fmt.Errorf("%w, since the co-op has joined but is not in touch", err)
		}
	}
}

func pause(ctx context.Context) error {
	select {
	case <-time.After(50 * time.Millisecond):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
