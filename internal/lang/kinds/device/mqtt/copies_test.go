package mqtt_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// Mosquitto 2.0 treats a restored session as one of 3.1.1 until its client is back, and so queues only one copy.
func TestOverlappingFiltersLoseNothingThatARestartedBrokerQueues(t *testing.T) {
	t.Parallel()
	for _, filters := range []string{`"b/+", "+/c"`, `"b/#", "+/c"`} {
		t.Run(filters, func(t *testing.T) {
			t.Parallel()
			broker := testbroker.Start(t, "persistence true", "persistence_location "+t.TempDir()+"/")
			s := listen(t, broker, broker.URL, filters)
			s.Stop()
			broker.Save()
			broker.Restart()
			for _, payload := range []string{"1", "1", "1", "2"} {
				broker.Publish("b/c", payload, false)
			}
			broker.Publish("a", "3", false)
			s.Start().SaveUntil("3")
			rig.Equal(t, s.Emitted, "0", "1", "1", "1", "2", "3")
		})
	}
}

func TestAMoveBetweenTwoCopiesBringsTheirMessageOnce(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, `"b/+", "+/c"`)
	for range 3 {
		broker.Publish("b/c", "1", false)
	}
	broker.Publish("a", "2", false)
	for range 5 {
		s.SaveMessages(1)
		s.Stop()
		s = s.Start()
	}
	s.SaveUntil("2")
	rig.Equal(t, s.Emitted, "0", "1", "1", "1", "2")
}

func TestOverlappingFiltersWithoutIdentifiersDoubleNothingAtTheUpgrade(t *testing.T) {
	t.Parallel()
	acl := filepath.Join(t.TempDir(), "acl")
	must(t, os.WriteFile(acl, []byte("topic readwrite #\n"), 0o600)) // which leaves out $SYS
	for name, setting := range map[string]string{"known as Mosquitto": "", "not known": "acl_file " + acl} {
		t.Run(name, func(t *testing.T) {
			upgradeOverlapping(t, testbroker.Start(t, setting, "allow_duplicate_messages false"))
		})
	}
}

func upgradeOverlapping(t *testing.T, broker *testbroker.Broker) {
	s := listen(t, broker, broker.Old(), `"b/+", "+/c"`) // as format 3 did for such filters
	s.Stop()
	broker.Publish("b/c", "1", false)
	stop := publishSteadily(broker, "b/c", "1", false)
	defer stop()
	s = s.Edited(intInput, broker.URL, `"a", "b/+", "+/c"`).Start()
	time.Sleep(50 * time.Millisecond) // It is connected, and has yet to renew its subscriptions.
	saveUntilMarked(s, `"Options":"live"`)
	pulses := 1 + stop()
	broker.Publish("b/c", "2", false)
	s.SaveUntil("2")
	if got := len(s.Emitted) - 2; got != pulses {
		t.Fatalf("%d pulses came as %d: %q", pulses, got, slices.Compact(s.Emitted))
	}
}

// The one copy that was queued has no identifier, and the next message has only copies with one.
func TestAnEqualMessageAfterTheRenewalOfSubscriptionsIsNew(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "allow_duplicate_messages false")
	s := listen(t, broker, broker.Old(), `"b/+", "+/c"`)
	s.Stop()
	broker.Publish("b/c", "1", false)
	upgraded, again := s.Edited(intInput, broker.URL, `"a", "b/+", "+/c"`), sync.OnceFunc(func() { broker.Publish("b/c", "1", false) })
	upgraded.OnBookmark = func(text string) {
		if strings.Contains(text, "stand-in") {
			again()
		}
	}
	s = upgraded.Start()
	saveUntilMarked(s, `"Options":"live"`)
	broker.Publish("b/c", "2", false)
	s.SaveUntil("2")
	rig.Equal(t, s.Emitted, "0", "1", "1", "2")
}

// publishSteadily publishes a message on a topic every millisecond, until stop is called. That returns how many there were.
func publishSteadily(broker *testbroker.Broker, topic, payload string, retain bool) (stop func() int) {
	var stopping atomic.Bool
	count := make(chan int)
	go func() {
		n := 0
		for ; !stopping.Load(); n++ {
			broker.Publish(topic, payload, retain)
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
	stop := publishSteadily(broker, "b/c", "1", true)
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

func TestAnOlderProgramGoesOnAtAnOldBrokerAndReportsWhatMayBeCopies(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "allow_duplicate_messages true")
	broker.Publish("a", "0", true)
	r := rig.Former(t, intInput, broker.Old(), `"a", "b/+", "+/c"`)
	must(t, r.Probe())
	s := r.Start()
	s.SaveUntil("0")
	broker.Publish("b/c", "1", false)
	broker.Publish("a", "2", false)
	s.SaveUntil("2")
	rig.Equal(t, s.Emitted, "0", "1", `error: the message "1" on "b/c" may be a copy of the one before, which MQTT 3.1.1 cannot tell; use topics that do not overlap`, "2")
}
