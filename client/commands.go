package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/host/backup"
)

// Status reports what the client's own host knows. If that host does not answer, another
// member does, and Status.Host says which.
func (c *Client) Status(ctx context.Context) (*api.Status, error) {
	return fetch[api.Status](ctx, c, http.MethodGet, "/v1/status", nil)
}

// Plan reports where each component runs, and why.
func (c *Client) Plan(ctx context.Context) (*api.Plan, error) {
	return fetch[api.Plan](ctx, c, http.MethodGet, "/v1/plan", nil)
}

// History returns the continuity chain, after checking its hashes here.
func (c *Client) History(ctx context.Context) (*api.History, error) {
	history, err := fetch[api.History](ctx, c, http.MethodGet, "/v1/history", nil)
	if err != nil {
		return nil, err
	}
	c.mu.Lock()
	want := c.body
	c.mu.Unlock()
	if !strings.HasPrefix(history.Body, want) {
		return nil, fmt.Errorf("the history is of Body %s, not of %s", history.Body, want)
	}
	if err := history.Verify(); err != nil {
		return nil, err
	}
	return history, nil
}

// Losses reports readings that were lost and actions that are in doubt.
func (c *Client) Losses(ctx context.Context) (*api.Losses, error) {
	return fetch[api.Losses](ctx, c, http.MethodGet, "/v1/losses", nil)
}

// Traffic counts what has passed through each component.
func (c *Client) Traffic(ctx context.Context) (*api.Traffic, error) {
	return fetch[api.Traffic](ctx, c, http.MethodGet, "/v1/traffic", nil)
}

// Deploy checks a program and makes it the Body's. If that would discard saved data of a
// component that request.Discard does not name, it fails with the code "unconfirmed"; a dry run
// lists them.
func (c *Client) Deploy(ctx context.Context, request api.DeployRequest) (*api.Deployment, error) {
	return fetch[api.Deployment](ctx, c, http.MethodPost, "/v1/deploy", request)
}

// Invite makes a code with which one host can join. A ttl of 0 means the default.
func (c *Client) Invite(ctx context.Context, ttl time.Duration) (*api.Invitation, error) {
	return c.invite(ctx, ttl, api.InviteRequest{})
}

// InviteRemote is Invite for a remote holder. Unless the Invitation is Blind, its operator can read all the Body's data.
func (c *Client) InviteRemote(ctx context.Context, ttl time.Duration) (*api.Invitation, error) {
	return c.invite(ctx, ttl, api.InviteRequest{Remote: true})
}

func (c *Client) invite(ctx context.Context, ttl time.Duration, request api.InviteRequest) (*api.Invitation, error) {
	if ttl != 0 {
		request.TTL = ttl.String()
	}
	return fetch[api.Invitation](ctx, c, http.MethodPost, invitePath, request)
}

// Remove retires a member, and waits until it has left. Shrink accepts that fewer than three
// holders remain.
func (c *Client) Remove(ctx context.Context, name string, shrink bool) error {
	return c.post(ctx, "/v1/remove", api.Removal{Name: name, Shrink: shrink})
}

// Offer replaces what a member offers.
func (c *Client) Offer(ctx context.Context, name string, offers []string) error {
	return c.post(ctx, "/v1/offer", api.Offer{Name: name, Offers: append([]string{}, offers...)})
}

// EditOffers changes what a member offers now, and returns the result.
func (c *Client) EditOffers(ctx context.Context, change api.Offer) (*api.Offer, error) {
	return fetch[api.Offer](ctx, c, http.MethodPost, "/v1/offer", change)
}

// IssueToken makes a credential for a client. Its text cannot be shown again.
func (c *Client) IssueToken(ctx context.Context, name string, role api.Role) (*api.Token, error) {
	return c.Issue(ctx, api.Token{Name: name, Role: role})
}

// Issue is IssueToken for a token that may also name its inputs and outputs.
func (c *Client) Issue(ctx context.Context, token api.Token) (*api.Token, error) {
	return fetch[api.Token](ctx, c, http.MethodPost, "/v1/tokens", token)
}

// RevokeToken ends a token, and the streams that were opened with it.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	return c.post(ctx, "/v1/tokens/revoke", api.Token{Name: name})
}

// Tokens lists the names and roles of the tokens.
func (c *Client) Tokens(ctx context.Context) ([]api.Token, error) {
	var tokens []api.Token
	err := c.request(ctx, anyMember, http.MethodGet, "/v1/tokens", nil, decodeInto(&tokens))
	return tokens, err
}

// Settle decides values that are in doubt.
func (c *Client) Settle(ctx context.Context, settlement api.Settlement) error {
	return c.post(ctx, "/v1/settle", settlement)
}

// Settings returns the Body's settings.
func (c *Client) Settings(ctx context.Context) (*api.Settings, error) {
	return fetch[api.Settings](ctx, c, http.MethodGet, "/v1/settings", nil)
}

