package store

import (
	"os"
	"time"
)

// Born returns when a file or folder was created, or the zero time if that is not known.
func Born(path string) time.Time {
	file, err := os.Open(path)
	if err != nil {
		return time.Time{}
	}
	defer file.Close()
	if nanos := birthTime(int(file.Fd())); nanos != 0 {
		return time.Unix(0, nanos)
	}
	return time.Time{}
}
