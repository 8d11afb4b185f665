package device_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// subscribed starts an input on home/#, and knows that it has subscribed by a retained 0.
func subscribed(t *testing.T, attributes string) (*testbroker.Broker, *run) {
	broker := testbroker.Start(t)
	broker.Publish("home/hall", "0", true)
	s := newRig(t, `mqtt_in "it" { ; broker = %q ; topic = "home/#" ; %s ; }`, broker.URL, attributes).start()
	s.saveMessages(1)
	return broker, s
}

func (r *rig) Report(cause string) { r.emitted = append(r.emitted, "error: "+cause) }
func (r *rig) Delete(key string)   { delete(r.state, key) }

// bookmarks holds the bookmark of each rig's Body, which is its test.
var bookmarks sync.Map

func (r *rig) Bookmark(context.Context) (string, error) {
	mark, _ := bookmarks.LoadOrStore(r.t, "")
	return mark.(string), nil
}

func (r *rig) SetBookmark(_ context.Context, text string) error {
	bookmarks.Store(r.t, text)
	return nil
}

// missed holds the causes of possible losses, by test.
var missed sync.Map

func (r *rig) MayHaveMissed(_ context.Context, cause string) error {
	missed.Store([2]any{r.t, cause}, true)
	return nil
}

// mayHaveMissed reports whether a possible loss has been reported with these words.
func (r *rig) mayHaveMissed(words string) (found bool) {
	for key := range missed.Range {
		k := key.([2]any)
		found = found || k[0] == r.t && strings.Contains(k[1].(string), words)
	}
	return found
}

// next saves notices, and returns the first reading that is a device's message.
func (s *run) next() reading {
	s.t.Helper()
	for {
		next := receive(s.t, s.readings)
		if !device.IsNotice(next.value) {
			return next
		}
		s.keep(next)
	}
}

func (s *run) field(r reading, name string) component.Value {
	i, _ := s.Inbox.FieldIndex(name)
	return r.value.Index(i)
}

func (s *run) keep(r reading) {
	s.t.Helper()
	if must(s.t, s.Processor.Process(s.rig, component.Inbox, r.value)); r.settled != nil {
		r.settled(true)
	}
}

func (s *run) saveMessages(count int) {
	s.t.Helper()
	for range count {
		s.keep(s.next())
	}
}

// inBothVersions runs a test against a broker of today, and one that knows only 3.1.1.
func inBothVersions(t *testing.T, test func(t *testing.T, broker *testbroker.Broker, url string), settings ...string) {
	for _, version := range []string{"5", "3.1.1"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			broker := testbroker.Start(t, settings...)
			if version == "5" {
				test(t, broker, broker.URL)
			} else {
				test(t, broker, broker.Old())
			}
		})
	}
}

// listen starts an input on a and whatever other topics, and waits for a retained 0 there.
func listen(t *testing.T, broker *testbroker.Broker, url, others string) *run {
	broker.Publish("a", "0", true)
	s := newRig(t, `mqtt_in "it" { ; broker = %q ; topics = ["a", %s] ; type = int ; }`, url, others).start()
	s.saveUntil("0")
	return s
}

// numbers lists those from first to last.
func numbers(first, last int) (list []string) {
	for n := first; n <= last; n++ {
		list = append(list, strconv.Itoa(n))
	}
	return list
}

// saveUntil saves readings until one emits last.
func (s *run) saveUntil(last string) {
	s.t.Helper()
	for len(s.emitted) == 0 || s.emitted[len(s.emitted)-1] != last {
		s.save(1)
	}
}

func TestMQTTInReadsPayloadsAndTopics(t *testing.T) {
	broker, s := subscribed(t, `payload = float ; emit = "${topic} ${value}" ; skip_missing = true`)
	for _, payload := range []string{"nan", "warm", "\xff", `"21.5"`} {
		broker.Publish("home/Küche", payload, false)
	}
	s.saveMessages(4)
	equal(t, s.emitted, `"home/hall 0"`, `error: cannot read the payload: want float, got "warm"`, "error: cannot read the payload: it is not UTF-8 text", `"home/Küche 21.5"`)
}

func TestMQTTInLosesAndRepeatsNothingInAMove(t *testing.T) {
	broker, s := subscribed(t, "type = int")
	broker.Publish("home/hall", "1", true)
	s.keep(reading{value: s.next().value}) // saved, but its host is lost before it can acknowledge
	broker.Publish("home/hall", "2", false)
	s.next().settled(false)
	s.stop()
	broker.Publish("home/hall", "2", true)

	s = s.start()
	s.saveUntil("2")
	for retained := false; !retained; {
		next := s.next()
		retained = s.field(next, "retained").Bool()
		s.keep(next)
	}
	equal(t, s.emitted, "0", "1", "2", "2")
}