// Set changes settings, and returns them all.
func (c *Client) Set(ctx context.Context, change api.SettingsChange) (*api.Settings, error) {
	return fetch[api.Settings](ctx, c, http.MethodPost, "/v1/settings", change)
}

// Backup writes everything that the Body has saved, from a member that keeps the log. It fails
// unless what it wrote is whole. In the folder of a remote holder that cannot read, it writes that one's sealed copy.
func (c *Client) Backup(ctx context.Context, w io.Writer) error {
	_, err := c.BackupCounting(ctx, w)
	return err
}

// BackupCounting is Backup, and also says how many large values a sealed copy leaves out, because they are damaged or have come only in part.
func (c *Client) BackupCounting(ctx context.Context, w io.Writer) (leftOut int, _ error) {
	path := "/v1/backup"
	if c.blind {
		path = "/v1/host/sealed"
	}
	err := c.request(ctx, anyMember, http.MethodGet, path, nil, func(r io.Reader) error {
		leftOut, _ = strconv.Atoi(r.(answer).header.Get(api.LeftOutHeader))
		return backup.Check(io.TeeReader(r, w))
	})
	return leftOut, err
}

// Forgo lets the Body's upgrade go on without a member that is away. That member then takes no part until it is upgraded too.
func (c *Client) Forgo(ctx context.Context, member string) error {
	return c.request(ctx, anyMember, http.MethodPost, "/v1/forgo", api.Forgo{Name: member}, nil)
}

// Vouch tells the client's own host that its files only changed owner, and that no rebooted
// host in its reach was restored or cloned from an image.
func (c *Client) Vouch(ctx context.Context) error { return c.VouchWithout(ctx) }

// VouchWithout is Vouch with the owner's word that some members are switched off, or have restarted.
// That is asked for if one was running when a rebooted holder shut down, and is now out of reach.
func (c *Client) VouchWithout(ctx context.Context, off ...string) error {
	who := homeOnly
	if c.home == (target{}) {
		who = anyMember
	}
	return c.request(ctx, who, http.MethodPost, "/v1/vouch", api.Vouch{Off: off}, nil)
}

// Found makes the running host in Options.Dir the founder of one more Body.
func (c *Client) Found(ctx context.Context, enrolment api.Enrolment) (*api.Membership, error) {
	return c.enrol(ctx, "/v1/host/init", enrolment)
}

// Join makes the running host in Options.Dir a member of the Body that enrolment.Code is for.
func (c *Client) Join(ctx context.Context, enrolment api.Enrolment) (*api.Membership, error) {
	return c.enrol(ctx, "/v1/host/join", enrolment)
}

// Recover makes the running host in Options.Dir the founder of a new Body that starts from a backup.
func (c *Client) Recover(ctx context.Context, enrolment api.Enrolment, path string) (*api.Membership, error) {
	return c.enrol(ctx, "/v1/host/recover", api.Recovery{Enrolment: enrolment, Backup: path})
}

func (c *Client) enrol(ctx context.Context, path string, request any) (*api.Membership, error) {
	membership := new(api.Membership)
	if err := c.request(ctx, hostItself, http.MethodPost, path, request, decodeInto(membership)); err != nil {
		return nil, err
	}
	return membership, nil
}

// Apply shows an invite to its inviter, proving the joiner's key, and returns the Body as it is
// with the joiner in it. An application that OnlyAsks enrols nobody, except at an inviter of format 4.
func Apply(ctx context.Context, certificate tls.Certificate, invite api.Invite, application api.Application,
	dial func(context.Context, string) (net.Conn, error),
) (*api.Welcome, error) {
	application.Version = version.Newest
	welcome, err := apply(ctx, certificate, invite, application, dial)
	if isRejected(err) {
		// An inviter that can read an application with a version gets as far as denying one for no Body.
		invite.Body = ident.Body{}
		if _, probed := apply(ctx, certificate, invite, api.Application{Version: version.Newest}, dial); isRejected(probed) {
			return nil, api.ErrOtherVersion
		}
	}
	if err == nil && welcome.Body != invite.Body {
		return nil, fmt.Errorf("the inviter answered for Body %s, not %s", welcome.Body.Short(), invite.Body.Short())
	}
	return welcome, err
}

func apply(ctx context.Context, certificate tls.Certificate, invite api.Invite, application api.Application,
	dial func(context.Context, string) (net.Conn, error),
) (*api.Welcome, error) {
	c := newClient(Options{Body: invite.Body.String(), Dial: dial})
	defer c.Close()
	c.certificate = &certificate
	c.members = []api.Contact{{Key: invite.Inviter, Addrs: invite.Addrs}}
	path := fmt.Sprintf("/v1/join?only_ask=%v&sleeps=%v&holders=%s", application.OnlyAsks, application.Sleeps, url.QueryEscape(application.Holders))
	return fetch[api.Welcome](ctx, c, http.MethodPost, path, application)
}

func isRejected(err error) bool {
	failure, ok := errors.AsType[*api.Error](err)
	return ok && failure.Code == service.Rejected
}
