package hardware

import (
	"io/fs"
	"os"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/msg"
)

// timesync exists while systemd-timesyncd runs.
const timesync = "run/systemd/timesync"

// restorers show that a machine may start with the time of its shutdown: it is a board, or has a file to keep that in.
var restorers = []string{"sys/firmware/devicetree", "etc/fake-hwclock.data", "var/lib/systemd/timesync/clock"}

// Calendar says whether a time service has set the calendar since the machine started.
func Calendar() msg.Calendar { return calendar(os.DirFS("/"), kernelCalendar()) }

// calendar adds what the files say to what the kernel does. On other machines, having no time service is no sign of a wrong date.
func calendar(root fs.FS, kernel msg.Calendar) msg.Calendar {
	exists := func(path string) bool {
		_, err := fs.Stat(root, path)
		return err == nil
	}
	switch {
	case kernel == msg.CalendarSynced || exists(timesync+"/synchronized"):
		return msg.CalendarSynced
	case exists(timesync) || kernel == msg.CalendarUnsynced && slices.ContainsFunc(restorers, exists):
		return msg.CalendarUnsynced
	}
	return ""
}
