package mqtt_test

import (
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// replay moves an input, and saves what comes up to the first replay of a retained message.
func replay(s *rig.Run) *rig.Run {
	s.Stop()
	return saveUntilReplay(s.Start())
}

func saveUntilReplay(s *rig.Run) *rig.Run {
	for {
		next := rig.Receive(s.T, s.Readings)
		s.Keep(next)
		m := device.Messages.Decode(next.Value)
		if m.Notice != nil && *m.Notice != "ignored message" {
			continue
		}
		// With live subscriptions, a replay is what a guest has fetched, which has no duplicate flag.
		// Otherwise that flag marks an earlier replay, whose acknowledgement a move has cut off. It comes ahead of the queue.
		_, live := s.State["flagged"]
		if *m.Retained && (m.Duplicate == nil || !live && !*m.Duplicate) {
			return s
		}
	}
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

// owingAReplay returns a stopped input of MQTT 3.1.1 that has not acknowledged the replay of a retained 0.
func owingAReplay(t *testing.T, broker *testbroker.Broker, saved bool) *rig.Run {
	broker.Publish("a", "0", true)
	s := rig.New(t, intInput, broker.Old(), `"a"`).Start()
	if next := s.Next(); saved {
		s.Keep(rig.Reading{Value: next.Value})
	}
	s.Stop()
	return s
}

// journal/bugs/retained-hidden-by-repeat.md
func TestAReplayThatIsSentAgainHidesNoNewOneAndRevivesNoStaleOne(t *testing.T) {
	t.Parallel()
	for _, saved := range []bool{true, false} {
		t.Run(fmt.Sprint("new, saved ", saved), func(t *testing.T) {
			t.Parallel()
			broker := testbroker.Start(t)
			s := owingAReplay(t, broker, saved)
			broker.Publish("a", "1", true)
			broker.PublishAtQoS0("a", "0", true)
			broker.Publish("elsewhere", "", false)
			rig.Equal(t, replay(s).Emitted, "0", "1", "0")
		})
		t.Run(fmt.Sprint("stale, saved ", saved), func(t *testing.T) {
			t.Parallel()
			broker := testbroker.Start(t)
			s := owingAReplay(t, broker, saved)
			broker.Publish("a", "1", false)
			rig.Equal(t, replay(s).Emitted, "0", "1")
		})
	}
}

func TestARetainedMessageThatTheSessionMissedCounts(t *testing.T) {
	t.Parallel()
	for name, miss := range map[string]func(*testbroker.Broker, *rig.Run){
		"QoS 0": func(broker *testbroker.Broker, _ *rig.Run) {
			broker.PublishAtQoS0("a", "0", true)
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
	broker.PublishAtQoS0("a", "5", true)
	s.SaveUntil("5")
	broker.Publish("a", "1", false)
	s.SaveUntil("1")
	broker.PublishAtQoS0("a", "2", true)
	s.SaveUntil("2")
	s.Stop()
	broker.PublishAtQoS0("a", "5", true)
	broker.Publish("elsewhere", "", false)
	rig.Equal(t, replay(s).Emitted, "0", "5", "1", "2", "5")
}

func TestAStaleRetainedMessageWithQoS0DoesNotCountAgain(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, "")
	broker.PublishAtQoS0("a", "5", true)
	s.SaveUntil("5")
	broker.Publish("a", "1", false)
	s.SaveUntil("1")
	replay(s)
	rig.Equal(t, s.Emitted, "0", "5", "1")
}

func TestARetainedMessageThatWasOvertakenDuringAMoveDoesNotCountAgain(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, "")
	broker.PublishAtQoS0("a", "5", true)
	s.SaveUntil("5")
	s.Stop()
	broker.Publish("a", "1", false)
	rig.Equal(t, replay(s).Emitted, "0", "5", "1")
}

func TestAStaleRetainedMessageDoesNotCountAgainAfterAnEditOfTheTopics(t *testing.T) {
	t.Parallel()
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		s := listen(t, broker, url, "")
		broker.Publish("a", "1", false)
		s.SaveUntil("1")
		s.Stop()
		rig.Equal(t, replay(s.Edited(intInput, url, `"a", "b"`).Start()).Emitted, "0", "1")
	})
}

