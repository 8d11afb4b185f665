package host

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/view"
)

// None, as Options.Listen, makes a host that only dials out: it listens on loopback, for its
// own commands, and advertises nothing. As Options.Advertise it only does the latter.
const None = "none"

// DefaultPort is where a host listens unless told otherwise, or unless the port is taken.
const DefaultPort = 7447

// maxAdvertised bounds the addresses taken from a machine with many interfaces.
const maxAdvertised = 8

// settings is what a host remembers of its options.
type settings struct {
	Format    int      `json:"format"`
	Listen    string   `json:"listen,omitempty"`
	Advertise []string `json:"advertise,omitempty"`
	// Declines is set on a host that does not want to be a holder.
	Declines bool `json:"declines,omitempty"`
	// Bound is the address that Listen last came to.
	Bound netip.AddrPort `json:"bound"`
}

// CheckAddresses says what is wrong with Options.Listen and Options.Advertise, if anything.
func CheckAddresses(listen string, advertise []string) error {
	if listen != "" && listen != None {
		if _, port, err := net.SplitHostPort(listen); err != nil || !isPort(port) {
			return fmt.Errorf("cannot listen on %q: give host:port, such as 0.0.0.0:%d, or %q", listen, DefaultPort, None)
		}
	}
	for _, addr := range advertise {
		name, port, _ := net.SplitHostPort(withPort(addr, DefaultPort))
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

// withPort adds a port to an address that has none.
func withPort(addr string, port uint16) string {
	if _, _, err := net.SplitHostPort(addr); err == nil {
		return addr
	}
	return net.JoinHostPort(strings.Trim(addr, "[]"), strconv.Itoa(int(port)))
}

// with returns the settings as changed by the options that were given.
func (s settings) with(options Options) settings {
	s.Listen = cmp.Or(options.Listen, s.Listen)
	if options.Advertise != nil {
		s.Advertise = options.Advertise
	}
	if options.Hold != nil {
		s.Declines = !*options.Hold
	}
	return s
}

// bind listens, and sets Bound. Where the port is the host's to choose, it keeps the one it had.
func (s *settings) bind() (listener net.Listener, err error) {
	name, port, _ := net.SplitHostPort(s.Listen)
	kept := s.Bound.Port()
	switch s.Listen {
	case None:
		name, port = "127.0.0.1", "0"
	case "":
		port, kept = "0", cmp.Or(kept, DefaultPort)
	}
	if port == "0" {
		listener, _ = net.Listen("tcp", withPort(name, kept)) // if it is taken, any other will do
	}
	if listener == nil {
		if listener, err = net.Listen("tcp", net.JoinHostPort(name, port)); err != nil {
			return nil, err
		}
	}
	bound := listener.Addr().(*net.TCPAddr).AddrPort()
	s.Bound = netip.AddrPortFrom(bound.Addr().Unmap(), bound.Port())
	return listener, nil
}

func (s settings) local() string {
	if s.Bound.Addr().IsUnspecified() {
		return withPort("127.0.0.1", s.Bound.Port())
	}
	return s.Bound.String()
}

// advertised returns where peers should dial.
func (s settings) advertised(interfaces func() []netip.Addr) []string {
	names := s.Advertise
	switch {
	case s.Listen == None || slices.Contains(names, None):
		return nil
	case len(names) == 0 && s.Bound.Addr().IsUnspecified():
		ips := slices.DeleteFunc(interfaces(), func(ip netip.Addr) bool { return !ip.IsGlobalUnicast() })
		for _, ip := range ips[:min(len(ips), maxAdvertised)] {
			names = append(names, ip.String())
		}
	}
	if len(names) == 0 {
		return []string{s.local()}
	}
	addrs := make([]string, len(names))
	for i, name := range names {
		addrs[i] = withPort(name, s.Bound.Port())
	}
	return addrs
}

// orLastKnown adds a member's recorded addresses, if the machine has none of its own just now. They are likely to come back.
func (s settings) orLastKnown(advertised []string, self *view.Member) []string {
	if self == nil || len(s.Advertise) > 0 || !s.Bound.Addr().IsUnspecified() || !slices.Equal(advertised, []string{s.local()}) {
		return advertised
	}
	known := slices.DeleteFunc(slices.Clone(self.Addrs), func(addr string) bool {
		at, err := netip.ParseAddrPort(addr)
		return err != nil || at.Addr().IsLoopback() || at.Port() != s.Bound.Port()
	})
	return append(known, advertised...)
}

// Declines reports whether the host does not want to be a holder.
func (h *Host) Declines() bool { return h.identity.settings.Declines }
