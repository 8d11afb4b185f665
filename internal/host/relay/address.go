// Package relay lets a host be reached without an open port. It has the addresses, the protocol and the
// host's side of it; package server has the relay's side, and journal/relay.md the reasons.
//
// For each Body and relay, a host keeps a Line open. A caller begins TLS as it would with the host itself, and gives the
// member's Label as the server name. The relay rings the Line, the host calls back, and the relay copies bytes between the two
// connections. So a caller needs nothing that a browser lacks, and the relay never has a key to what it copies.
package relay

import (
	"encoding/base32"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lang/pattern"
)

// MaxRelays is how many a Body can name.
const MaxRelays = 2

// Relay says where a relay is, and by which key to know it.
type Relay struct {
	Addr string
	Key  ident.Key
}

// String is what an owner gives to `bodyline set relay`.
func (r Relay) String() string { return r.Addr + "/" + r.Key.String() }

var domainName = pattern.Lazy(`^[A-Za-z0-9]([A-Za-z0-9.-]{0,198}[A-Za-z0-9])?$`)

// CheckAddr says what is wrong with a relay's host:port, if anything.
func CheckAddr(addr string) error {
	name, port, _ := net.SplitHostPort(addr)
	ip, unnumbered := netip.ParseAddr(name)
	number, err := strconv.ParseUint(port, 10, 16)
	if err != nil || number == 0 || unnumbered != nil && !domainName().MatchString(name) || ip.IsUnspecified() || ip.Zone() != "" {
		return fmt.Errorf("%q is no host:port that a home can dial", addr)
	}
	return nil
}

// Parse reads a list of relays, with commas or spaces between them.
func Parse(list string) (relays []Relay, _ error) {
	for _, text := range strings.Fields(strings.ReplaceAll(list, ",", " ")) {
		var r Relay
		addr, key, _ := strings.Cut(text, "/")
		if r.Addr = addr; r.Key.UnmarshalText([]byte(key)) != nil {
			return nil, fmt.Errorf("%q is no relay; give HOST:PORT/KEY, as `bodyline relay` prints it", text)
		}
		if err := CheckAddr(addr); err != nil {
			return nil, err
		}
		if !slices.Contains(relays, r) {
			relays = append(relays, r)
		}
		if len(relays) > MaxRelays {
			return nil, fmt.Errorf("a Body names at most %d relays", MaxRelays)
		}
	}
	return relays, nil
}

// Format is the inverse of Parse.
func Format(relays []Relay) string {
	texts := make([]string, len(relays))
	for i, r := range relays {
		texts[i] = r.String()
	}
	return strings.Join(texts, ",")
}

// Of lists the relays that a Body names.
func Of(v *view.View) []Relay {
	relays, _ := Parse(v.Settings.Relays) // The API has checked it, and a Body with any other text has none.
	return relays
}

// Pass is what a Body's hosts show a relay. Each relay gets another, and so cannot pose as the home elsewhere.
func Pass(secret ident.Hash, r Relay) ident.Hash {
	return ident.Sum(slices.Concat([]byte("bodyline relay pass"), secret[:], r.Key[:]))
}

// Home is the name under which an operator admits the hosts that have a pass. It is no secret.
func Home(pass ident.Hash) string { return nameOf("bodyline relay home", pass, ident.Hash{}) }

// Label names one member of one Body at every relay. A relay works it out from the key that a host has proved, so no other can claim it.
func Label(body ident.Body, key ident.Key) string { return nameOf("bodyline relay label", body, key) }

var spelling = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567").WithPadding(base32.NoPadding)

func nameOf(purpose string, a, b ident.Hash) string {
	sum := ident.Sum(slices.Concat([]byte(purpose), a[:], b[:]))
	return spelling.EncodeToString(sum[:15])
}

var name = pattern.Lazy(`^[a-z2-7]{24}$`)

// IsName reports whether text has the form of a Home or a Label.
func IsName(text string) bool { return name().MatchString(text) }

// Addrs lists where a member is reached through its Body's relays. Each has the form LABEL@HOST:PORT.
func Addrs(v *view.View, key ident.Key) (addrs []string) {
	for _, r := range Of(v) {
		addrs = append(addrs, Label(v.Body, key)+"@"+r.Addr)
	}
	return addrs
}

// IsAddr reports whether an address leads through a relay.
func IsAddr(addr string) bool { return strings.Contains(addr, "@") }

// Route says which host:port to dial for any address of a member, and which server name, if any, to ask for there.
// That is under .invalid, which no certificate for browsers can cover, so the host always answers with its own key.
func Route(addr string) (place, serverName string) {
	if label, place, relayed := strings.Cut(addr, "@"); relayed {
		return place, label + ".invalid"
	}
	return addr, ""
}

// WebHost is any address of a member as a browser takes it. It is empty for a relay without a domain name.
func WebHost(addr string) string {
	label, place, relayed := strings.Cut(addr, "@")
	if !relayed {
		return addr
	}
	if _, err := netip.ParseAddrPort(place); err == nil {
		return ""
	}
	return label + "." + place
}
