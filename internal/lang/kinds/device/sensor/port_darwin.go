package sensor

import (
	"golang.org/x/sys/unix"
)

const getTermios, setTermios = unix.TIOCGETA, unix.TIOCSETA

func setSpeed(settings *unix.Termios, baud int) {
	settings.Ispeed, settings.Ospeed = uint64(baud), uint64(baud)
}
