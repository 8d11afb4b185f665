package device_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// replay moves an input, and saves what comes up to the first retained message.
func (s *run) replay() *run {
	s.stop()
	s = s.start()
	for retained := false; !retained; {
		next := s.next()
		retained = s.field(next, "retained").Bool()
		s.keep(next)
	}
	return s
}

func TestAStaleRetainedMessageDoesNotCountAgain(t *testing.T) {
	t.Parallel()
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		s := listen(t, broker, url, "")
		broker.Publish("a", "1", false)
		s.saveUntil("1")
		s = s.replay()
		s.stop()
		broker.Publish("a", "2", true)
		broker.Publish("a", "3", false)
		s.replay().replay()
		equal(t, s.emitted, numbers(0, 3)...)
	})
}

func TestARetainedMessageThatTheSessionMissedCounts(t *testing.T) {
	t.Parallel()
	for name, miss := range map[string]func(*testbroker.Broker, *run){
		"QoS 0": func(broker *testbroker.Broker, _ *run) {
			broker.RetainAtQoS0("a", "0")
			broker.Publish("elsewhere", "", false)
		},
		"a full queue": func(broker *testbroker.Broker, _ *run) {
			broker.Burst("a", 1, 50)
			broker.Publish("a", "0", true)
		},
		"a lost session": func(broker *testbroker.Broker, _ *run) {
			broker.Restart()
			broker.Publish("a", "0", true)
		},
		"other topics": func(broker *testbroker.Broker, s *run) {
			broker.Publish("b", "7", true)
			other := s.edited(intInput, broker.URL, `"b"`).start()
			other.saveUntil("7")
			s.eventually("it gives a up", func() bool {
				mark, _ := s.Bookmark(s.t.Context())
				return strings.Contains(mark, `"Filters":["b"]`)
			})
			other.stop()
			broker.Publish("a", "0", true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			broker := testbroker.Start(t, "max_queued_messages 10")
			s := listen(t, broker, broker.URL, "")
			broker.Publish("a", "1", true)
			s.saveUntil("1")
			s.stop()
			miss(broker, s)
			s.start().saveUntil("0")
		})
	}
}

func TestARetainedMessageThatWasMissedAtQoS0CountsAfterAnEditBack(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, "")
	s.stop()
	lax := s.edited(`mqtt_in "it" { ; broker = %q ; topic = "a" ; type = int ; qos = 0 ; }`, broker.URL).start().replay()
	broker.Publish("a", "1", true)
	lax.saveUntil("1")
	lax.stop()
	broker.Publish("a", "2", true)
	s = lax.edited(intInput, broker.URL, `"a"`).start()
	s.saveUntil("2")
	equal(t, s.replay().emitted, numbers(0, 2)...)
}

// hiddenAwhile returns an input that has heard 0 and then 1, and has moved after an ACL hid a third retained message.
func hiddenAwhile(t *testing.T, secondRetained bool, third string) *run {
	acl := filepath.Join(t.TempDir(), "acl")
	allow := func(access string) {
		must(t, os.WriteFile(acl, []byte("topic read $SYS/#\ntopic write saved\ntopic "+access+" a\n"), 0o600))
	}
	allow("readwrite")
	broker := testbroker.Start(t, "acl_file "+acl)
	s := listen(t, broker, broker.URL, "")
	broker.Publish("a", "1", secondRetained)
	s.saveUntil("1")
	allow("write")
	broker.Reload()
	broker.Publish("a", third, true)
	allow("readwrite")
	broker.Reload()
	return s.replay()
}

func TestANewRetainedMessageThatAnACLHidCounts(t *testing.T) {
	t.Parallel()
	for _, retained := range []bool{false, true} {
		t.Run(fmt.Sprint("retained ", retained), func(t *testing.T) {
			t.Parallel()
			equal(t, hiddenAwhile(t, retained, "2").emitted, numbers(0, 2)...)
		})
	}
}

func TestAnOvertakenMessageThatARestartedBrokerRetainsIsNew(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, "")
	broker.Publish("a", "1", false)
	s.saveUntil("1")
	s.stop()
	broker.Restart()
	broker.Publish("a", "0", true)
	s.start().saveUntil("0")
}

func TestAnOvertakenPayloadIsNewsOnceAnotherHasBeenRetained(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, "")
	broker.RetainAtQoS0("a", "5")
	s.saveUntil("5")
	broker.Publish("a", "1", false)
	s.saveUntil("1")
	broker.RetainAtQoS0("a", "2")
	s.saveUntil("2")
	s.stop()
	broker.RetainAtQoS0("a", "5")
	broker.Publish("elsewhere", "", false)
	equal(t, s.replay().emitted, "0", "5", "1", "2", "5")
}
