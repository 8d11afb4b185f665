package hardware

import "os"

// syncedMark is made by systemd-timesyncd, and lasts until the next boot. Asking the kernel would cover other
// time services too, but Android and hardened units kill a process that calls adjtimex.
const syncedMark = "/run/systemd/timesync/synchronized"

// CalendarSynced reports whether a time service is known to have set the calendar since the machine started.
func CalendarSynced() bool {
	_, err := os.Stat(syncedMark)
	return err == nil
}
