package mqtt_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	old "github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// editGap is in the possible loss of an edit between overlapping topics.
const editGap = "by one that overlaps it"

func TestOnlyAnOutsideBrokerRefusesSharedAndPartlyOverlappingTopics(t *testing.T) {
	t.Parallel()
	for topics, edit := range map[string]string{
		`"a", "tele/+/POWER", "tele/meter/#"`: `write "tele/+/#" for both`,
		`"a", "$share/home/meter"`:            `write "meter" for "$share/home/meter"`,
		`"$queue/meter"`:                      `write "meter" for "$queue/meter"`,
	} {
		_, err := rig.Compile(fmt.Sprintf(intInput, "mqtt://hub.example", topics))
		rig.Mentions(t, err, edit)
		_, err = rig.Compile(fmt.Sprintf(`mqtt_in "it" { ; topics = [%s] ; }`, topics))
		must(t, err)
	}
}

func TestADeployedInputWithSuchTopicsNamesItsEditAndKeepsItsSession(t *testing.T) {
	t.Parallel()
	for _, topics := range []string{`"b/+", "+/c"`, `"$share/home/meter"`} {
		edited, err := rig.Compile(fmt.Sprintf(intInput, "mqtt://hub.example", `"+/+"`))
		must(t, err)
		stored := *edited
		stored.Source = strings.Replace(stored.Source, `"+/+"`, topics, 1)
		deployed := program.Deployed{Components: stored.Components, Instances: program.Load(&stored, kinds.Builtin())}
		it := slices.IndexFunc(stored.Components, func(c shape.Component) bool { return c.Name == "it" })
		rig.Mentions(t, deployed.Instances[it].Err, "; write ")
		edit, err := deployed.Edit(edited, kinds.Builtin(), false)
		if must(t, err); edit.Of("it").Dropped || !deployed.Instances[it].Built() {
			t.Errorf("the edit of %s does not keep the input's state: %+v", topics, edit)
		}
	}
}

func TestATopicThatAnotherCoversBringsNoCopy(t *testing.T) {
	t.Parallel()
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		s := listen(t, broker, url, `"+"`)
		broker.Burst("a", 1, 2)
		s.SaveUntil("2")
		rig.Equal(t, s.Emitted, rig.Numbers(0, 2)...)
	}, "allow_duplicate_messages true")
}

// See journal/bugs/mqtt-edit-doubles-at-old-broker.md.
func TestAnEditBetweenOverlappingTopicsDoublesNothingAtAnOldBroker(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "allow_duplicate_messages true")
	// A message is published as soon as the new filter stands.
	var editing atomic.Bool
	url := relay(t, &testbroker.Broker{URL: broker.Old()}, func(to io.Writer, from io.Reader) {
		for packet, err := old.ReadPacket(from); err == nil; packet, err = old.ReadPacket(from) {
			if _, subscribed := packet.(*old.SubackPacket); subscribed && editing.Swap(false) {
				broker.Publish("b/c", "1", false)
			}
			_ = packet.Write(to) // The next read meets any error.
		}
	})
	s := listen(t, broker, url, `"b/c"`)
	s.Stop()
	edited := s.Edited(intInput, url, `"a", "b/+"`)
	edited.OnBookmark = func(text string) {
		if edited.OnBookmark = nil; strings.Contains(text, `"b/+"`) {
			editing.Store(true)
		}
	}
	s = edited.Start()
	s.SaveUntil("1")
	broker.Publish("b/c", "2", false)
	s.SaveUntil("2")
	rig.Equal(t, s.Emitted, "0", "1", "2")
}

func TestOnlyAnEditBetweenOverlappingTopicsListsAGap(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	url := broker.Old() // which cannot splice them
	s := listen(t, broker, url, `"b/c", "d"`)
	for i, filters := range []string{`"a","b/c","e"`, `"a","b/+"`} {
		s.Stop()
		s = s.Edited(intInput, url, filters).Start()
		saveUntilMarked(s, `"Filters":[`+filters+`]`)
		if listed := s.HasMissed(editGap); listed != (i == 1) {
			t.Errorf("after the edit to %s, a possible loss is listed: %v", filters, listed)
		}
	}
}

