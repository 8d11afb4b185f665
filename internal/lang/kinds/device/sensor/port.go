package sensor

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// A device that is heard within quiet of its port being opened sends all the time, so its first line is dropped without a report.
const quiet = time.Second

// bauds are the speeds that a program may ask for.
var bauds = []int{300, 600, 1200, 2400, 4800, 9600, 19200, 38400, 57600, 115200, 230400, 460800, 500000, 921600, 1000000, 2000000}

// joinPort sets a serial port up, and returns any bytes that came at once, which may be of a line's middle.
// It leaves any other file alone.
func joinPort(file *os.File, baud int) (port bool, first []byte, err error) {
	var settings *unix.Termios
	if err := device.Control(file, func(fd int) (err error) {
		settings, err = unix.IoctlGetTermios(fd, device.GetTermios)
		return err
	}); err != nil {
		if baud != 0 {
			return false, nil, errors.New("it is no serial port; leave out baud")
		}
		return false, nil, nil
	}
	// Unlike cfmakeraw, this keeps the size and parity of a character, which the device decides,
	// and what happens to output, which is not the sensor's.
	settings.Iflag &^= unix.BRKINT | unix.PARMRK | unix.ISTRIP | unix.INLCR | unix.IGNCR | unix.ICRNL | unix.IXON | unix.IXOFF
	settings.Lflag &^= unix.ECHO | unix.ECHONL | unix.ICANON | unix.ISIG | unix.IEXTEN
	settings.Cflag |= unix.CREAD
	settings.Cc[unix.VMIN], settings.Cc[unix.VTIME] = 1, 0
	if baud != 0 {
		setSpeed(settings, baud)
	}
	if err := device.Control(file, func(fd int) error { return unix.IoctlSetTermios(fd, device.SetTermios, settings) }); err != nil {
		return false, nil, fmt.Errorf("cannot set the port up: %w", err)
	}

	first = make([]byte, 1)
	_ = file.SetReadDeadline(time.Now().Add(quiet))
	if n, _ := file.Read(first); n == 0 { // an error that lasts comes again
		first = device.Waiting(file) // a host that was held up misses the deadline without looking
	}
	return true, first, nil
}