func TestEvictedMQTTClientDoesNotDialAgain(t *testing.T) {
	broker, old := subscribed(t, "type = int")
	successor := old.start()
	mentions(t, receive(t, old.ended), "connection was lost")
	broker.Publish("home/hall", "1", false)
	successor.saveUntil("1")
	equal(t, successor.emitted, "0", "1")
}

func TestMQTTOut(t *testing.T) {
	broker := testbroker.Start(t)
	r := newRig(t, `mqtt_out "it" { ; from = in ; broker = %q ; topic = "lamp/${value}" ; payload = { on = true } ; }`, broker.URL)
	published := broker.Subscribe("#")
	must(t, r.probe())
	r.lapsed = component.NotDone(errors.New("lapsed"))
	mentions(t, r.expect("late", "not done"), "lapsed")
	r.lapsed = nil
	must(t, r.act("hall"))
	equal(t, []string{receive(t, published)}, `lamp/hall {"on":true}`)
	mentions(t, r.act("#"), "cannot publish")

	broker.Stop()
	mentions(t, r.probe(), "refused")
	if r.act("racing the news of the lost connection") == nil {
		t.Fatal("published without a broker")
	}
	_ = r.expect("hall", "not done")
	broker.Restart()
	published = broker.Subscribe("#")
	must(t, r.act("attic"))
	equal(t, []string{receive(t, published)}, `lamp/attic {"on":true}`)
}

func TestANewSessionsMessagesAreNoRepeats(t *testing.T) {
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		s := listen(t, broker, url, "")
		for range 4 {
			broker.Publish("a", "7", false)
		}
		s.saveMessages(4)
		s.stop()
		broker.Restart()
		broker.Publish("a", "1", true)
		s = s.start()
		s.saveUntil("1")
		for range 3 { // sent to a host that never saves them
			broker.Publish("a", "7", false)
			s.next()
		}
		s.stop()
		broker.Publish("a", "2", true)
		s = s.start()
		s.saveUntil("2")
		mentions(t, errors.New(s.emitted[5]), "no longer has this input's session")
		equal(t, s.emitted[6:], "1", "7", "7", "7", "2")
	})
}

func TestWhatTheBrokerDropsIsCounted(t *testing.T) {
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		s := listen(t, broker, url, `"b"`)
		s.stop()
		broker.Publish("a", "", true) // with nothing retained, no later message shows the gap
		broker.Burst("b", 1, 3000)
		s = s.start()
		for !strings.Contains(s.emitted[len(s.emitted)-1], "are lost") {
			s.save(1)
		}
		came := s.emitted[2 : len(s.emitted)-1] // after 0, and the empty message that cannot be read
		equal(t, came, numbers(1, len(came))...)
		mentions(t, errors.New(s.emitted[len(s.emitted)-1]), "error: at least "+strconv.Itoa(3000-len(came))+" messages are lost")
	}, "max_queued_messages 1000")
}

func TestABurstFitsTheWindow(t *testing.T) {
	broker := testbroker.Start(t, "max_queued_messages 1000")
	s := listen(t, broker, broker.URL, "")
	broker.Burst("a", 1, 5000)
	s.saveMessages(5000)
	equal(t, s.emitted, numbers(0, 5000)...)
}

func TestManyUnacknowledgedMessagesComeOnce(t *testing.T) {
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		s := listen(t, broker, url, "")
		broker.Burst("a", 1, 3000)
		for range 3000 {
			s.keep(reading{value: s.next().value})
		}
		s.stop()
		broker.Publish("a", "3001", true)
		s = s.start()
		s.saveUntil("3001")
		equal(t, s.emitted, numbers(0, 3001)...)
	}, "max_inflight_messages 0")
}

func TestOverlappingFiltersBringAMessageOnceAndNoFalseAlarm(t *testing.T) {
	broker := testbroker.Start(t, "max_queued_messages 1000")
	s := listen(t, broker, broker.URL, `"b/+", "+/c"`)
	broker.Burst("a", 1, 100)
	broker.Burst("b/c", 101, 110)
	s.saveUntil("110")
	equal(t, s.emitted, numbers(0, 110)...)

	s.stop()
	broker.Burst("b/c", 111, 2000)
	for s = s.start(); !slices.ContainsFunc(s.emitted, func(e string) bool { return strings.Contains(e, "are lost, or up to ") }); {
		s.save(1)
	}
}

