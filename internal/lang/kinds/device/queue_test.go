package device_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

func TestWhatWasQueuedUnderAFormerTopicIsReportedOnce(t *testing.T) {
	t.Parallel()
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		s := listen(t, broker, url, "")
		broker.Publish("a", "1", false)
		s.keep(reading{value: s.next().value}) // saved, and not acknowledged
		s.stop()
		broker.Burst("a", 2, 100)
		broker.Publish("b", "101", true)
		s = s.edited(intInput, url, `"b"`).start()
		s.saveUntil("101")
		want := numbers(0, 101)
		for n := 2; n <= 100; n++ {
			want[n] = `error: the message "` + want[n] + `" came on "a", which the edited input no longer reads`
		}
		equal(t, s.emitted, want...)
	})
}

func TestSteadyTrafficDoesNotHoldUpAnAddedTopic(t *testing.T) {
	t.Parallel()
	acl := filepath.Join(t.TempDir(), "acl")
	must(t, os.WriteFile(acl, []byte("topic readwrite #\n"), 0o600)) // which leaves out $SYS
	broker := testbroker.Start(t, "acl_file "+acl, "max_inflight_messages 1")
	url := broker.Old()
	s := listen(t, broker, url, "")
	s.stop()
	broker.Burst("a", 1, 100) // The broker always has another, as under steady traffic.
	s = s.edited(intInput, url, `"a", "b"`).start()
	s.saveUntil("20")
	s.eventually("the subscription", func() bool {
		mark, _ := s.Bookmark(t.Context())
		return strings.Contains(mark, `"b"`)
	})
	s.saveUntil("100")
	broker.Publish("b", "101", true)
	s.saveUntil("101")
}

func TestAFormerTopicIsNotReadAsTheNewOneIs(t *testing.T) {
	t.Parallel()
	for _, attributes := range []string{"payload = int ; emit = value * 2", "type = float"} {
		broker := testbroker.Start(t)
		s := listen(t, broker, broker.URL, "")
		s.stop()
		broker.Publish("a", "21", false)
		s = s.edited(`mqtt_in "it" { ; broker = %q ; topic = "b" ; %s ; }`, broker.URL, attributes).start()
		for len(s.emitted) < 2 {
			s.save(1)
		}
		mentions(t, errors.New(s.emitted[1]), `"21" came on "a"`)
		s.stop()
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
			s.stop()
			broker.Burst("a", 1, 100)
			broker.RetainAtQoS0("a", "101")
			broker.Publish("elsewhere", "", false)
			s = s.start()
			s.saveUntil("101")
			equal(t, s.emitted, numbers(0, 101)...)
		})
	}
}

func TestAPublicationAtQoS0IsNotDoneUntilTheBrokerHasReadIt(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	r := newRig(t, `mqtt_out "it" { ; from = in ; broker = %q ; topic = "a" ; qos = 0 ; }`, broker.URL)
	must(t, r.act("on"))
	broker.Freeze()
	outcome := make(chan error, 1)
	go func() { outcome <- errors.Join(r.act("racing the signal"), r.act("off")) }()
	time.Sleep(200 * time.Millisecond)
	if broker.Stop(); receive(t, outcome) == nil {
		t.Fatal("it was done, and a successor could overtake it")
	}
}

func TestPublicationsAtQoS0ShareARoundTrip(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	r := newRig(t, `mqtt_out "it" { ; from = in ; broker = %q ; topic = "a" ; qos = 0 ; }`, broker.URL)
	must(t, r.act("on"))
	broker.Freeze()
	for range 20 {
		_, err := r.Effect.Act(t.Context(), r, component.Action{Value: r.handed[0], Lease: func() error { return nil }})
		must(t, err)
	}
	// A new connection must not vouch for what the old one took with it.
	broker.Restart()
	if r.act("off") == nil {
		t.Fatal("all count as done")
	}
	must(t, r.act("off"))
}

func TestALargePublicationMayOutlastTheClientsPatience(t *testing.T) {
	if testing.Short() {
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
	must(t, newRig(t, `mqtt_out "it" { ; from = in ; broker = %q ; topic = "a" ; }`, slow).act(strings.Repeat("x", 600_000)))
}
