package lab

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
)

// Hosts get one of portCount ports from firstPort. The next so many stand for their reservations.
const firstPort, portCount = 10_000, 11_000

// ReserveAddr returns a loopback address that stays free for one host, also while that is down,
// until the reservation is closed. The port is below those that the system hands out.
func ReserveAddr() (addr string, reservation io.Closer, err error) { return ReserveAddrs(1) }

// ReserveAddrs is ReserveAddr for so many ports in a row. It returns the first.
func ReserveAddrs(count int) (first string, reservation io.Closer, err error) {
	for range 100 {
		var held reservations
		port := firstPort + rand.IntN(portCount-count+1)
		for err = nil; err == nil && len(held) < count; {
			if reservation, err = reserve(port + len(held)); err == nil {
				held = append(held, reservation)
			}
		}
		if err == nil {
			return loopback(port), held, nil
		}
		_ = held.Close()
	}
	return "", nil, err
}

type reservations []io.Closer

func (all reservations) Close() (err error) {
	for _, one := range all {
		err = errors.Join(err, one.Close())
	}
	return err
}

func loopback(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// reserve holds a UDP port, which keeps out the runs of other processes. The host needs that of its own number.
func reserve(port int) (io.Closer, error) {
	reservation, err := net.ListenPacket("udp", loopback(port+portCount))
	if err != nil {
		return nil, err
	}
	// A child that was forked now would keep the port until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	listener, err := net.Listen("tcp", loopback(port))
	if err != nil {
		return nil, errors.Join(err, reservation.Close())
	}
	return reservation, listener.Close()
}
