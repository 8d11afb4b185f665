package allow

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/hearthnet/bodyline/internal/lang/pattern"
)

// Public is the network rule for the internet, without this machine and the networks around it.
const Public = "public"

var (
	hostName = pattern.Lazy(`^[\pL\pN_][\pL\pN_.-]*$`)
	// inner holds the ranges that netip counts as global, though they lead to a provider's or an
	// overlay's own machines, or stand for another address.
	inner = []netip.Prefix{
		netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("198.18.0.0/15"),
		netip.MustParsePrefix("64:ff9b::/32"), netip.MustParsePrefix("2002::/16"),
	}
	// Nobody outside the operator's network decides what names with these endings stand for.
	localEndings = []string{".local", ".lan", ".home.arpa", ".internal", ".localhost"}
)

// splitRule returns port 0 for a rule about every port.
func splitRule(rule string) (place string, port uint16, ok bool) {
	place, digits, err := net.SplitHostPort(rule)
	if err != nil {
		return rule, 0, true
	}
	number, err := strconv.ParseUint(digits, 10, 16)
	return place, uint16(number), err == nil && number != 0
}

// CheckRule accepts any, public, a name, an address or a range, each with or without a port.
func CheckRule(rule string) error {
	place, _, ok := splitRule(rule)
	_, notAddress := netip.ParseAddr(place)
	_, notRange := netip.ParsePrefix(place)
	if !ok || notAddress != nil && notRange != nil && !hostName().MatchString(place) {
		return fmt.Errorf("%q is no network rule: give any, public, a name, an address or a range, as in hub.local:1883 or 192.168.1.0/24", rule)
	}
	return nil
}

// Near holds the addresses of this machine, each with the length of its network's prefix.
type Near []netip.Prefix

// Reaches reports whether a rule lets the Body connect to addr, which it has found under name.
// A name in the public DNS counts only for a public address, since its owner can point it anywhere.
func (a *Allowance) Reaches(name string, addr netip.AddrPort, near Near) bool {
	ip := bare(addr.Addr())
	return slices.ContainsFunc(a.Network, func(rule string) bool {
		place, port, ok := splitRule(rule)
		if !ok || port != 0 && port != addr.Port() {
			return false
		}
		if one, err := netip.ParseAddr(place); err == nil {
			return bare(one) == ip
		}
		if many, err := netip.ParsePrefix(place); err == nil {
			return many.Contains(ip)
		}
		switch place {
		case Any:
			return true
		case Public:
			return near.IsPublic(ip)
		}
		return plain(place) == plain(name) && near.standsFor(name, ip)
	})
}

// RuleFor returns the narrowest rule that lets a Body connect to addr under name again.
func RuleFor(name string, addr netip.AddrPort, near Near) string {
	ip := bare(addr.Addr())
	if name = plain(name); name == Any || name == Public || !hostName().MatchString(name) || !near.standsFor(name, ip) {
		name = ip.String()
	}
	return net.JoinHostPort(name, strconv.Itoa(int(addr.Port())))
}

func (n Near) standsFor(name string, ip netip.Addr) bool { return n.IsPublic(ip) || isLocalName(name) }

func isLocalName(name string) bool {
	name = plain(name)
	return !strings.Contains(name, ".") ||
		slices.ContainsFunc(localEndings, func(ending string) bool { return strings.HasSuffix(name, ending) })
}

// An IPv6 address tells neither the length of its network's prefix, if it came by DHCPv6, nor that of its home's.
// These are the shortest in use.
const networkBits, homeBits = 64, 48

// IsPublic reports whether an address lies outside both the private ranges and the homes that these networks are in.
func (n Near) IsPublic(ip netip.Addr) bool { return n.isOutside(ip, homeBits) }

func (n Near) isOutside(ip netip.Addr, siteBits int) bool {
	return ip.IsGlobalUnicast() && !ip.IsPrivate() && !slices.ContainsFunc(slices.Concat(inner, n), func(p netip.Prefix) bool {
		if p.Addr().Is6() {
			p = netip.PrefixFrom(p.Addr(), min(p.Bits(), siteBits))
		}
		return p.Contains(ip)
	})
}

func bare(ip netip.Addr) netip.Addr { return ip.Unmap().WithZone("") }

func plain(name string) string { return strings.ToLower(strings.TrimSuffix(name, ".")) }
