package host

import (
	"testing"
	"time"
)

func TestATenantLogsNoMoreInADayThanASmallShareOfDisk(t *testing.T) {
	const share, day = 64 << 20, 24 * time.Hour
	var ration logRation
	written := 0
	for at := time.Duration(0); at < day; at += time.Second {
		if ration.take(logLineBytes, share, at) <= 0 {
			written += logLineBytes
		}
	}
	if written > share || written < share/2 {
		t.Errorf("it has logged %d MiB", written>>20)
	}
	if ration.take(logLineBytes, 0, day+logLineBytes/logRate*time.Second) > 0 {
		t.Error("a line still waits for a share that has been lifted")
	}
}
