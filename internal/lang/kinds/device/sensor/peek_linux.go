package sensor

import "golang.org/x/sys/unix"

// peek is a read of a pipe that leaves the bytes in it.
func peek(fd int, data []byte) (int, error) {
	var copied [2]int
	if err := unix.Pipe2(copied[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return 0, err
	}
	defer unix.Close(copied[0])
	defer unix.Close(copied[1])
	if n, err := unix.Tee(fd, copied[1], len(data), unix.SPLICE_F_NONBLOCK); err != nil || int32(n) == 0 { // Its upper half is noise on 32-bit machines.
		return 0, err
	}
	return unix.Read(copied[0], data)
}
