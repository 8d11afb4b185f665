package cli

import (
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/hearthnet/bodyline/client"
)

// Text is printed through these, since much of it comes from values, devices and other members.
// Files and pipes get the same, because they are later shown on a terminal.
var (
	stdout io.Writer = printable{os.Stdout}
	stderr io.Writer = printable{os.Stderr}
)

// printable escapes what a terminal would obey. No character may be split between two writes.
type printable struct{ to io.Writer }

func (p printable) Write(text []byte) (int, error) {
	if _, err := p.to.Write(client.Printable(text)); err != nil {
		return 0, err
	}
	return len(text), nil
}

// isInForeground reports false for a terminal's background job, which a read of its input would stop.
func isInForeground() bool {
	group, err := unix.IoctlGetInt(int(os.Stdin.Fd()), unix.TIOCGPGRP)
	return err != nil || group == unix.Getpgrp()
}