func TestEveryStrayPacketNumberIsReported(t *testing.T) {
	for name, c := range map[string]struct {
		packets []int
		report  string
	}{
		"the numbers wrap":   {[]int{65534, 65535, 1, 2}, ""},
		"a gap as they wrap": {[]int{65533, 2}, "3 messages are lost"},
		"an early gap":       {[]int{1, 3}, "1 messages are lost"},
		"a step back":        {[]int{20, 21, 15, 16}, "an older copy"},
	} {
		r := newRig(t, `mqtt_in "it" { ; broker = "mqtt://hub.example" ; topic = "a" ; type = int ; skip_missing = true ; }`)
		r.state["numbered"] = component.Int(1)
		for _, packet := range c.packets {
			v, err := r.Inbox.ParseJSON([]byte(`{"payload":"","packet":` + strconv.Itoa(packet) + `}`))
			must(t, err)
			must(t, r.Processor.Process(r, component.Inbox, v))
		}
		if len(r.emitted) != min(len(c.report), 1) || !strings.Contains(strings.Join(r.emitted, ""), c.report) {
			t.Errorf("%s: got %q, want %q", name, r.emitted, c.report)
		}
	}
}

// A host makes a new session and dies before the Body knows. The next dies with messages that are the
// same, in number and payload, as the old session's.
func TestTwoFaultsMakeNoNewMessageARepeat(t *testing.T) {
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		s := listen(t, broker, url, "")
		for range 6 {
			broker.Publish("a", "7", false)
		}
		s.saveMessages(6)
		s.stop()
		broker.Restart()
		broker.Publish("a", "1", true)
		for s = s.start(); receive(t, s.readings).settled == nil; {
		}
		s.stop()
		s = s.start()
		s.saveUntil("1")
		for range 2 {
			broker.Publish("a", "7", false)
			s.next()
		}
		s.stop()
		broker.Publish("a", "2", true)
		s = s.start()
		s.saveUntil("2")
		mentions(t, errors.New(s.emitted[7]), "are lost")
		equal(t, s.emitted[8:], "1", "7", "7", "2")
	})
}

func TestASingleDropShowsAmongOverlappingFilters(t *testing.T) {
	broker := testbroker.Start(t, "max_queued_messages 3")
	s := listen(t, broker, broker.URL, `"b/+", "+/c"`)
	s.stop()
	broker.Publish("a", "", true)
	broker.Burst("b/d", 1, 3)
	for s = s.start(); !strings.Contains(s.emitted[len(s.emitted)-1], "are lost"); {
		s.save(1)
	}
}

func TestWhatCannotBeSeenIsAPossibleLoss(t *testing.T) {
	acl := filepath.Join(t.TempDir(), "acl")
	must(t, os.WriteFile(acl, []byte("topic readwrite #\n"), 0o600)) // which leaves out $SYS
	t.Run("an unknown broker", func(t *testing.T) {
		broker := testbroker.Start(t, "acl_file "+acl)
		if s := listen(t, broker, broker.URL, ""); !s.mayHaveMissed("does not tell what it drops") {
			t.Fatal("nothing was reported")
		}
	})
	t.Run("an absence", func(t *testing.T) {
		_, s := subscribed(t, "type = int")
		if s.stop(); s.mayHaveMissed("") {
			t.Fatal("a false alarm")
		}
		if s.start().saveMessages(1); !s.mayHaveMissed("was away") {
			t.Fatal("nothing was reported")
		}
	})
	t.Run("a burst of QoS 0", func(t *testing.T) {
		broker, s := subscribed(t, "qos = 0")
		broker.Publish("home/hall", strings.Repeat("x", 64<<10), false)
		testkit.Poller(10*time.Millisecond, patience)(t, "a report", func() bool { return s.mayHaveMissed("burst") })
	})
}

func TestAnOutputRefusesABrokerThatHidesDenials(t *testing.T) {
	const block = `mqtt_out "it" { ; from = in ; broker = %q ; topic = "a" ; %s ; }`
	url := testbroker.Start(t).Old()
	for _, attribute := range []string{"unconfirmed = true", "qos = 0"} {
		must(t, newRig(t, block, url, attribute).act("on"))
	}
	r := newRig(t, block, url, "")
	mentions(t, r.probe(), "only MQTT 3.1.1")
	mentions(t, r.expect("on", "not done"), "only MQTT 3.1.1")
}

func TestARetainedMessageCountsIfItChanged(t *testing.T) {
	for mode, want := range map[string][]string{"changed": {"0", "1", "0"}, "first": {"0", "1"}, "always": {"0", "0", "1", "0"}} {
		t.Run(mode, func(t *testing.T) {
			broker, s := subscribed(t, `type = int ; qos = 0 ; retained = "`+mode+`"`)
			s.stop()
			s = s.start()
			s.saveMessages(1)
			broker.Publish("home/hall", "1", true)
			s.saveMessages(1)
			s.stop()
			broker.Publish("home/hall", "0", true)
			s = s.start()
			s.saveMessages(1)
			equal(t, s.emitted, want...)
		})
	}
}

