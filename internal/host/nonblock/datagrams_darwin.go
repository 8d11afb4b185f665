package nonblock

import "golang.org/x/sys/unix"

// Address is a socket's. Nothing is sent to the zero value.
type Address struct{ at unix.Sockaddr }

func peerOf(fd uintptr) Address {
	at, _ := unix.Getpeername(int(fd))
	return Address{at}
}

func sendTo(fd uintptr, p []byte, to *Address) {
	if to.at != nil {
		_ = unix.Sendto(int(fd), p, 0, to.at)
	}
}

func receiveFrom(fd uintptr, p []byte, from *Address) (n int, err error) {
	n, from.at, err = unix.Recvfrom(int(fd), p, 0)
	return n, err
}
