package host

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/host/mdns"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// A later Body writes its own invites and list of members, so a join takes a private address from those only if
// the operator has allowed it beforehand. See journal/bugs/peers-bypass-network-rules.md.

// membersAtVariable has the rules that count for every join, in the host's environment.
const membersAtVariable = "BODYLINE_MEMBERS_AT"

// A Search says where one join may look for members.
type Search struct{ allowed allow.Allowance }

// Search takes the Body whose allowance the join will start from.
func (h *Host) Search(id ident.Body, terms Terms) (Search, error) {
	var a allow.Allowance
	if b := h.Body(id); b != nil {
		a = *b.Allowance()
	}
	a.Open = a.Open || comesFirst(h.unsortedBodies(), terms.Rank)
	for _, rule := range terms.rules() {
		if err := allow.CheckRule(rule); err != nil {
			return Search{}, fmt.Errorf("in --members-at or $%s, %w", membersAtVariable, err)
		}
	}
	return terms.search(a), nil
}

func (t Terms) rules() []string {
	return slices.Concat(t.MembersAt, strings.Fields(strings.ReplaceAll(os.Getenv(membersAtVariable), ",", " ")))
}

func (t Terms) search(a allow.Allowance) Search {
	a.Network = slices.Concat(a.Network, t.rules())
	return Search{a}
}

// noteMembers lets the host go on dialling the addresses in a view that the terms allow.
func (t Terms) noteMembers(a *allow.Allowance, v *view.View, self ident.Key) {
	a.NoteMembers(slices.DeleteFunc(othersAddrs(v, self), t.search(*a).bars)...)
}

// Barred returns those of the addresses that will not be dialled. For one that leads through a relay, it has the relay's.
func (s Search) Barred(addrs []string) (barred []string) {
	for _, addr := range addrs {
		if place, _ := relay.Route(addr); s.bars(place) {
			barred = allow.With(barred, place)
		}
	}
	return barred
}

// BarsAll reports whether that leaves none.
func (s Search) BarsAll(addrs []string) bool {
	return len(addrs) > 0 && !slices.ContainsFunc(addrs, func(addr string) bool { return s.Barred([]string{addr}) == nil })
}

func (s Search) bars(addr string) bool { return s.allowed.Bars(addr, ownNetworks()) }

// Dial judges the address that a name leads to.
func (s Search) Dial(ctx context.Context, addr string) (net.Conn, error) {
	name, _, _ := net.SplitHostPort(addr)
	check := func(_, resolved string, _ syscall.RawConn) error {
		at, err := netip.ParseAddrPort(resolved)
		if err == nil && !s.allowed.Dials(name, at, ownNetworks()) {
			return fmt.Errorf("%w; give --members-at %s if it is the inviter's", transport.ErrBarred, at)
		}
		return err
	}
	return mdns.Dial(ctx, &net.Dialer{Control: check}, addr)
}

// Undialled lists the addresses of a view's other members and relays that the host will not dial.
func (b *Body) Undialled(v *view.View) []string {
	return Search{*b.Allowance()}.Barred(othersAddrs(v, b.host.Key()))
}