func TestAnEarlierRetainedMessageThatCameAgainBehindAnACLCounts(t *testing.T) {
	t.Parallel()
	rig.Equal(t, hiddenAwhile(t, true, "0").Emitted, "0", "1", "0")
}

// The broker sends the same bytes as if the hidden message had never been published.
func TestAHiddenRepeatOfTheRetainedMessageChangesNothing(t *testing.T) {
	t.Parallel()
	rig.Equal(t, hiddenAwhile(t, false, "0").Emitted, "0", "1")
}

// journal/bugs/stale-retained.md
// leftByFormat2 returns a stopped input that has had a retained 0 and an unretained 1.
func leftByFormat2(t *testing.T, broker *testbroker.Broker) *rig.Rig {
	s := listen(t, broker, broker.Old(), "") // which makes plain subscriptions, as format 2 did
	broker.Publish("a", "1", false)
	s.SaveUntil("1")
	s.Stop()
	// Format 2 had no count, but these receipts are today's. Without it they would not recognise a repeat.
	keptByFormat2 := []string{"session", "numbered", "last", "packet", "count", "topic"}
	maps.DeleteFunc(s.State, func(key string, _ component.Value) bool {
		return !slices.Contains(keptByFormat2, strings.Fields(key)[0])
	})
	return s.Edited(intInput, broker.URL, `"a"`)
}

func TestAStaleRetainedMessageDoesNotCountAgainAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	rig.Equal(t, replay(leftByFormat2(t, testbroker.Start(t)).Start()).Emitted, "0", "1")
}

func TestAStaleRetainedMessageDoesNotFollowWhatWasQueuedDuringTheUpgrade(t *testing.T) {
	t.Parallel()
	for _, retained := range []bool{true, false} {
		t.Run(fmt.Sprint("retained ", retained), func(t *testing.T) {
			broker := testbroker.Start(t)
			s := leftByFormat2(t, broker)
			broker.Publish("a", "2", retained)
			broker.Publish("a", "3", false)
			rig.Equal(t, replay(s.Start()).Emitted, "0", "1", "2", "3")
		})
	}
}

// journal/bugs/retained-overtakes-queue.md. A broker that is not known as Mosquitto shows it soonest.
func TestARetainedMessageDoesNotOvertakeASlowQueue(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	acl := filepath.Join(t.TempDir(), "acl")
	must(t, os.WriteFile(acl, []byte("topic readwrite #\n"), 0o600)) // which leaves out $SYS
	broker := testbroker.Start(t, "acl_file "+acl, "max_inflight_messages 2")
	s := listen(t, broker, broker.Old(), "")
	s.Stop()
	broker.Burst("a", 1, 500)
	broker.PublishAtQoS0("a", "501", true)
	broker.Publish("elsewhere", "", false)
	s = s.Start()
	first := s.Next()
	time.Sleep(6 * time.Second)
	s.Keep(first)
	s.SaveUntil("501")
	if behind := len(rig.Numbers(0, 501)) - len(s.Emitted); behind > 0 {
		t.Fatalf("it has overtaken %d messages", behind)
	}
}

// journal/bugs/retained-overtakes-queue.md
func TestARetainedMessageDoesNotOvertakeTheQueueAfterAnEditOfTheTopics(t *testing.T) {
	testkit.Long(t)
	if testkit.Short() {
		t.Skip("it takes 20 s")
	}
	t.Parallel()
	broker := testbroker.Start(t, "max_inflight_messages 1")
	url := broker.Old()
	s := listen(t, broker, url, "")
	s.Stop()
	broker.Burst("a", 1, 500)
	broker.PublishAtQoS0("a", "501", true)
	broker.Publish("elsewhere", "", false)
	for s = s.Edited(intInput, url, `"a", "b"`).Start(); !slices.Contains(s.Emitted, "501"); time.Sleep(20 * time.Millisecond) {
		s.Save(1)
	}
	if behind := len(rig.Numbers(0, 501)) - len(s.Emitted); behind > 0 {
		t.Fatalf("it has overtaken %d messages", behind)
	}
}

