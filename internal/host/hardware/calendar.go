package hardware

import (
	"os"

	"github.com/hearthnet/bodyline/internal/core/msg"
)

// timesync exists while systemd-timesyncd runs. Asking the kernel would cover other time services too,
// but Android and hardened units kill a process that calls adjtimex.
const timesync = "/run/systemd/timesync"

// Calendar says whether a time service has set the calendar since the machine started.
func Calendar() msg.Calendar {
	if _, err := os.Stat(timesync + "/synchronized"); err == nil {
		return msg.CalendarSynced
	}
	if _, err := os.Stat(timesync); err == nil {
		return msg.CalendarUnsynced
	}
	return ""
}
