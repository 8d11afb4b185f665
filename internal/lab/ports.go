package lab

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
)

// ReserveAddr returns a loopback address that stays free for one host, also while that is down,
// until the reservation is closed. The port is below those that the system hands out.
func ReserveAddr() (addr string, reservation io.Closer, err error) {
	for range 100 {
		addr = fmt.Sprintf("127.0.0.1:%d", 10_000+rand.IntN(22_000))
		if reservation, err = reserve(addr); err == nil {
			break
		}
	}
	return addr, reservation, err
}

// reserve holds the UDP port of the same number, which keeps out the runs of other processes.
func reserve(addr string) (io.Closer, error) {
	reservation, err := net.ListenPacket("udp", addr)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, errors.Join(err, reservation.Close())
	}
	return reservation, listener.Close()
}
