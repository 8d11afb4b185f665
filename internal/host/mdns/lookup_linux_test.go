package mdns

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	dns "golang.org/x/net/dns/dnsmessage"
	"golang.org/x/net/ipv4"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

var plug, stranger, reflected = [4]byte{192, 0, 2, 1}, [4]byte{192, 0, 2, 2}, [4]byte{10, 0, 20, 1}

// isolate runs the test again in a network namespace, so that no packet reaches a real network. It returns the
// namespace's link in that run, and nil in the first.
func isolate(t *testing.T) (device *net.Interface) {
	t.Parallel()
	const inside = "BODYLINE_TEST_NAMESPACE"
	if os.Getenv(inside) == "" {
		cmd := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		cmd.Env, cmd.SysProcAttr = append(os.Environ(), inside+"=1", "GODEBUG=netdns=go"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		if output, err := cmd.CombinedOutput(); errors.Is(err, os.ErrPermission) {
			t.Skipf("no right to make a network namespace; run as root, or under `unshare -r`: %v", err)
		} else if err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return nil
	}
	ip := exec.Command("ip", "-batch", "-")
	ip.Stdin = strings.NewReader(`link set lo up
		address add 192.0.2.2/32 dev lo
		address add 10.0.20.1/32 dev lo
		link add eth0 type veth peer name far
		address add 192.0.2.1/24 dev eth0
		link set far up
		link set eth0 up
`)
	testkit.Must(t, ip.Run())
	// The kernel notes a link's carrier in the background, after the command has returned.
	testkit.Poller(time.Millisecond, time.Minute)(t, "the link runs", func() bool {
		device, _ = net.InterfaceByName("eth0")
		return device != nil && device.Flags&net.FlagRunning != 0
	})
	return device
}

// serve answers each question for which reply gives a record or an error, and sends that where reply says.
func serve(conn *net.UDPConn, reply func(m *dns.Message, from *net.UDPAddr) (to *net.UDPAddr)) {
	for buffer := make([]byte, 512); ; {
		size, from, err := conn.ReadFromUDP(buffer)
		var m dns.Message
		if err != nil || m.Unpack(buffer[:size]) != nil {
			return
		}
		if m.Response {
			continue
		}
		if to := reply(&m, from); to != nil {
			m.Response, m.Authoritative, m.Additionals = true, true, nil
			packet, _ := m.Pack()
			_, _ = conn.WriteToUDP(packet, to)
		}
	}
}

func addAnswer(m *dns.Message, addr [4]byte) {
	if q := m.Questions[0]; q.Type == dns.TypeA {
		m.Answers = []dns.Resource{{Header: dns.ResourceHeader{Name: q.Name, Class: dns.ClassINET, TTL: 10}, Body: &dns.AResource{A: addr}}}
	}
}

// respond answers as devices do, but loses the first question. Behind a firewall, only answers to the group arrive.
func respond(t *testing.T, device *net.Interface, addrs map[string][4]byte, firewall bool) {
	responder, err := net.ListenUDP("udp4", group)
	testkit.Must(t, err)
	conn, heard := ipv4.NewPacketConn(responder), 0
	testkit.Must(t, errors.Join(conn.JoinGroup(device, group), conn.SetMulticastInterface(device)))
	go serve(responder, func(m *dns.Message, from *net.UDPAddr) *net.UDPAddr {
		heard++
		addr, known := addrs[m.Questions[0].Name.String()]
		if !known || heard == 1 || firewall != (from.Port == group.Port) {
			return nil
		}
		addAnswer(m, addr)
		if firewall {
			return group
		}
		return from
	})
}

// nameServer stands in for the home's DNS. It gives the address under "*" for any name that it does not have,
// and is silent on those if that is the zero address.
func nameServer(t *testing.T, addrs map[string][4]byte) *net.Resolver {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testkit.Must(t, err)
	go serve(conn, func(m *dns.Message, from *net.UDPAddr) *net.UDPAddr {
		silent := false
		m.RCode = dns.RCodeNameError
		for _, name := range []string{"*", strings.ToLower(m.Questions[0].Name.String())} {
			if addr, known := addrs[name]; known {
				m.RCode, silent = dns.RCodeSuccess, addr == [4]byte{}
				addAnswer(m, addr)
			}
		}
		if silent {
			return nil
		}
		return from
	})
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp4", conn.LocalAddr().String())
	}}
}

