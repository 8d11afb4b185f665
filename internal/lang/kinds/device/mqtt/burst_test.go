package mqtt_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// A stalled reader makes Mosquitto drop packets, which stay in flight: journal/bugs/mqtt-burst-comes-late.md.
func TestABurstThatFillsTheConnectionComesWholeAndInOrder(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t, "max_queued_messages 1000")
	var stall sync.RWMutex
	s := listen(t, broker, stallable(t, broker, &stall), "")
	stall.Lock()
	broker.BurstOf(4000, "a", 1, 4000)
	stall.Unlock()
	s.SaveUntil("4000")
	rig.Equal(t, s.Emitted, rig.Numbers(0, 4000)...)
}

// stallable returns an address of a broker from which nothing comes while stall is locked.
func stallable(t *testing.T, broker *testbroker.Broker, stall *sync.RWMutex) string {
	return relay(t, broker, func(to io.Writer, from io.Reader) {
		for data := make([]byte, 1<<16); ; {
			n, err := from.Read(data)
			stall.RLock()
			_, _ = to.Write(data[:n])
			if stall.RUnlock(); err != nil {
				return
			}
		}
	})
}

func TestOfABurstThatAlsoFillsTheQueueOnlyTheLostAreReported(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t, "max_queued_messages 100")
	var stall sync.RWMutex
	s := listen(t, broker, stallable(t, broker, &stall), "")
	stall.Lock()
	broker.BurstOf(2000, "a", 1, 9000)
	stall.Unlock()
	for !strings.Contains(s.Emitted[len(s.Emitted)-1], "lost") {
		s.Save(1)
	}
	came := len(s.Emitted) - 2
	rig.Mentions(t, errors.New(s.Emitted[came+1]), fmt.Sprintf("at least %d messages are lost", 9000-came))
	s.Stop()
	broker.Publish("a", "9001", false)
	s.Start().SaveUntil("9001")
	rig.Equal(t, slices.Delete(s.Emitted, came+1, came+2), append(rig.Numbers(0, came), "9001")...)
}

func TestManyRetainedMessagesAllCount(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t, "max_queued_messages 100")
	broker.BurstOf(4000, "a/%d", 1, 3000)
	s := rig.New(t, intInput, broker.URL, `"a/+"`).Start()
	s.SaveMessages(3000)
	rig.Equal(t, device.Union(s.Emitted), device.Union(rig.Numbers(1, 3000))...)
}
