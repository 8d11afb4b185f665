package mqtt_test

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// A stalled reader makes Mosquitto drop packets, which stay in flight: journal/bugs/mqtt-burst-comes-late.md.
func TestABurstThatFillsTheConnectionComesWholeAndInOrder(t *testing.T) {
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
	t.Parallel()
	broker := testbroker.Start(t, "max_queued_messages 100")
	broker.BurstOf(4000, "a/%d", 1, 3000)
	s := rig.New(t, intInput, broker.URL, `"a/+"`).Start()
	s.SaveMessages(3000)
	rig.Equal(t, device.Union(s.Emitted), device.Union(rig.Numbers(1, 3000))...)
}

// publishSteadily retains a message on a topic every millisecond, until stop is called. That returns how many there were.
func publishSteadily(broker *testbroker.Broker, topic, payload string) (stop func() int) {
	var stopping atomic.Bool
	count := make(chan int)
	go func() {
		n := 0
		for ; !stopping.Load(); n++ {
			broker.Publish(topic, payload, true)
			time.Sleep(time.Millisecond)
		}
		count <- n
	}()
	return sync.OnceValue(func() int {
		stopping.Store(true)
		return <-count
	})
}

// saveUntilMarked saves readings until the bookmark has each of some texts.
func saveUntilMarked(s *rig.Run, texts ...string) {
	s.Eventually("the bookmark", func() bool {
		s.Save(len(s.Readings))
		mark, _ := s.Bookmark(s.T.Context())
		return !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(mark, text) })
	})
}

func TestEqualPulsesAllCountThroughAnUpgradeAndEditsOfOverlappingTopics(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.Old(), `"b/c"`) // which makes plain subscriptions, as format 3 did
	stop := publishSteadily(broker, "b/c", "1")
	defer stop()
	for _, filters := range []string{`"a","b/c"`, `"b/+"`, `"+/c","b/+"`, `"+/c"`, `"#"`, `"b/c"`} {
		s.Stop()
		s = s.Edited(intInput, broker.URL, filters).Start()
		saveUntilMarked(s, `"Filters":[`+filters+`]`, `"Options":"live"`)
	}
	pulses := stop()
	broker.Publish("b/c", "2", true)
	s.SaveUntil("2")
	if got := len(s.Emitted) - 2; got != pulses {
		t.Fatalf("%d pulses came as %d: %q", pulses, got, slices.Compact(s.Emitted))
	}
}

func TestAnUpgradedSessionKnowsWhichMessagesWereRetained(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.Old(), "")
	s.Stop()
	s = s.Edited(intInput, broker.URL, `"a"`).Start()
	saveUntilMarked(s, `"Options":"live"`)
	broker.RetainAtQoS0("a", "1")
	broker.Publish("a", "2", false)
	s.SaveUntil("2")
	rig.Equal(t, replay(s).Emitted, rig.Numbers(0, 2)...)
}

func TestSteadyTrafficDoesNotHoldUpARetainedMessage(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	slow := relay(t, broker, func(to io.Writer, from io.Reader) {
		for data := make([]byte, 1<<16); ; time.Sleep(20 * time.Millisecond) {
			n, err := from.Read(data)
			if _, _ = to.Write(data[:n]); err != nil {
				return
			}
		}
	})
	defer publishSteadily(broker, "b", "1")()
	broker.Publish("a", "0", true)
	s := rig.New(t, intInput, slow, `"a", "b"`).Start()
	s.Eventually("the retained message", func() bool {
		s.Save(len(s.Readings))
		return slices.Contains(s.Emitted, "0")
	})
}

func TestAnOldBrokerIsRefusedOnlyIfTopicsOverlapInPart(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "allow_duplicate_messages true")
	url := broker.Old()
	rig.Mentions(t, rig.New(t, intInput, url, `"b/+", "+/c"`).Probe(), "could count twice")
	s := listen(t, broker, url, `"+"`)
	must(t, s.Probe())
	broker.Burst("a", 1, 2)
	s.SaveUntil("2")
	rig.Equal(t, s.Emitted, rig.Numbers(0, 2)...)
}

func TestACrashOfTheBrokerIsReportedWithoutACount(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "persistence true", "persistence_location "+t.TempDir()+"/")
	s := listen(t, broker, broker.URL, "")
	broker.Save()
	broker.Burst("a", 1, 100)
	s.SaveUntil("100")
	s.Stop()
	broker.Restart()
	broker.Publish("a", "101", false)
	s.Start().SaveUntil("101")
	rig.Equal(t, s.Emitted[101:], "error: "+broker.URL+" has gone back to an older copy of this input's session, as after a crash: "+
		"if it held newer messages for the input then, those are lost", "101")
}
