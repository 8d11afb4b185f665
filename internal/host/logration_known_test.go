package host

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/log-is-unbounded.md.
func TestATenantLogsNoMoreInADayThanASmallShareOfDisk(t *testing.T) {
	if known.Bug(t, "it has logged") {
		return
	}
	const share = 64 << 20
	var ration logRation
	written := 0
	for at := time.Duration(0); at < 24*time.Hour; at += time.Second {
		if ration.take(logLineBytes, at) <= 0 {
			written += logLineBytes
		}
	}
	if written > share {
		t.Errorf("it has logged %d MiB", written>>20)
	}
}
