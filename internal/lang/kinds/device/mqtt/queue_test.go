package mqtt_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

func TestWhatWasQueuedUnderAFormerTopicIsReportedOnce(t *testing.T) {
	t.Parallel()
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		s := listen(t, broker, url, "")
		broker.Publish("a", "1", false)
		s.Keep(rig.Reading{Value: s.Next().Value}) // saved, and not acknowledged
		s.Stop()
		broker.Burst("a", 2, 100)
		broker.Publish("b", "101", true)
		s = s.Edited(intInput, url, `"b"`).Start()
		s.SaveUntil("101")
		want := rig.Numbers(0, 101)
		for n := 2; n <= 100; n++ {
			want[n] = `error: the message "` + want[n] + `" came on "a", which the edited input no longer reads`
		}
		rig.Equal(t, s.Emitted, want...)
	})
}

func TestSteadyTrafficDoesNotHoldUpAnAddedTopic(t *testing.T) {
	t.Parallel()
	acl := filepath.Join(t.TempDir(), "acl")
	must(t, os.WriteFile(acl, []byte("topic readwrite #\n"), 0o600)) // which leaves out $SYS
	broker := testbroker.Start(t, "acl_file "+acl, "max_inflight_messages 1")
	url := broker.Old()
	s := listen(t, broker, url, "")
	s.Stop()
	broker.Burst("a", 1, 100) // The broker always has another, as under steady traffic.
	s = s.Edited(intInput, url, `"a", "b"`).Start()
	s.SaveUntil("20")
	s.Eventually("the subscription", func() bool {
		mark, _ := s.Bookmark(t.Context())
		return strings.Contains(mark, `"b"`)
	})
	s.SaveUntil("100")
	broker.Publish("b", "101", true)
	s.SaveUntil("101")
}

func TestAFormerTopicIsNotReadAsTheNewOneIs(t *testing.T) {
	t.Parallel()
	for _, attributes := range []string{"payload = int ; emit = value * 2", "type = float"} {
		broker := testbroker.Start(t)
		s := listen(t, broker, broker.URL, "")
		s.Stop()
		broker.Publish("a", "21", false)
		s = s.Edited(`mqtt_in "it" { ; broker = %q ; topic = "b" ; %s ; }`, broker.URL, attributes).Start()
		for len(s.Emitted) < 2 {
			s.Save(1)
		}
		rig.Mentions(t, errors.New(s.Emitted[1]), `"21" came on "a"`)
		s.Stop()
		must(t, s.SetBookmark(t.Context(), ""))
	}
}

func TestARetainedMessageDoesNotOvertakeTheQueue(t *testing.T) {
	t.Parallel()
	acl := filepath.Join(t.TempDir(), "acl")
	must(t, os.WriteFile(acl, []byte("topic readwrite #\n"), 0o600)) // which leaves out $SYS
	for name, setting := range map[string]string{"known as Mosquitto": "", "not known": "acl_file " + acl} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			broker := testbroker.Start(t, setting, "max_inflight_messages 2")
			s := listen(t, broker, broker.Old(), "")
			s.Stop()
			broker.Burst("a", 1, 100)
			broker.PublishAtQoS0("a", "101", true)
			broker.Publish("elsewhere", "", false)
			s = s.Start()
			s.SaveUntil("101")
			rig.Equal(t, s.Emitted, rig.Numbers(0, 101)...)
		})
	}
}

func TestAPublicationAtQoS0IsNotDoneUntilTheBrokerHasReadIt(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	r := rig.New(t, `mqtt_out "it" { ; from = in ; broker = %q ; topic = "a" ; qos = 0 ; }`, broker.URL)
	must(t, r.Act("on"))
	broker.Freeze()
	outcome := make(chan error, 1)
	go func() { outcome <- errors.Join(r.Act("racing the signal"), r.Act("off")) }()
	time.Sleep(200 * time.Millisecond)
	if broker.Stop(); rig.Receive(t, outcome) == nil {
		t.Fatal("it was done, and a successor could overtake it")
	}
}

func TestPublicationsAtQoS0ShareARoundTrip(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	r := rig.New(t, `mqtt_out "it" { ; from = in ; broker = %q ; topic = "a" ; qos = 0 ; }`, broker.URL)
	must(t, r.Act("on"))
	broker.Freeze()
	for range 20 {
		_, err := r.Effect.Act(t.Context(), r, component.Action{Value: r.Handed[0], Lease: func() error { return nil }})
		must(t, err)
	}
	// A new connection must not vouch for what the old one took with it.
	broker.Restart()
	if r.Act("off") == nil {
		t.Fatal("all count as done")
	}
	must(t, r.Act("off"))
}

func TestALargePublicationMayOutlastTheClientsPatience(t *testing.T) {
	testkit.Long(t)
	if testkit.Short() {
		t.Skip("it takes 12 s")
	}
	t.Parallel()
	slow := relay(t, testbroker.Start(t), func(to io.Writer, from io.Reader) {
		greeting := make([]byte, 1000)
		n, _ := from.Read(greeting)
		_, _ = to.Write(greeting[:n])
		time.Sleep(12 * time.Second) // which is all that a client sees of a slow path with large buffers
		_, _ = io.Copy(to, from)
	})
	must(t, rig.New(t, `mqtt_out "it" { ; from = in ; broker = %q ; topic = "a" ; }`, slow).Act(strings.Repeat("x", 600_000)))
}

func TestASavedMessageIsNotReadByAProgramForAnotherTopic(t *testing.T) {
	broker, s := subscribed(t, "payload = int")
	broker.Publish("home/hall", "21", false)
	v := s.Next().Value
	const less, refused = "emit = value - 1", `error: the payload "21" is from before an edit that changed both where payloads come from and how they are read`
	for _, c := range []struct{ broker, topics, emit, want string }{
		{broker.URL, `"other"`, "", "21"},
		{"mqtt://hub.example", `"home/#"`, "", "21"},
		{broker.URL, `"home/#"`, less, "20"},
		{broker.URL, `"home/hall", "other"`, less, "20"},
		{broker.URL, `"other"`, less, refused},
		{"mqtt://hub.example", `"home/#"`, less, refused},
	} {
		r := rig.New(t, `mqtt_in "it" { ; broker = %q ; topics = [%s] ; payload = int ; %s ; }`, c.broker, c.topics, c.emit)
		must(t, r.Processor.Process(r, component.Inbox, v))
		rig.Equal(t, r.Emitted, c.want)
	}
}
