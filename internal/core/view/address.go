package view

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
)

// HomeVersion is the first that saves Settings.Home.
const HomeVersion = 7

// Address is where devices find the Body, whichever hosts are up. It is zero if there is none.
type Address struct {
	// IP is an IPv4 address with the length of its network, such as 192.168.1.50/24. It may be empty.
	IP string `json:"ip,omitempty"`
	// Name ends in .local.
	Name string `json:"name,omitempty"`
}

// Address is the one at which the Body serves. A held Body has none, since its ancestor may still serve at that of its settings.
func (v *View) Address() Address {
	if v.Held {
		return Address{}
	}
	return v.Settings.Address
}

// String is what ParseAddress took, or is empty for none.
func (a Address) String() string {
	if a.IP == "" && a.Name != "" {
		return "local"
	}
	return a.IP
}

// Prefix is IP, or is invalid if there is none.
func (a Address) Prefix() netip.Prefix {
	prefix, _ := netip.ParsePrefix(a.IP)
	return prefix
}

// ParseAddress reads what an owner has typed: an IP address with its network, "local" for only a name, or "none".
func (v *View) ParseAddress(text string) (Address, error) {
	a := Address{Name: v.Settings.Address.Name}
	if a.Name == "" { // It is stored, so that a Body which is recovered keeps it.
		a.Name = fmt.Sprintf("bodyline-%.6s.local", v.Body)
	}
	switch text {
	case "none":
		return Address{}, nil
	case "local":
		return a, nil
	}
	prefix, err := netip.ParsePrefix(text)
	bare, _ := netip.ParseAddr(text)
	switch ip := prefix.Addr(); {
	case ip.Is6() || bare.Is6():
		return a, errors.New("only an IPv4 address can follow the hosts, not an IPv6 one")
	case bare.Is4():
		return a, fmt.Errorf("give the length of the network too, such as %s/24", bare)
	case err != nil:
		return a, fmt.Errorf("give a free address of your network such as 192.168.1.50/24, or local or none, not %q", text)
	case !ip.IsGlobalUnicast() || prefix.Bits() < 8 || prefix.Bits() > 30:
		return a, fmt.Errorf("%s is no address on a local network", text)
	case ip == prefix.Masked().Addr() || !prefix.Contains(ip.Next()):
		return a, fmt.Errorf("%s is the first or last address of its network, which no device may have", ip)
	}
	for _, m := range v.Members {
		if slices.ContainsFunc(m.Addrs, func(addr string) bool { at, _ := netip.ParseAddrPort(addr); return at.Addr() == prefix.Addr() }) {
			return a, fmt.Errorf("%s is %s's own address; choose a free one, or first give that machine another", prefix.Addr(), m.Name)
		}
	}
	a.IP = prefix.String()
	return a, nil
}
