package knock

import (
	"errors"
	"net"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// spare is a socket that shares a port with a listening one. Its family is 0 if there is none.
type spare struct{ fd, family int }

// bindSpare also returns the port, which it chooses if that is 0. If it fails, listening will say why.
func bindSpare(at *net.TCPAddr) (s spare, port int) {
	if port = at.Port; port == 0 { // A socket keeps only a port that it has asked for by number.
		chooser := bind(at.AddrPort().Addr(), 0)
		defer chooser.close()
		port = int(chooser.source().Port())
	}
	return bind(at.AddrPort().Addr(), uint16(port)), port
}

func bind(ip netip.Addr, port uint16) spare {
	families := []int{unix.AF_INET6, unix.AF_INET}
	if ip = ip.Unmap(); !ip.IsValid() || ip.IsUnspecified() { // As in package net, that stands for both.
		ip = netip.Addr{}
	} else if ip.Is4() {
		families = families[1:]
	}
	for _, family := range families {
		fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			continue
		}
		s := spare{fd, family}
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_V6ONLY, 0)
		address, ok := s.address(netip.AddrPortFrom(ip, port))
		if ok && unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1) == nil && unix.Bind(fd, address) == nil {
			return s
		}
		s.close()
	}
	return spare{}
}

// address takes the zero Addr for every one.
func (s *spare) address(at netip.AddrPort) (_ unix.Sockaddr, ok bool) {
	ip, port := at.Addr(), int(at.Port())
	switch {
	case s.family == unix.AF_INET6:
		six := &unix.SockaddrInet6{Port: port, Addr: ip.As16()}
		if ip.Zone() == "" {
			return six, true
		}
		link, err := net.InterfaceByName(ip.Zone())
		if err == nil {
			six.ZoneId = uint32(link.Index)
		}
		return six, err == nil
	case s.family == 0, ip.Is6():
		return nil, false
	case ip.IsValid():
		return &unix.SockaddrInet4{Port: port, Addr: ip.As4()}, true
	}
	return &unix.SockaddrInet4{Port: port}, true
}

func (s *spare) source() netip.AddrPort {
	if s.family == 0 {
		return netip.AddrPort{}
	}
	switch name, _ := unix.Getsockname(s.fd); at := name.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(at.Addr), uint16(at.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(at.Addr).Unmap(), uint16(at.Port))
	}
	return netip.AddrPort{}
}

// dial sends a connection's first packet, and gives that up at once, so that the client's answer meets the listening socket.
// It reports whether the packet came from the given address, since for a socket at every address the route decides that.
func (s *spare) dial(from, to netip.AddrPort) bool {
	address, ok := s.address(to)
	if !ok {
		return false
	}
	err := unix.Connect(s.fd, address)
	source, nobody := s.source(), unix.RawSockaddr{Family: unix.AF_UNSPEC}
	_, _, _ = unix.Syscall(unix.SYS_CONNECT, uintptr(s.fd), uintptr(unsafe.Pointer(&nobody)), unsafe.Sizeof(nobody))
	return errors.Is(err, unix.EINPROGRESS) && source.Addr() == from.Addr().WithZone("")
}

func (s *spare) close() {
	if s.family != 0 {
		_ = unix.Close(s.fd)
	}
	*s = spare{}
}
