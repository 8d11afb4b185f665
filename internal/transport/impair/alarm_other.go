//go:build !linux

package impair

import "time"

// alarm sleeps precisely, as Go's own timers do on this system.
type alarm struct{}

func (*alarm) sleep(d time.Duration) { time.Sleep(d) }

func (*alarm) close() {}
