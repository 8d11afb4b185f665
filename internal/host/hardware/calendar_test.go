package hardware

import (
	"testing"
	"testing/fstest"

	"github.com/hearthnet/bodyline/internal/core/msg"
)

func TestABoardKnowsWhetherAnyTimeServiceHasAnswered(t *testing.T) {
	const synced, unsynced, unknown = msg.CalendarSynced, msg.CalendarUnsynced, msg.Calendar("")
	for name, c := range map[string]struct {
		file         string
		kernel, want msg.Calendar
	}{
		"a board that waits":          {"sys/firmware/devicetree/base/model", unsynced, unsynced},
		"a board that has been set":   {"sys/firmware/devicetree/base/model", synced, synced},
		"a board that may not ask":    {"sys/firmware/devicetree/base/model", unknown, unsynced},
		"a container on a board":      {"proc/device-tree", unsynced, unsynced},
		"a PC that may not ask":       {"etc/hostname", unknown, unknown},
		"fake-hwclock":                {"etc/fake-hwclock.data", unsynced, unsynced},
		"timesyncd has yet to start":  {"var/lib/systemd/timesync/clock", unsynced, unsynced},
		"timesyncd waits":             {"run/systemd/timesync/other", unknown, unsynced},
		"timesyncd answered long ago": {"run/systemd/timesync/synchronized", unsynced, synced},
		"a guest without a service":   {"etc/hostname", unsynced, unknown},
	} {
		if got := calendar(fstest.MapFS{c.file: {}}, c.kernel); got != c.want {
			t.Errorf("%s: %q, not %q", name, got, c.want)
		}
	}
}
