package mdns

import (
	"errors"
	"net"
	"os"
	"syscall"
)

// listenToGroup binds the group's own address. Go would bind every address, and Linux would then give this socket the
// direct questions that are meant for the machine's own responder (RFC 6762, section 15.1).
func listenToGroup() (*net.UDPConn, error) {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "mdns")
	defer file.Close()
	at := &syscall.SockaddrInet4{Port: group.Port, Addr: [4]byte(group.IP.To4())}
	if err := errors.Join(syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1), syscall.Bind(fd, at)); err != nil {
		return nil, err
	}
	conn, err := net.FilePacketConn(file)
	if err != nil {
		return nil, err
	}
	return conn.(*net.UDPConn), nil
}
