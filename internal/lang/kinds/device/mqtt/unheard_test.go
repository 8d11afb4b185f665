package mqtt

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hearthnet/bodyline/component"
)

func TestAMessageWaitsAMinuteForASubscriberAfterAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &contact{unread: map[string]bool{}}
		expect := func(topic string, handed time.Time, want error) {
			t.Helper()
			if err := c.judge(nil, component.Action{Handed: handed, Now: time.Now()}, topic, true); !errors.Is(err, want) {
				t.Fatalf("got %v, want %v", err, want)
			}
		}
		c.made()
		expect("lamp", time.Now().Add(-time.Hour), component.ErrNotDone) // it waited while this host was down
		expect("unread", time.Now(), nil)

		c.lost()
		handed := time.Now()
		time.Sleep(time.Hour)
		c.made()
		expect("unread", handed, nil)
		expect("lamp", handed, component.ErrNotDone)
		time.Sleep(devicesReturn + time.Second)
		expect("lamp", handed, component.ErrFailed)
		expect("lamp", time.Now(), nil)
	})
}
