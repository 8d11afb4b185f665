package device

import "golang.org/x/sys/unix"

// The requests that read and write the settings of a serial port.
const GetTermios, SetTermios = unix.TCGETS, unix.TCSETS