func TestAnOversizeMessageHoldsNothingUp(t *testing.T) {
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		s := listen(t, broker, url, "")
		broker.Publish("a", strings.Repeat("1", 3<<20), false)
		broker.Publish("a", "1", false)
		s.saveUntil("1")
		equal(t, s.emitted, "0", "error: the payload is larger than the limit of 1048576 bytes", "1")
	})
}

func TestNoTopicWedgesAnOutput(t *testing.T) {
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		r := newRig(t, `mqtt_out "it" { ; from = in ; broker = %q ; topic = value ; payload = "x" ; unconfirmed = true ; }`, url)
		for _, topic := range []string{"a\uffff", "\ufdd0", "\U0001fffe", "a\u0085", strings.Repeat("a/", 200)} {
			mentions(t, r.act(topic), "cannot publish")
		}
		published := broker.Subscribe("#")
		for _, topic := range []string{"Küche/\U0001f4a1\ufffd", strings.Repeat("a/", 199)} {
			must(t, r.act(topic))
			equal(t, []string{receive(t, published)}, topic+" x")
		}
	})
}

func TestWhatTheBrokerRejectsHasFailed(t *testing.T) {
	acl := filepath.Join(t.TempDir(), "acl")
	must(t, os.WriteFile(acl, []byte("topic readwrite open/#\n"), 0o600))
	const block = `mqtt_out "it" { ; from = in ; broker = %q ; topic = value ; retain = %v ; }`
	broker := testbroker.Start(t, "acl_file "+acl, "max_packet_size 500", "message_size_limit 100", "retain_available false")
	r := newRig(t, block, broker.URL, false)
	mentions(t, r.expect("closed", "failed"), "not authorised")
	mentions(t, r.expect("open/"+strings.Repeat("a", 100), "failed"), "too large")
	mentions(t, r.expect("open/"+strings.Repeat("a", 500), "failed"), "limit is 500")
	must(t, r.act("open/door"))
	mentions(t, newRig(t, block, broker.URL, true).expect("open/door", "failed"), "retain is not supported")
}

func TestARefusedLoginSaysWhy(t *testing.T) {
	passwords := filepath.Join(t.TempDir(), "passwords")
	must(t, os.WriteFile(passwords, nil, 0o600))
	inBothVersions(t, func(t *testing.T, _ *testbroker.Broker, url string) {
		r := newRig(t, `mqtt_in "it" { ; broker = %q ; topic = "a" ; username = "me" ; password_secret = "key" ; }`, url)
		mentions(t, r.probe(), "refused the connection: not authorised")
		r = newRig(t, `const { hub = { url = %q, username = "me", password_secret = "key" } } ; mqtt_in "it" { ; broker = const.hub ; topic = "a" ; }`, url)
		mentions(t, r.probe(), "refused the connection: not authorised")
	}, "password_file "+passwords)
}

func TestOnlyARetainedOutputIsRepeatableByDefault(t *testing.T) {
	var got []bool
	for _, attributes := range []string{"qos = 1", "retain = true", "retain = true ; repeatable = false"} {
		got = append(got, newRig(t, `mqtt_out "it" { ; from = in ; broker = "mqtt://hub.example" ; topic = "a" ; %s ; }`, attributes).shape.Repeatable)
	}
	if !slices.Equal(got, []bool{false, true, false}) {
		t.Fatal(got)
	}
}

func TestTheOutputsOfOneBodyShareAConnection(t *testing.T) {
	broker := testbroker.Start(t)
	publish := func(t *testing.T) {
		for topic := range 3 {
			must(t, newRig(t, `mqtt_out "it" { ; from = in ; broker = { url = %q } ; topic = "%d" ; }`, broker.URL, topic).act("on"))
		}
	}
	t.Run("one Body", publish)
	t.Run("another", publish)
	if count := broker.Connections(); count != 2 {
		t.Fatalf("two Bodies made %d connections", count)
	}
}

func TestAWaitingPublicationIsCarriedOutByOneProgram(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	published := broker.Subscribe("#")
	r := waits(t, "on", `mqtt_out "it" { ; from = in ; broker = "mqtt://old.example" ; topic = "old" ; }`,
		`mqtt_out "it" { ; from = in ; broker = "`+broker.URL+`" ; topic = "new" ; }`)
	must(t, r.carryOut())
	equal(t, []string{receive(t, published)}, "new on")
}
