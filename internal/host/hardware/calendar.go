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
// Docker hides /sys/firmware, but not the link to it in /proc.
var restorers = []string{"sys/firmware/devicetree", "proc/device-tree", "etc/fake-hwclock.data", "var/lib/systemd/timesync/clock"}

// Calendar says whether a time service has set the calendar since the machine started.
func Calendar() msg.Calendar { return calendar(os.DirFS("/"), kernelCalendar()) }

// calendar adds what the files say to what the kernel does. A board that cannot ask its kernel counts as waiting, which can only
// make a timer late. On other machines, having no time service is no sign of a wrong date.
func calendar(root fs.FS, kernel msg.Calendar) msg.Calendar {
	exists := func(path string) bool {
		_, err := fs.Lstat(root, path)
		return err == nil
	}
	switch {
	case kernel == msg.CalendarSynced || exists(timesync+"/synchronized"):
		return msg.CalendarSynced
	case exists(timesync) || slices.ContainsFunc(restorers, exists):
		return msg.CalendarUnsynced
	}
	return ""
}
