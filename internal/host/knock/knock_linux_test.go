package knock

import (
	"errors"
	"math"
	"net"
	"net/netip"
	"strconv"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

func must(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// keep has a socket's kernel keep so many bytes of each packet that comes to it.
func keep(t *testing.T, client net.Conn, bytes uint32) {
	raw, err := client.(*net.TCPConn).SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) {
		must(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET, K: bytes}}))
	}))
}

// missReset returns a client that has dialled an address of the door, and whose link is dead.
func missReset(t *testing.T, d *Door, ip string) net.Conn {
	client, err := net.Dial("tcp", net.JoinHostPort(ip, strconv.Itoa(d.Addr().(*net.TCPAddr).Port)))
	must(t, err)
	t.Cleanup(func() { client.Close() })
	socket, err := d.Accept()
	must(t, err)
	keep(t, client, 0)
	must(t, errors.Join(socket.(*net.TCPConn).SetLinger(0), socket.Close()))
	d.Knock(netip.MustParseAddrPort(client.RemoteAddr().String()), netip.MustParseAddrPort(client.LocalAddr().String()), time.Minute)
	return client
}

func TestClientsLearnOfAResetThatTheyMissed(t *testing.T) {
	t.Parallel()
	for _, addr := range []string{"127.0.0.1:0", ":0"} {
		d, err := Listen(addr, func(_, _ netip.AddrPort) {})
		must(t, err)
		defer d.Close()
		for _, client := range []net.Conn{missReset(t, d, "127.0.0.1"), missReset(t, d, "127.0.0.1")} {
			d.round() // This knock is lost too.
			keep(t, client, math.MaxUint32)
			must(t, client.SetReadDeadline(time.Now().Add(30*time.Second)))
			if _, err := client.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
				t.Fatalf("at %s, the client's read ends with %v", addr, err)
			}
		}
	}
}

func TestAKnockFromAnAddressThatNoRouteHasIsForged(t *testing.T) {
	t.Parallel()
	forged := make(chan netip.AddrPort, 1000)
	d, err := Listen(":0", func(from, _ netip.AddrPort) { forged <- from })
	must(t, err)
	defer d.Close()
	client := missReset(t, d, "127.0.0.2")
	if d.round(); len(forged) == 0 || (<-forged).String() != client.RemoteAddr().String() {
		t.Error("no packet came from the address that the client had dialled")
	}
}

func TestAClientOfASecondAddressLearnsOfAResetWithoutPrivileges(t *testing.T) {
	const deaf = "the client still waits"
	if t.Parallel(); known.Bug(t, deaf) {
		return
	}
	d, err := Listen(":0", func(_, _ netip.AddrPort) {})
	must(t, err)
	defer d.Close()
	client := missReset(t, d, "127.0.0.2")
	keep(t, client, math.MaxUint32)
	must(t, client.SetReadDeadline(time.Now().Add(4*every)))
	if _, err := client.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Error(deaf)
	}
}

func TestADoorKeepsItsPortToItselfUntilItIsClosed(t *testing.T) {
	d, err := Listen("127.0.0.1:0", nil)
	must(t, err)
	if _, err := Listen(d.Addr().String(), nil); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("a second door at the port gives %v", err)
	}
	if must(t, d.Close()); d.spare != (spare{}) {
		t.Error("the spare socket is still open")
	}
}
