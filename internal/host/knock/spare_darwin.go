package knock

import (
	"net"
	"net/netip"
)

// macOS lets no two sockets share an address and port, unless any of the user's could.
type spare struct{}

func bindSpare(at *net.TCPAddr) (s spare, port int) { return spare{}, at.Port }

func (*spare) dial(_, _ netip.AddrPort) bool { return false }

func (*spare) close() {}