// A host of 3b4e5495 deploys such edits without a question. See journal/bugs/mqtt-edit-doubles-at-old-broker.md.
func TestAnEditThatNobodyConfirmedKeepsTheEarlierTopic(t *testing.T) {
	t.Parallel()
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		s := listen(t, broker, url, `"b/+"`)
		s.Stop()
		s = s.EditedAt(5, intInput, url, `"a", "+/c", "e"`).Start()
		saveUntilMarked(s, `"e"`)
		broker.Publish("b/d", "100", false) // The program no longer reads that.
		broker.Publish("b/c", "1", false)
		s.SaveUntil("1")
		const report = `error: the input hears only what its earlier topic "b/+" matches, since replacing that can miss messages; ` +
			"finish the upgrade and deploy the program again, which asks about that"
		if rig.Equal(t, s.Emitted, "0", report, "1"); s.HasMissed(editGap) {
			t.Fatal("the topic was replaced")
		}
		s.Stop()

		s = s.Edited(intInput, url, `"a", "+/c", "e"`).Start()
		broker.Publish("d/c", "2", true)
		s.SaveUntil("2")
		saveUntilMarked(s, `"+/c"`)
		if rig.Equal(t, s.Emitted, "0", report, "1", "2"); s.HasMissed(editGap) != (url != broker.URL) {
			t.Error("a gap is listed, though there was none, or the other way round")
		}
	}, "allow_duplicate_messages true")
}

// See journal/bugs/mqtt-drop-overlap.md.
func TestADropShowsJustAfterAnOverlappingFilterIsTakenOut(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	// Three messages are published as soon as the new filter stands, and the second is left out, as a full broker would.
	var editing atomic.Bool
	url := relay(t, broker, func(to io.Writer, from io.Reader) {
		for {
			var raw bytes.Buffer
			packet, err := packets.ReadPacket(io.TeeReader(from, &raw))
			if err != nil {
				return
			}
			switch p := packet.Content.(type) {
			case *packets.Suback:
				if len(p.Reasons) == 2 && editing.Swap(false) { // The input's other requests have one filter.
					broker.Publish("b/c", "1", false)
					broker.Burst("b/d", 2, 3)
				}
			case *packets.Publish:
				if p.Topic == "b/d" && string(p.Payload) == "2" {
					continue
				}
			}
			_, _ = raw.WriteTo(to) // The next read meets any error.
		}
	})
	s := listen(t, broker, url, `"+/c"`)
	s.Stop()
	editing.Store(true)
	s = s.Edited(intInput, url, `"a", "b/+"`).Start()
	s.SaveUntil("3")
	if got := strings.Join(s.Emitted, " "); !strings.HasPrefix(got, "0 1 error: at least 1 messages are lost") {
		t.Errorf("message 2 is gone without an error: %s", got)
	}
}

// The bookmark remembers only so many former filters, but none may be forgotten while the broker has it.
func TestAHostThatDiesAmidAnEditOfVeryManyTopicsLeavesNoneOfThem(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "allow_duplicate_messages true")
	s := listen(t, broker, broker.URL, `"b/`+strings.Join(rig.Numbers(1, 100), `", "b/`)+`"`)
	s.Stop()
	edited := s.Edited(intInput, broker.URL, `"a", "b/+"`)
	dying, die := context.WithCancel(t.Context())
	edited.OnBookmark = func(string) {
		die()
		runtime.Goexit()
	}
	s = edited.Start()
	s.Eventually("the first bookmark", func() bool {
		s.Save(len(s.Readings))
		return dying.Err() != nil
	})
	s.Stop()
	edited.OnBookmark = nil
	broker.Publish("b/0", "1", true)
	s = edited.Start()
	s.SaveUntil("1")
	broker.Burst("b/1", 2, 3)
	s.SaveUntil("3")
	rig.Equal(t, s.Emitted, rig.Numbers(0, 3)...)
}

