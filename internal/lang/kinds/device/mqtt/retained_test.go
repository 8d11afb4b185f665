package mqtt_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// replay moves an input, and saves what comes up to the first retained message.
func replay(s *rig.Run) *rig.Run {
	s.Stop()
	s = s.Start()
	for retained := false; !retained; {
		next := s.Next()
		retained = s.Field(next, "retained").Bool()
		s.Keep(next)
	}
	return s
}

func TestAStaleRetainedMessageDoesNotCountAgain(t *testing.T) {
	t.Parallel()
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		s := listen(t, broker, url, "")
		broker.Publish("a", "1", false)
		s.SaveUntil("1")
		s = replay(s)
		s.Stop()
		broker.Publish("a", "2", true)
		broker.Publish("a", "3", false)
		replay(replay(s))
		rig.Equal(t, s.Emitted, rig.Numbers(0, 3)...)
	})
}

func TestARetainedMessageThatTheSessionMissedCounts(t *testing.T) {
	t.Parallel()
	for name, miss := range map[string]func(*testbroker.Broker, *rig.Run){
		"QoS 0": func(broker *testbroker.Broker, _ *rig.Run) {
			broker.RetainAtQoS0("a", "0")
			broker.Publish("elsewhere", "", false)
		},
		"a full queue": func(broker *testbroker.Broker, _ *rig.Run) {
			broker.Burst("a", 1, 50)
			broker.Publish("a", "0", true)
		},
		"a lost session": func(broker *testbroker.Broker, _ *rig.Run) {
			broker.Restart()
			broker.Publish("a", "0", true)
		},
		"other topics": func(broker *testbroker.Broker, s *rig.Run) {
			broker.Publish("b", "7", true)
			other := s.Edited(intInput, broker.URL, `"b"`).Start()
			other.SaveUntil("7")
			s.Eventually("it gives a up", func() bool {
				mark, _ := s.Bookmark(s.T.Context())
				return strings.Contains(mark, `"Filters":["b"]`)
			})
			other.Stop()
			broker.Publish("a", "0", true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			broker := testbroker.Start(t, "max_queued_messages 10")
			s := listen(t, broker, broker.URL, "")
			broker.Publish("a", "1", true)
			s.SaveUntil("1")
			s.Stop()
			miss(broker, s)
			s.Start().SaveUntil("0")
		})
	}
}

func TestARetainedMessageThatWasMissedAtQoS0CountsAfterAnEditBack(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, "")
	s.Stop()
	lax := replay(s.Edited(`mqtt_in "it" { ; broker = %q ; topic = "a" ; type = int ; qos = 0 ; }`, broker.URL).Start())
	broker.Publish("a", "1", true)
	lax.SaveUntil("1")
	lax.Stop()
	broker.Publish("a", "2", true)
	s = lax.Edited(intInput, broker.URL, `"a"`).Start()
	s.SaveUntil("2")
	rig.Equal(t, replay(s).Emitted, rig.Numbers(0, 2)...)
}

// hiddenAwhile returns an input that has heard 0 and then 1, and has moved after an ACL hid a third retained message.
func hiddenAwhile(t *testing.T, secondRetained bool, third string) *rig.Run {
	acl := filepath.Join(t.TempDir(), "acl")
	allow := func(access string) {
		must(t, os.WriteFile(acl, []byte("topic read $SYS/#\ntopic write saved\ntopic "+access+" a\n"), 0o600))
	}
	allow("readwrite")
	broker := testbroker.Start(t, "acl_file "+acl)
	s := listen(t, broker, broker.URL, "")
	broker.Publish("a", "1", secondRetained)
	s.SaveUntil("1")
	allow("write")
	broker.Reload()
	broker.Publish("a", third, true)
	allow("readwrite")
	broker.Reload()
	return replay(s)
}

func TestANewRetainedMessageThatAnACLHidCounts(t *testing.T) {
	t.Parallel()
	for _, retained := range []bool{false, true} {
		t.Run(fmt.Sprint("retained ", retained), func(t *testing.T) {
			t.Parallel()
			rig.Equal(t, hiddenAwhile(t, retained, "2").Emitted, rig.Numbers(0, 2)...)
		})
	}
}

func TestAnOvertakenMessageThatARestartedBrokerRetainsIsNew(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, "")
	broker.Publish("a", "1", false)
	s.SaveUntil("1")
	s.Stop()
	broker.Restart()
	broker.Publish("a", "0", true)
	s.Start().SaveUntil("0")
}

func TestAnOvertakenPayloadIsNewsOnceAnotherHasBeenRetained(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, "")
	broker.RetainAtQoS0("a", "5")
	s.SaveUntil("5")
	broker.Publish("a", "1", false)
	s.SaveUntil("1")
	broker.RetainAtQoS0("a", "2")
	s.SaveUntil("2")
	s.Stop()
	broker.RetainAtQoS0("a", "5")
	broker.Publish("elsewhere", "", false)
	rig.Equal(t, replay(s).Emitted, "0", "5", "1", "2", "5")
}
