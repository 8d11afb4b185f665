package host

import (
	"cmp"
	"net"
	"net/netip"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// None and DefaultPort are for Options.Listen and Options.Advertise.
const (
	None        = hostdir.None
	DefaultPort = hostdir.DefaultPort
)

// maxAdvertised bounds the addresses taken from a machine with many interfaces.
const maxAdvertised = 8

// settings is what a host remembers of its options.
type settings hostdir.Settings

// with returns the settings as changed by the options that were given.
func (s settings) with(options Options) settings {
	s.Listen = cmp.Or(options.Listen, s.Listen)
	if options.Advertise != nil {
		s.Advertise = options.Advertise
	}
	if options.Hold != nil {
		s.Declines = !*options.Hold
	}
	s.Sleeps = cmp.Or(options.Sleeps, s.Sleeps)
	return s
}

// bind listens, and sets Bound. Where the port is the host's to choose, it keeps the one it had.
func (s *settings) bind() (listener *transport.Port, err error) {
	name, port, _ := net.SplitHostPort(s.Listen)
	kept := s.Bound.Port()
	switch s.Listen {
	case None:
		name, port = "127.0.0.1", "0"
	case "":
		port, kept = "0", cmp.Or(kept, DefaultPort)
	}
	if port == "0" {
		listener, _ = transport.Listen(hostdir.WithPort(name, kept)) // if it is taken, any other will do
	}
	if listener == nil {
		if listener, err = transport.Listen(net.JoinHostPort(name, port)); err != nil {
			return nil, err
		}
	}
	bound := listener.Addr().(*net.TCPAddr).AddrPort()
	s.Bound = netip.AddrPortFrom(bound.Addr().Unmap(), bound.Port())
	return listener, nil
}

func (s settings) local() string { return hostdir.Settings(s).Local() }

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
		addrs[i] = hostdir.WithPort(name, s.Bound.Port())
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
