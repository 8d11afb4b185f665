package floating

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/core/address"
)

// perch is a network device that carries the address and nothing else, since Linux takes packets for any of its
// addresses on any device. It ends with the process, so a killed host's kernel refuses no device that tries again.
type perch struct {
	*os.File
	link netlink.Link
}

func openPerch(name string) (_ *perch, err error) {
	request, err := unix.NewIfreq(name + "%d")
	if err != nil {
		return nil, err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("it cannot open /dev/net/tun: %v", err) //nolint:errorlint // No capability would mend this.
	}
	fd = raised(fd)
	p := &perch{File: os.NewFile(uintptr(fd), name)}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err == nil {
		p.link, err = netlink.LinkByName(request.Name())
	}
	if err == nil {
		err = netlink.LinkSetUp(p.link)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("it cannot make a network device: %w", err), p.Close())
	}
	return p, nil
}

// raised moves a descriptor above the process's sockets, if there is room. Linux closes a dead process's files from the
// highest down. So the address goes first, and devices hear of their connections' end only from its next owner.
func raised(fd int) int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	high, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, highDescriptor))-16)
	if err != nil {
		return fd
	}
	unix.Close(fd)
	return high
}

// highDescriptor is past the connections of any home. Each below it costs the kernel eight bytes.
const highDescriptor = 1 << 14

// renew gives the address another lifetime. The machine's own clients dial it from source. By default they would use the
// address itself, where its next owner could never reach them. That route ends with the address.
func (p *perch) renew(ip, source netip.Addr) error {
	seconds, only := int(address.Lifetime/time.Second), netlink.NewIPNet(ip.AsSlice())
	if err := netlink.AddrReplace(p.link, &netlink.Addr{IPNet: only, ValidLft: seconds, PreferedLft: seconds}); err != nil {
		return err
	}
	return netlink.RouteReplace(&netlink.Route{
		LinkIndex: p.link.Attrs().Index, Table: unix.RT_TABLE_LOCAL, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST, Dst: only, Src: source.AsSlice(),
	})
}

// arpSocket passes the ARP packets about one address on one interface.
type arpSocket struct {
	*os.File
	at unix.SockaddrLinklayer
}

func openARP(device int, ip netip.Addr) (*arpSocket, error) {
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("it cannot use ARP: %w", err)
	}
	protocol := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, unix.ETH_P_ARP))
	s := &arpSocket{os.NewFile(uintptr(fd), "arp"), unix.SockaddrLinklayer{Protocol: protocol, Ifindex: device, Halen: 6}}
	const load, ifEqual, pass = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	wanted := binary.BigEndian.Uint32(ip.AsSlice())
	filter := []unix.SockFilter{
		{Code: load, K: arpSenderAt}, {Code: ifEqual, K: wanted, Jt: 2},
		{Code: load, K: arpTargetAt}, {Code: ifEqual, K: wanted, Jf: 1},
		{Code: pass, K: arpBytes}, {Code: pass},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err := errors.Join(unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1), unix.Bind(fd, new(s.at))); err != nil {
		return nil, errors.Join(fmt.Errorf("it cannot use ARP: %w", err), s.Close())
	}
	return s, nil
}

// receive reads a packet, and says how long ago it came. Any error but os.ErrClosed is passing.
func (s *arpSocket) receive(buffer []byte) (size int, waited time.Duration, err error) {
	var came unix.Timeval
	control := make([]byte, unix.CmsgSpace(binary.Size(came)))
	raw, _ := s.SyscallConn() // It fails only for a nil file.
	if raw.Read(func(fd uintptr) bool {
		size, _, _, _, err = unix.Recvmsg(int(fd), buffer, control, 0)
		return !errors.Is(err, unix.EAGAIN)
	}) != nil {
		return 0, 0, os.ErrClosed
	}
	if err != nil {
		return 0, 0, err
	}
	_, err = binary.Decode(control[unix.CmsgLen(0):], binary.NativeEndian, &came)
	return size, time.Since(time.Unix(came.Unix())), err
}

// send may lose the packet, as the network may.
func (s *arpSocket) send(packet arp, to [6]byte) {
	at := s.at
	copy(at.Addr[:], to[:])
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.Sendto(int(fd), packet.encode(), 0, &at) })
	}
}

// listenAhead listens at an address that the machine does not have yet, so that no device is refused once it does.
func listenAhead(at netip.AddrPort) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) (err error) {
		return errors.Join(raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_IP, unix.IP_FREEBIND, 1) }), err)
	}}
	return config.Listen(context.Background(), "tcp4", at.String())
}

// gatewayOn returns the address of an interface's default gateway, if it has one.
func gatewayOn(device int) (gateway netip.Addr) {
	routes, _ := netlink.RouteListFiltered(netlink.FAMILY_V4, &netlink.Route{LinkIndex: device}, netlink.RT_FILTER_OIF|netlink.RT_FILTER_DST)
	if len(routes) > 0 {
		gateway, _ = netip.AddrFromSlice(routes[0].Gw.To4())
	}
	return gateway
}

// routerOn returns the MAC address of that gateway, or nothing if the kernel does not give one.
func routerOn(device int) string {
	gateway := gatewayOn(device).AsSlice()
	entries, _ := netlink.NeighList(device, netlink.FAMILY_V4)
	for _, entry := range entries {
		if entry.IP.Equal(gateway) {
			return entry.HardwareAddr.String()
		}
	}
	return ""
}
