package device

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

const getTermios, setTermios = unix.TIOCGETA, unix.TIOCSETA

func setSpeed(settings *unix.Termios, baud int) {
	settings.Ispeed, settings.Ospeed = uint64(baud), uint64(baud)
}

// dieWithThread does nothing, since only Linux can.
func dieWithThread(*syscall.SysProcAttr) {}

func resent(*net.TCPConn) (int, error) { return 0, errors.ErrUnsupported }
