package nonblock

import (
	"testing"
	"time"
)

func TestUptimeCatchesUpAfterASuspend(t *testing.T) {
	Uptime()
	before := latest.Load()
	latest.Store(&reading{before.wallAhead - time.Hour, before.bootAhead - time.Hour}) // as if taken before an hour's sleep
	if least, got, most := bootTime(), Uptime(), bootTime(); got < least-time.Millisecond || got > most+time.Millisecond {
		t.Errorf("it is %v, not between %v and %v", got, least, most)
	}
}