// leftByVersion5 adds a filter to the session and the bookmark of a stopped input, as that version would have.
func leftByVersion5(t *testing.T, broker *testbroker.Broker, s *rig.Run, id, filter string) {
	client, err := mqttclient.Connect(t.Context(), mqttclient.Options{
		ID: id, Session: time.Hour, Receive: func(*mqttclient.Message, func()) {},
		Dial: func(ctx context.Context) (net.Conn, error) {
			return s.Dial(ctx, strings.TrimPrefix(broker.URL, "mqtt://"))
		},
	})
	must(t, err)
	defer client.Close()
	must(t, client.Subscribe(t.Context(), mqttclient.Subscription{QoS: 1, Live: true}, filter))
	mark, _ := s.Bookmark(t.Context())
	must(t, s.SetBookmark(t.Context(), strings.Replace(mark, `"Filters":[`, fmt.Sprintf(`"Filters":[%q,`, filter), 1)))
}

// listenUnder returns a stopped input on a and b/+, and the client identifier of its session.
func listenUnder(t *testing.T, broker *testbroker.Broker) (s *rig.Run, id string) {
	s = listen(t, broker, broker.URL, `"b/+"`)
	s.Stop()
	var session struct{ Name, Founder string }
	mark, _ := s.Bookmark(t.Context())
	must(t, json.Unmarshal([]byte(mark), &session))
	return s, fmt.Sprintf("bodyline%x", sha256.Sum256(fmt.Appendf(nil, "%s %q", session.Founder, session.Name)))[:23]
}

func TestWhatWasQueuedForOverlappingTopicsGoesToErrors(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "allow_duplicate_messages true")
	s, id := listenUnder(t, broker)
	leftByVersion5(t, broker, s, id, "+/c")
	broker.Publish("b/c", "100", false)
	broker.Publish("b/d", "1", false)
	s = s.Edited(intInput, broker.URL, `"a", "+/+"`).Start()
	s.SaveUntil("1")
	s.Eventually("the queue's end", func() bool {
		s.Save(len(s.Readings))
		mark, _ := s.Bookmark(t.Context())
		return !strings.Contains(mark, "Doubling") && strings.Contains(mark, "+/+")
	})
	broker.Burst("b/c", 2, 3)
	s.SaveUntil("3")
	const report = `error: the message "100" on "b/c" is not delivered, since it was queued for two overlapping topics and may be a copy`
	rig.Equal(t, s.Emitted, "0", report, report, "1", "2", "3")
}

func TestAnInputLeavesItsGroupOnceItsPrefixIsDropped(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s, id := listenUnder(t, broker)
	leftByVersion5(t, broker, s, id, "$share/home/meter")
	broker.Publish("meter", "1", false)
	other := broker.Subscribe("$share/home/meter")
	broker.Publish("b/c", "2", true)
	s = s.Edited(intInput, broker.URL, `"a", "b/+", "meter"`).Start()
	s.SaveUntil("2")
	s.SaveMessages(1) // A replay comes once the subscriptions stand.
	broker.Burst("meter", 3, 6)
	s.SaveUntil("6")
	rig.Equal(t, s.Emitted, rig.Numbers(0, 6)...)
	for n := 3; n <= 6; n++ {
		rig.Equal(t, []string{rig.Receive(t, other)}, fmt.Sprint("meter ", n))
	}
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

func TestEditsOfOverlappingTopicsUnderTrafficRepeatNothing(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "allow_duplicate_messages true")
	s := listen(t, broker, broker.Old(), `"b/c"`) // which makes plain subscriptions
	s.Stop()
	var published atomic.Int64
	var publisher sync.WaitGroup
	publishing, stop := context.WithCancel(t.Context())
	defer publisher.Wait()
	defer stop()
	publisher.Go(func() {
		for ; publishing.Err() == nil; time.Sleep(time.Millisecond) {
			broker.Publish("b/c", fmt.Sprint(published.Add(1)), true)
		}
	})
	for _, filters := range []string{`"a","b/c"`, `"b/+"`, `"+/c"`, `"#"`, `"b/c"`} {
		s.Stop()
		s = s.Edited(intInput, broker.URL, filters).Start()
		saveUntilMarked(s, `"Filters":[`+filters+`]`, `"Options":"live"`)
		s.SaveMessages(20)
	}
	last, gaps := -1, 0
	for _, text := range s.Emitted {
		n, err := strconv.Atoi(text)
		if n > last+1 {
			gaps++
		}
		if err != nil || n <= last || gaps > 1 && !s.HasMissed(editGap) {
			t.Fatalf("%s came after %d", text, last)
		}
		last = n
	}
	if !s.HasMissed("subscribe anew") {
		t.Error("the gap is not listed")
	}
}
