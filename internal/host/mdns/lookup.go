package mdns

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	dns "golang.org/x/net/dns/dnsmessage"
	"golang.org/x/net/ipv4"
)

// A question for a name is asked askings times, askGap apart. Wi-Fi loses multicast, and a device answers the
// group only once a second.
const (
	askings = 4
	askGap  = 400 * time.Millisecond
)

func canonical(name string) string { return strings.ToLower(strings.TrimSuffix(name, ".")) + "." }

func isLocal(name string) bool { return strings.HasSuffix(canonical(name), ".local.") }

// Lookup asks the local networks for the address of a name that ends in .local.
//
// It asks from a port of its own, to which a responder answers at once (RFC 6762, section 6.7). A firewall drops
// that answer, so it also asks from the group's port, whose answers go to the group (section 5.2).
func Lookup(ctx context.Context, name string) (addr netip.Addr, found bool) {
	asked, err := dns.NewName(canonical(name))
	if err != nil || !isLocal(name) {
		return addr, false
	}
	m := dns.Message{Header: dns.Header{ID: rand.N[uint16](1 << 15)}, Questions: []dns.Question{{Name: asked, Type: dns.TypeA, Class: dns.ClassINET}}}
	packet, err := m.Pack()
	if err != nil {
		return addr, false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	shared, _ := listenToGroup() // Either socket may do without the other.
	own, _ := net.ListenUDP("udp4", nil)
	conns := slices.DeleteFunc([]*net.UDPConn{shared, own}, func(conn *net.UDPConn) bool { return conn == nil })
	answers := make(chan netip.Addr, len(conns))
	for _, conn := range conns {
		context.AfterFunc(ctx, func() { conn.Close() })
		f := &Finder{conn: ipv4.NewPacketConn(conn)}
		f.Survey()
		go func() { answers <- f.askForName(conn, packet, asked.String()) }()
	}
	for range conns {
		if addr = <-answers; addr.IsValid() {
			return addr, true
		}
	}
	return addr, false
}

// askForName repeats a question from the Finder's socket. It returns no address if it gets none.
func (f *Finder) askForName(conn *net.UDPConn, question []byte, name string) netip.Addr {
	buffer := make([]byte, maxPacket)
	for i := 0; i < askings && len(f.networks) > 0; i++ {
		for _, n := range f.networks {
			_ = f.send(n, question) // another network may have the name
		}
		_ = conn.SetReadDeadline(time.Now().Add(askGap))
		for {
			size, from, err := conn.ReadFromUDPAddrPort(buffer)
			if err != nil {
				break
			}
			if addr, found := addressIn(buffer[:size], name, from.Addr().Unmap(), f.networks); found {
				return addr
			}
		}
	}
	return netip.Addr{}
}

// addressIn returns the address that a neighbour's packet gives for a name. One on the neighbour's own network comes
// first. Any other must be private, as it is when a router passes on answers from the home's other networks.
func addressIn(packet []byte, name string, from netip.Addr, networks []*network) (addr netip.Addr, found bool) {
	var m dns.Message
	i := slices.IndexFunc(networks, func(n *network) bool { return n.prefix.Contains(from) })
	if i < 0 || m.Unpack(packet) != nil || !m.Response {
		return addr, false
	}
	for _, record := range m.Answers {
		a, isA := record.Body.(*dns.AResource)
		// A lifetime of zero withdraws a record.
		if !isA || record.Header.TTL == 0 || !strings.EqualFold(record.Header.Name.String(), name) {
			continue
		}
		switch given := netip.AddrFrom4(a.A); {
		case networks[i].prefix.Contains(given):
			return given, true
		case given.IsPrivate() && !found:
			addr, found = given, true
		}
	}
	return addr, found
}
