package transport

import (
	"errors"
	"net"
	"syscall"

	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// portDraws is how many ports Listen tries, if it may choose.
const portDraws = 100

// Port is where a host is reached: a TCP listener, and the UDP socket with the same number.
type Port struct {
	net.Listener
	// If datagrams is nil, then problem says why.
	datagrams *nonblock.Datagrams
	problem   error
}

// Listen binds an address. For port 0, it picks a number that is free for both TCP and UDP.
// It does not fail for want of the UDP port, since a host can do without datagrams.
func Listen(addr string) (*Port, error) { return listen(addr, net.Listen) }

func listen(addr string, bind func(network, addr string) (net.Listener, error)) (*Port, error) {
	_, number, _ := net.SplitHostPort(addr) // bind reports a malformed address
	for draw := 1; ; draw++ {
		listener, err := bind("tcp", addr)
		if err != nil {
			return nil, err
		}
		p := &Port{Listener: listener}
		p.datagrams, p.problem = nonblock.ListenDatagrams(*listener.Addr().(*net.TCPAddr))
		if number != "0" || draw == portDraws || !errors.Is(p.problem, syscall.EADDRINUSE) {
			return p, nil
		}
		listener.Close()
	}
}

// Close closes both sockets.
func (p *Port) Close() error {
	if p.datagrams != nil {
		p.datagrams.Close()
	}
	return p.Listener.Close()
}
