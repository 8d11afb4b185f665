package host

import (
	"net/netip"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/host/allow"
)

// mayDial fails unless the host may look for a Body's member at an address.
func (h *Host) mayDial(id ident.Body, name string, addr netip.AddrPort) error {
	b := h.Body(id)
	if b == nil {
		return errNotJoined(id)
	}
	if a := b.Allowance(); a.DialsAnywhere() || a.Dials(name, addr, ownNetworks()) {
		return nil
	}
	return b.Resources().denial(nil, "look for a member there", "allow network")
}

// meet notes that a member has proved to be at an address. It may block.
func (b *Body) meet(at netip.Addr) {
	circle := allow.Near(ownNetworks()).CircleOf(at)
	if known := b.Allowance().Members; allow.Nearest(known, circle) == known {
		return
	}
	err := b.Resources().Allow(func(a *allow.Allowance) error {
		a.Members = allow.Nearest(a.Members, circle)
		return nil
	})
	if err != nil {
		b.logger.Warn("cannot note where a member was met", "error", err)
	}
	b.Review()
}

// circleOf is how near the other members are said to be. A name may lead anywhere.
func circleOf(view *ledger.View, self ident.Key) allow.Circle {
	circle, near := allow.Internet, allow.Near(ownNetworks())
	for _, member := range view.Members {
		if member.Key == self {
			continue
		}
		for _, text := range member.Addrs {
			addr, err := netip.ParseAddrPort(text)
			if err != nil {
				return allow.Machine
			}
			circle = allow.Nearest(circle, near.CircleOf(addr.Addr()))
		}
	}
	return circle
}