func TestAnUpgradedSessionKnowsWhichMessagesWereRetained(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.Old(), "")
	s.Stop()
	s = s.Edited(intInput, broker.URL, `"a"`).Start()
	saveUntilMarked(s, `"Options":"live"`)
	broker.PublishAtQoS0("a", "1", true)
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
	defer publishSteadily(broker, "b", "1", true)()
	broker.Publish("a", "0", true)
	s := rig.New(t, intInput, slow, `"a", "b"`).Start()
	s.Eventually("the retained message", func() bool {
		s.Save(len(s.Readings))
		return slices.Contains(s.Emitted, "0")
	})
}

// See journal/bugs/retained-edit-repeats.md.
func TestTheFirstReplayAfterAnEditIsJudgedByTheOldSetting(t *testing.T) {
	const input = `mqtt_in "it" { ; broker = %q ; topic = "a" ; type = int ; retained = %q ; }`
	for before, c := range map[string]struct {
		after string
		want  []string
	}{"ignore": {"changed", []string{"2"}}, "always": {"first", []string{"1", "2"}}} {
		t.Run(before, func(t *testing.T) {
			inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
				s := rig.New(t, input, url, before).Start()
				saveUntilMarked(s, `"Filters":["a"]`)
				stop := publishSteadily(broker, "a", "0", false)
				s.SaveUntil("0")
				stop()
				broker.Publish("a", "1", true)
				s.SaveUntil("1")
				s.Stop()
				s = s.Edited(input, url, c.after).Start()
				s.Emitted = nil
				s = replay(saveUntilReplay(s))
				broker.Publish("a", "2", true)
				s.SaveUntil("2")
				rig.Equal(t, s.Emitted, c.want...)
			})
		})
	}
}

func TestAnEditOfWhichRetainedMessagesCountRepeatsNoneOfVeryMany(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const topics = 4097
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		broker.Publish("a/0", "0", true)
		s := rig.New(t, inputWithRetained, url, `"a/+"`, "ignore").Start()
		s.Eventually("the subscription", func() bool {
			broker.Publish("a/0", "0", false)
			s.Save(len(s.Readings))
			return len(s.Emitted) > 0
		})
		for first := 1; first < topics; first += 512 { // A longer burst would fill the connection.
			broker.BurstOf(4, "a/%d", first, first+511)
			s.SaveUntil(fmt.Sprint(first + 511))
		}
		s.Stop()
		broker.Publish("added", "-1", true)
		s = s.Edited(inputWithRetained, url, `"a/+", "added"`, "changed").Start()
		s.Emitted = nil
		s.Eventually("the first replay", func() bool {
			s.Save(len(s.Readings))
			mark, _ := s.Bookmark(t.Context())
			return slices.Contains(s.Emitted, "-1") && !strings.Contains(mark, "Ignored")
		})
		s.Stop()
		broker.PublishAtQoS0("a/7", "-2", true)
		broker.PublishAtQoS0("added", "-3", true)
		broker.Publish("elsewhere", "", false)
		s = s.Start()
		s.SaveUntil("-3")
		rig.Equal(t, s.Emitted, "-1", "-2", "-3")
	})
}

func TestAnInputThatIgnoresReplaysDoesNotGrowWithItsTopics(t *testing.T) {
	t.Parallel()
	for flagged := range 2 {
		r := rig.New(t, `mqtt_in "it" { ; broker = "mqtt://hub.example" ; topic = "reply/+" ; retained = "ignore" ; }`)
		r.State["flagged"] = component.Int(int64(flagged))
		for n := range 6000 {
			r.Hear(`{"payload":"done","topic":"reply/%d","duplicate":false}`, n)
		}
		if len(r.Emitted) != 6000 || len(r.State) > 5 {
			t.Errorf("%d messages left %d keys", len(r.Emitted), len(r.State))
		}
	}
}
