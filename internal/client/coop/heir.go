package coop

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	"github.com/hearthnet/bodyline/internal/client/ashost"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

// Heir is a running host on this machine. It joins as Name, or keeps the name that it has in a Body.
type Heir struct {
	Dir      string
	Identity *hostdir.Identity
	Name     string
}

func (h *Heir) contact() api.Contact {
	return api.Contact{Key: h.Identity.Key, Addrs: []string{h.Identity.Local}}
}

// bequeath returns the Body with the heir in it, once that is at work there and offers what the old host did.
// Any step may have been done before, or have been cut short.
func (o *Operator) bequeath(ctx context.Context, s Swap, b Body, old api.MemberSummary) (_ Body, remark string, err error) {
	switch {
	case b.Remote == nil:
	case b.Remote.Key == old.Key: // The heir would get a member's rights, which the old host never had.
		return b, "", fmt.Errorf("%s is its remote holder; revoke it, and have the new host join with a code from `bodyline invite --remote`", old.Name)
	case b.Remote.Key == s.Heir.Identity.Key:
		return b, "", fmt.Errorf("the new host is its remote holder, and cannot take the place of %s too", old.Name)
	}
	offers, withheld := inheritance(old)
	if len(withheld) > 0 {
		remark = fmt.Sprintf("without %s, which %s was not seen to allow", strings.Join(withheld, ", "), old.Name)
	}
	name, listed := s.Heir.Name, b.member(s.Heir.Identity.Key)
	if listed != nil {
		name = listed.Name
	}
	c, heir := o.connect(b, old.Key), ashost.Connect(s.Heir.Identity, b.Body)
	defer c.Close()
	defer heir.Close()
	// A Body lists a joiner before the joiner knows, so even one that is listed joins again.
	invite, err := c.Invite(ctx, s.Timeout+time.Minute)
	if err != nil {
		return b, "", err
	}
	if _, err = heir.Join(ctx, api.Enrolment{Code: invite.Code, Name: name, Offers: offers, Rank: rankOf(old)}); err != nil || listed != nil {
		err = errors.Join(err, c.RevokeInvite(ctx, invite.ID)) // It was not used up.
	}
	if err == nil && listed != nil {
		err = s.Heir.offer(ctx, heir, c, b, api.Offer{Name: name, Add: offers})
	}
	if err == nil {
		err = awaitHeir(ctx, heir, name)
	}
	if listed == nil {
		b.Members = append(slices.Clone(b.Members), api.MemberSummary{Contact: s.Heir.contact(), Up: true})
	}
	return b, remark, err
}

// inheritance leaves out commands, which only the new host's operator may allow, and what a token
// has put in the Body's record against the old host's will.
func inheritance(old api.MemberSummary) (offers, withheld []string) {
	for _, offer := range old.Offers {
		switch {
		case offer == allow.Exec:
		case old.Consent == nil || old.Consent.Open || slices.Contains(old.Consent.Capabilities, offer):
			offers = append(offers, offer)
		default:
			withheld = append(withheld, offer)
		}
	}
	return offers, withheld
}

// rankOf is the Body's place on the old host. If that never said, no Body is first on a guess, and none loses a stand-in.
func rankOf(old api.MemberSummary) *allow.Rank {
	if old.Consent != nil && old.Consent.Rank != nil {
		return old.Consent.Rank
	}
	return &allow.Rank{First: old.Consent != nil && old.Consent.Open, StandsIn: old.Holds}
}

// offer does for a host that is a member already what a join does for a new one.
func (h *Heir) offer(ctx context.Context, heir, others *client.Client, b Body, change api.Offer) error {
	var id ident.Body
	if err := id.UnmarshalText([]byte(b.Body)); err != nil || len(change.Add) == 0 {
		return err
	}
	resources, err := host.ResourcesOf(h.Dir, id)
	if err == nil {
		err = resources.Allow(func(a *allow.Allowance) error {
			a.Capabilities = allow.With(a.Capabilities, change.Add...)
			return nil
		})
	}
	if err == nil {
		err = heir.Review(ctx)
	}
	if err == nil {
		_, err = others.EditOffers(ctx, change)
	}
	return err
}

func awaitHeir(ctx context.Context, heir *client.Client, name string) error {
	for {
		if status, err := heir.Status(ctx); err == nil && status.Majority && status.Host == name {
			return heirsDisk(status)
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s has joined, but is not in touch with the Body: %w", name, context.Cause(ctx))
		case <-time.After(50 * time.Millisecond):
		}
	}
}

// heirsDisk keeps a host that cannot store the Body from replacing one that can.
func heirsDisk(status *api.Status) error {
	for _, m := range status.Members {
		if m.Name == status.Host && slices.Contains(m.Offers, view.Storage) && slices.Contains(cannotStore, msg.Disk(m.Disk)) {
			return fmt.Errorf("%s has joined, but its disk is %s", m.Name, m.Disk)
		}
	}
	return nil
}

var cannotStore = []msg.Disk{msg.DiskNearlyFull, msg.DiskFull, msg.DiskTooSmall, msg.DiskBroken}
