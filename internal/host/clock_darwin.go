package host

import "golang.org/x/sys/unix"

// On macOS this clock runs on during sleep. Go reads another, which does not.
const suspendClock = unix.CLOCK_MONOTONIC