// expectAt checks where each name leads. The zero address stands for an error.
func expectAt(t *testing.T, resolver *net.Resolver, want map[string][4]byte) {
	server, err := net.Listen("tcp", ":1883")
	testkit.Must(t, err)
	defer server.Close()
	for name, addr := range want {
		reached := netip.IPv4Unspecified()
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second) // A silent DNS takes 5 s for each try.
		defer cancel()
		conn, err := Dial(ctx, &net.Dialer{Resolver: resolver}, name+":1883")
		if err == nil {
			reached = conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
		}
		if reached != netip.AddrFrom4(addr) {
			t.Errorf("%s led to %v (%v), want %v", name, reached, err, addr)
		}
	}
}

func TestDialFindsALocalName(t *testing.T) {
	testkit.Long(t)
	if device := isolate(t); device != nil {
		respond(t, device, map[string][4]byte{"hub.local.": plug, "liar.local.": {127, 0, 0, 1}}, false)
		expectAt(t, nameServer(t, nil), map[string][4]byte{"hub.local": plug, "Hub.Local.": plug, "liar.local": {}, "absent.local": {}})
	}
}

func TestDialFindsALocalNameBehindAFirewallOrAReflector(t *testing.T) {
	if device := isolate(t); device != nil {
		respond(t, device, map[string][4]byte{"hub.local.": plug, "far.local.": reflected}, true)
		expectAt(t, nameServer(t, nil), map[string][4]byte{"hub.local": plug, "far.local": reflected})
	}
}

func TestADNSThatKnowsEveryNameMisleadsNoLocalOne(t *testing.T) {
	testkit.Long(t)
	if device := isolate(t); device != nil {
		respond(t, device, map[string][4]byte{"plug.local.": plug}, false)
		resolver := nameServer(t, map[string][4]byte{"*": stranger, "nas.local.": reflected})
		expectAt(t, resolver, map[string][4]byte{"plug.local": plug, "unplugged.local": {}, "nas.local": reflected, "any.lan": stranger})
	}
}

func TestTheRoutersOwnLocalNameNeedsNoInternet(t *testing.T) {
	testkit.Long(t)
	if isolate(t) != nil {
		expectAt(t, nameServer(t, map[string][4]byte{"*": {}, "nas.local.": reflected}), map[string][4]byte{"nas.local": reflected})
	}
}

func TestAnOwnersRuleForEveryLocalNameYieldsOnlyToMulticast(t *testing.T) {
	testkit.Long(t)
	if device := isolate(t); device != nil {
		respond(t, device, map[string][4]byte{"plug.local.": plug}, false)
		expectAt(t, nameServer(t, map[string][4]byte{"*": reflected}), map[string][4]byte{"plug.local": plug, "proxied.local": reflected})
	}
}

func TestAFinderLeavesDirectQuestionsToTheMachinesOwnResponder(t *testing.T) {
	if isolate(t) == nil {
		return
	}
	avahi, err := net.ListenUDP("udp4", group) // Go binds this to every address.
	testkit.Must(t, err)
	finder, err := Open(Config{})
	testkit.Must(t, err)
	defer finder.Close()
	neighbour, err := net.Dial("udp4", "192.0.2.1:5353")
	testkit.Must(t, err)
	_, err = neighbour.Write([]byte("a question"))
	testkit.Must(t, errors.Join(err, avahi.SetReadDeadline(time.Now().Add(10*time.Second))))
	_, err = avahi.Read(make([]byte, 512))
	testkit.Must(t, err)
}
