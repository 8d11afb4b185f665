package sensor

import (
	"golang.org/x/sys/unix"
)

func setSpeed(settings *unix.Termios, baud int) {
	settings.Ispeed, settings.Ospeed = uint64(baud), uint64(baud)
}
