package listener

import (
	"testing"
	"testing/synctest"
	"time"
)

// journal/bugs/broker-hasty-publish.md
func TestOnlyAConnectionWhoseClientDawdlesIsPassedOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, sensor := line{last: map[caller]*place{}}, caller{client: "sensor"}
		first, silent, second := l.join(), l.join(), l.join()
		silent.dawdles()
		go second.name(sensor)
		time.Sleep(time.Second) // The host is too busy to read the first.
		first.name(sensor)
		if synctest.Wait(); first.ahead != nil || second.ahead != first.left {
			t.Error("the second connection is not behind the first")
		}
	})
}
