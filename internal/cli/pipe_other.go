//go:build !linux

package cli

import (
	"os"
	"time"
)

// lookInto has to take a pipe for empty: only Linux tells the writer.
func lookInto(*os.File, time.Duration) (unread int64, closed bool, err error) { return 0, false, nil }
