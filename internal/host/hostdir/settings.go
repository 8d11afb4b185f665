package hostdir

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// None, as the address to listen on, makes a host that only dials out: it listens on loopback, for its
// own commands, and advertises nothing. As the address to advertise, it only does the latter.
const None = "none"

// DefaultPort is where a host listens unless told otherwise, or unless the port is taken.
const DefaultPort = 7447

// Settings is what a host remembers of its options.
type Settings struct {
	Format    int      `json:"format"`
	Listen    string   `json:"listen,omitempty"`
	Advertise []string `json:"advertise,omitempty"`
	// Declines is set on a host that does not want to be a holder.
	Declines bool `json:"declines,omitempty"`
	// Sleeps is the owner's word on whether the machine sleeps, or nil if there is none.
	Sleeps *bool `json:"sleeps,omitempty"`
	// Bound is the address that Listen last came to.
	Bound netip.AddrPort `json:"bound"`
}

// CheckAddresses says what is wrong with the addresses that a host is to listen on and advertise, if anything.
func CheckAddresses(listen string, advertise []string) error {
	if listen != "" && listen != None {
		if _, port, err := net.SplitHostPort(listen); err != nil || !isPort(port) {
			return fmt.Errorf("cannot listen on %q: give host:port, such as 0.0.0.0:%d, or %q", listen, DefaultPort, None)
		}
	}
	for _, addr := range advertise {
		name, port, _ := net.SplitHostPort(WithPort(addr, DefaultPort))
		ip, err := netip.ParseAddr(name)
		named := err != nil && name != "" && !strings.ContainsAny(name, ":/,@ \t\r\n")
		if !named && (err != nil || ip.IsUnspecified()) || !isPort(port) || port == "0" || addr == None && len(advertise) > 1 {
			return fmt.Errorf("cannot advertise %q: give a host or host:port that peers can dial, or only %q", addr, None)
		}
	}
	return nil
}

func isPort(text string) bool {
	_, err := strconv.ParseUint(text, 10, 16)
	return err == nil
}

// WithPort adds a port to an address that has none.
func WithPort(addr string, port uint16) string {
	if _, _, err := net.SplitHostPort(addr); err == nil {
		return addr
	}
	return net.JoinHostPort(strings.Trim(addr, "[]"), strconv.Itoa(int(port)))
}

// Local is where the host can be dialled from its own machine.
func (s Settings) Local() string {
	if s.Bound.Addr().IsUnspecified() {
		return WithPort("127.0.0.1", s.Bound.Port())
	}
	return s.Bound.String()
}
