package mdns

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	dns "golang.org/x/net/dns/dnsmessage"
	"golang.org/x/net/ipv4"
)

// A question for a name is asked askings times, askGap apart, since Wi-Fi loses multicast.
const (
	askings = 3
	askGap  = 400 * time.Millisecond
)

// Dial is dialer.DialContext for TCP, but also finds a name such as hub.local. Go leaves those to
// the C library, which a build without cgo does not have.
func Dial(ctx context.Context, dialer *net.Dialer, address string) (net.Conn, error) {
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if unknown := (*net.DNSError)(nil); !errors.As(err, &unknown) {
		return conn, err
	}
	name, port, _ := net.SplitHostPort(address)
	addr, found := Lookup(ctx, name)
	if !found {
		return nil, err
	}
	return dialer.DialContext(ctx, "tcp", net.JoinHostPort(addr.String(), port))
}

// Lookup asks the local networks for the address of a name that ends in .local. It asks from a
// port of its own, to which a responder answers directly (RFC 6762, section 6.7).
func Lookup(ctx context.Context, name string) (addr netip.Addr, found bool) {
	name = strings.ToLower(strings.TrimSuffix(name, ".")) + "."
	asked, err := dns.NewName(name)
	if err != nil || !strings.HasSuffix(name, ".local.") {
		return addr, false
	}
	m := dns.Message{Header: dns.Header{ID: rand.N[uint16](1 << 15)}, Questions: []dns.Question{{Name: asked, Type: dns.TypeA, Class: dns.ClassINET}}}
	packet, err := m.Pack()
	if err != nil {
		return addr, false
	}
	conn, err := net.ListenUDP("udp4", nil)
	if err != nil {
		return addr, false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	f := &Finder{conn: ipv4.NewPacketConn(conn), networks: networks(netip.Addr{})}
	buffer := make([]byte, 9000)
	for i := 0; i < askings && len(f.networks) > 0; i++ {
		for _, n := range f.networks {
			_ = f.send(n, packet) // another network may have the name
		}
		for err = conn.SetReadDeadline(time.Now().Add(askGap)); err == nil; {
			var size int
			var from netip.AddrPort
			if size, from, err = conn.ReadFromUDPAddrPort(buffer); err == nil {
				if addr, found = addressIn(buffer[:size], name, from.Addr().Unmap(), f.networks); found {
					return addr, true
				}
			}
		}
	}
	return addr, false
}

// addressIn returns the address that a packet gives for a name, if it lies on the sender's network.
func addressIn(packet []byte, name string, from netip.Addr, networks []*network) (netip.Addr, bool) {
	var m dns.Message
	if m.Unpack(packet) != nil || !m.Response {
		return netip.Addr{}, false
	}
	for _, record := range m.Answers {
		if a, ok := record.Body.(*dns.AResource); ok && strings.EqualFold(record.Header.Name.String(), name) {
			addr := netip.AddrFrom4(a.A)
			if slices.ContainsFunc(networks, func(n *network) bool { return n.prefix.Contains(from) && n.prefix.Contains(addr) }) {
				return addr, true
			}
		}
	}
	return netip.Addr{}, false
}
