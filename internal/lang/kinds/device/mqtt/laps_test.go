package mqtt_test

import (
	"errors"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

// See journal/bugs/resend-passes-for-old-queue.md.
func TestAResendAmongTwinsOfAnOldQueueLosesNoLaterMessage(t *testing.T) {
	t.Parallel()
	r := afterLaps(t, 65_535+1)
	hearVersion(r, 2)
	for n := 3; n <= 10; n++ {
		r.Hear(numberedMessage, n, n, false)
	}
	for range 2 {
		hearConnection(r)
		for n := 8; n <= 10; n++ {
			r.Hear(numberedMessage, n, n, true)
		}
	}
	for n := 11; n < 100; n++ {
		r.Hear(numberedMessage, n, n, false)
	}
	rig.Equal(t, r.Emitted, rig.Numbers(3, 99)...)
}

// See journal/bugs/twins-after-a-brokers-crash.md.
func TestTheReportOfACrashSaysThatNewTwinsOfItsQueueAreLost(t *testing.T) {
	t.Parallel()
	r := afterLaps(t, 2000)
	r.Hear(numberedMessage, 2, 2, false)
	rig.Mentions(t, errors.New(r.Emitted[0]), "new one that equals")
}
