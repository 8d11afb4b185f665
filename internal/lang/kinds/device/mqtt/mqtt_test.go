package mqtt_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

var must = testkit.Must

// subscribed starts an input on home/#, and knows that it has subscribed by a retained 0.
func subscribed(t *testing.T, attributes string) (*testbroker.Broker, *rig.Run) {
	broker := testbroker.Start(t)
	broker.Publish("home/hall", "0", true)
	s := rig.New(t, `mqtt_in "it" { ; broker = %q ; topic = "home/#" ; %s ; }`, broker.URL, attributes).Start()
	s.SaveMessages(1)
	return broker, s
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
func listen(t *testing.T, broker *testbroker.Broker, url, others string) *rig.Run {
	broker.Publish("a", "0", true)
	s := rig.New(t, `mqtt_in "it" { ; broker = %q ; topics = ["a", %s] ; type = int ; }`, url, others).Start()
	s.SaveUntil("0")
	return s
}

func TestMQTTInReadsPayloadsAndTopics(t *testing.T) {
	broker, s := subscribed(t, `payload = float ; emit = "${topic} ${value}" ; skip_missing = true`)
	for _, payload := range []string{"nan", "warm", "\xff", `"21.5"`} {
		broker.Publish("home/Küche", payload, false)
	}
	s.SaveMessages(4)
	rig.Equal(t, s.Emitted, `"home/hall 0"`, `error: cannot read the payload: want float, got "warm"`, "error: cannot read the payload: it is not UTF-8 text", `"home/Küche 21.5"`)
}

func TestMQTTInLosesAndRepeatsNothingInAMove(t *testing.T) {
	broker, s := subscribed(t, "type = int")
	broker.Publish("home/hall", "1", true)
	s.Keep(rig.Reading{Value: s.Next().Value}) // saved, but its host is lost before it can acknowledge
	broker.Publish("home/hall", "2", false)
	s.Next().Settled(false)
	s.Stop()
	broker.Publish("home/hall", "2", true)

	s = s.Start()
	s.SaveUntil("2")
	saveUntilReplay(s)
	rig.Equal(t, s.Emitted, "0", "1", "2", "2")
}

func TestEvictedMQTTClientDoesNotDialAgain(t *testing.T) {
	broker, old := subscribed(t, "type = int")
	successor := old.Start()
	rig.Mentions(t, rig.Receive(t, old.Ended), "connection was lost")
	broker.Publish("home/hall", "1", false)
	successor.SaveUntil("1")
	rig.Equal(t, successor.Emitted, "0", "1")
}

func TestMQTTOut(t *testing.T) {
	broker := testbroker.Start(t)
	r := rig.New(t, `mqtt_out "it" { ; from = in ; broker = %q ; topic = "lamp/${value}" ; payload = { on = true } ; }`, broker.URL)
	published := broker.Subscribe("#")
	must(t, r.Probe())
	r.Lapsed = component.NotDone(errors.New("lapsed"))
	rig.Mentions(t, r.Expect("late", "not done"), "lapsed")
	r.Lapsed = nil
	must(t, r.Act("hall"))
	rig.Equal(t, []string{rig.Receive(t, published)}, `lamp/hall {"on":true}`)
	rig.Mentions(t, r.Act("#"), "cannot publish")

	broker.Stop()
	rig.Mentions(t, r.Probe(), "refused")
	if r.Act("racing the news of the lost connection") == nil {
		t.Fatal("published without a broker")
	}
	_ = r.Expect("hall", "not done")
	broker.Restart()
	published = broker.Subscribe("#")
	must(t, r.Act("attic"))
	rig.Equal(t, []string{rig.Receive(t, published)}, `lamp/attic {"on":true}`)
}

func TestANewSessionsMessagesAreNoRepeats(t *testing.T) {
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		s := listen(t, broker, url, "")
		for range 4 {
			broker.Publish("a", "7", false)
		}
		s.SaveMessages(4)
		s.Stop()
		broker.Restart()
		broker.Publish("a", "1", true)
		s = s.Start()
		s.SaveUntil("1")
		for range 3 { // sent to a host that never saves them
			broker.Publish("a", "7", false)
			s.Next()
		}
		s.Stop()
		broker.Publish("a", "2", true)
		s = s.Start()
		s.SaveUntil("2")
		rig.Mentions(t, errors.New(s.Emitted[5]), "no longer has this input's session")
		rig.Equal(t, s.Emitted[6:], "1", "7", "7", "7", "2")
	})
}

func TestWhatTheBrokerDropsIsCounted(t *testing.T) {
	testkit.Long(t)
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		s := listen(t, broker, url, `"b"`)
		s.Stop()
		broker.Publish("a", "", true) // with nothing retained, no later message shows the gap
		broker.Burst("b", 1, 3000)
		s = s.Start()
		for !strings.Contains(s.Emitted[len(s.Emitted)-1], "are lost") {
			s.Save(1)
		}
		came := s.Emitted[2 : len(s.Emitted)-1] // after 0, and the empty message that cannot be read
		rig.Equal(t, came, rig.Numbers(1, len(came))...)
		rig.Mentions(t, errors.New(s.Emitted[len(s.Emitted)-1]), "error: at least "+strconv.Itoa(3000-len(came))+" messages are lost")
	}, "max_queued_messages 1000")
}

func TestABurstFitsTheWindow(t *testing.T) {
	broker := testbroker.Start(t, "max_queued_messages 1000")
	s := listen(t, broker, broker.URL, "")
	broker.Burst("a", 1, 5000)
	s.SaveMessages(5000)
	rig.Equal(t, s.Emitted, rig.Numbers(0, 5000)...)
}

func TestManyUnacknowledgedMessagesComeOnce(t *testing.T) {
	testkit.Long(t)
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		s := listen(t, broker, url, "")
		broker.Burst("a", 1, 3000)
		for range 3000 {
			s.Keep(rig.Reading{Value: s.Next().Value})
		}
		s.Stop()
		broker.Publish("a", "3001", true)
		s = s.Start()
		s.SaveUntil("3001")
		rig.Equal(t, s.Emitted, rig.Numbers(0, 3001)...)
	}, "max_inflight_messages 0")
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
		r := rig.New(t, `mqtt_in "it" { ; broker = "mqtt://hub.example" ; topic = "a" ; type = int ; skip_missing = true ; }`)
		r.State["numbered"] = component.Int(1)
		for _, packet := range c.packets {
			v, err := r.Inbox.ParseJSON([]byte(`{"payload":"","packet":` + strconv.Itoa(packet) + `}`))
			must(t, err)
			must(t, r.Processor.Process(r, component.Inbox, v))
		}
		if len(r.Emitted) != min(len(c.report), 1) || !strings.Contains(strings.Join(r.Emitted, ""), c.report) {
			t.Errorf("%s: got %q, want %q", name, r.Emitted, c.report)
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
		s.SaveMessages(6)
		s.Stop()
		broker.Restart()
		broker.Publish("a", "1", true)
		for s = s.Start(); rig.Receive(t, s.Readings).Settled == nil; {
		}
		s.Stop()
		s = s.Start()
		s.SaveUntil("1")
		for range 2 {
			broker.Publish("a", "7", false)
			s.Next()
		}
		s.Stop()
		broker.Publish("a", "2", true)
		s = s.Start()
		s.SaveUntil("2")
		rig.Mentions(t, errors.New(s.Emitted[7]), "are lost")
		rig.Equal(t, s.Emitted[8:], "1", "7", "7", "2")
	})
}

func TestWhatCannotBeSeenIsAPossibleLoss(t *testing.T) {
	acl := filepath.Join(t.TempDir(), "acl")
	must(t, os.WriteFile(acl, []byte("topic readwrite #\n"), 0o600)) // which leaves out $SYS
	t.Run("an unknown broker", func(t *testing.T) {
		broker := testbroker.Start(t, "acl_file "+acl)
		if s := listen(t, broker, broker.URL, ""); !s.HasMissed("does not tell what it drops") {
			t.Fatal("nothing was reported")
		}
	})
	t.Run("an absence", func(t *testing.T) {
		_, s := subscribed(t, "type = int")
		if s.Stop(); s.HasMissed("") {
			t.Fatal("a false alarm")
		}
		if s.Start().SaveMessages(1); !s.HasMissed("was away") {
			t.Fatal("nothing was reported")
		}
	})
	t.Run("a burst of QoS 0", func(t *testing.T) {
		broker, s := subscribed(t, "qos = 0")
		broker.Publish("home/hall", strings.Repeat("x", 64<<10), false)
		testkit.Poller(10*time.Millisecond, rig.Patience)(t, "a report", func() bool { return s.HasMissed("burst") })
	})
}

func TestAnOutputRefusesABrokerThatHidesDenials(t *testing.T) {
	const block = `mqtt_out "it" { ; from = in ; broker = %q ; topic = "a" ; %s ; }`
	url := testbroker.Start(t).Old()
	for _, attribute := range []string{"unconfirmed = true", "qos = 0"} {
		must(t, rig.New(t, block, url, attribute).Act("on"))
	}
	r := rig.New(t, block, url, "")
	rig.Mentions(t, r.Probe(), "only MQTT 3.1.1")
	rig.Mentions(t, r.Expect("on", "not done"), "only MQTT 3.1.1")
}

func TestARetainedMessageCountsIfItChanged(t *testing.T) {
	testkit.Long(t)
	for mode, want := range map[string][]string{"changed": {"0", "1", "0"}, "first": {"0", "1"}, "always": {"0", "0", "1", "0"}} {
		t.Run(mode, func(t *testing.T) {
			broker, s := subscribed(t, `type = int ; qos = 0 ; retained = "`+mode+`"`)
			s.Stop()
			s = s.Start()
			s.SaveMessages(1)
			broker.Publish("home/hall", "1", true)
			s.SaveMessages(1)
			s.Stop()
			broker.Publish("home/hall", "0", true)
			s = s.Start()
			s.SaveMessages(1)
			rig.Equal(t, s.Emitted, want...)
		})
	}
}

func TestAnOversizeMessageHoldsNothingUp(t *testing.T) {
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		s := listen(t, broker, url, "")
		broker.Publish("a", strings.Repeat("1", 3<<20), false)
		broker.Publish("a", "1", false)
		s.SaveUntil("1")
		rig.Equal(t, s.Emitted, "0", "error: the payload is larger than the limit of 1048576 bytes", "1")
	}, "max_packet_size 4000000") // Mosquitto 2.1 takes only 2 MB by default.
}

func TestNoTopicWedgesAnOutput(t *testing.T) {
	inBothVersions(t, func(t *testing.T, broker *testbroker.Broker, url string) {
		r := rig.New(t, `mqtt_out "it" { ; from = in ; broker = %q ; topic = value ; payload = "x" ; unconfirmed = true ; }`, url)
		for _, topic := range []string{"a\uffff", "\ufdd0", "\U0001fffe", "a\u0085", strings.Repeat("a/", 200)} {
			rig.Mentions(t, r.Act(topic), "cannot publish")
		}
		published := broker.Subscribe("#")
		for _, topic := range []string{"Küche/\U0001f4a1\ufffd", strings.Repeat("a/", 199)} {
			must(t, r.Act(topic))
			rig.Equal(t, []string{rig.Receive(t, published)}, topic+" x")
		}
	})
}

func TestWhatTheBrokerRejectsHasFailed(t *testing.T) {
	acl := filepath.Join(t.TempDir(), "acl")
	must(t, os.WriteFile(acl, []byte("topic readwrite open/#\n"), 0o600))
	const block = `mqtt_out "it" { ; from = in ; broker = %q ; topic = value ; retain = %v ; }`
	broker := testbroker.Start(t, "acl_file "+acl, "max_packet_size 500", "message_size_limit 100", "retain_available false")
	r := rig.New(t, block, broker.URL, false)
	rig.Mentions(t, r.Expect("closed", "failed"), "not authorised")
	rig.Mentions(t, r.Expect("open/"+strings.Repeat("a", 100), "failed"), "too large")
	rig.Mentions(t, r.Expect("open/"+strings.Repeat("a", 500), "failed"), "limit is 500")
	must(t, r.Act("open/door"))
	rig.Mentions(t, rig.New(t, block, broker.URL, true).Expect("open/door", "failed"), "retain is not supported")
}

func TestARefusedLoginSaysWhy(t *testing.T) {
	passwords := filepath.Join(t.TempDir(), "passwords")
	must(t, os.WriteFile(passwords, nil, 0o600))
	inBothVersions(t, func(t *testing.T, _ *testbroker.Broker, url string) {
		r := rig.New(t, `mqtt_in "it" { ; broker = %q ; topic = "a" ; username = "me" ; password_secret = "key" ; }`, url)
		rig.Mentions(t, r.Probe(), "refused the connection: not authorised")
		r = rig.New(t, `const { hub = { url = %q, username = "me", password_secret = "key" } } ; mqtt_in "it" { ; broker = const.hub ; topic = "a" ; }`, url)
		rig.Mentions(t, r.Probe(), "refused the connection: not authorised")
	}, "password_file "+passwords)
}

func TestOnlyARetainedOutputIsRepeatableByDefault(t *testing.T) {
	var got []bool
	for _, attributes := range []string{"qos = 1", "retain = true", "retain = true ; repeatable = false"} {
		got = append(got, rig.New(t, `mqtt_out "it" { ; from = in ; broker = "mqtt://hub.example" ; topic = "a" ; %s ; }`, attributes).Shape.Repeatable)
	}
	if !slices.Equal(got, []bool{false, true, false}) {
		t.Fatal(got)
	}
}

func TestTheOutputsOfOneBodyShareAConnection(t *testing.T) {
	broker := testbroker.Start(t)
	publish := func(t *testing.T) {
		for topic := range 3 {
			must(t, rig.New(t, `mqtt_out "it" { ; from = in ; broker = { url = %q } ; topic = "%d" ; }`, broker.URL, topic).Act("on"))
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
	const block = `mqtt_out "it" { ; from = in ; broker = %q ; topic = %q ; }`
	before := fmt.Sprintf(block, "mqtt://old.example", "old")
	rig.Mentions(t, rig.Waits(t, "on", before, fmt.Sprintf(block, broker.URL, "new")).CarryOut(), "was not carried out")
	must(t, rig.Waits(t, "on", before, fmt.Sprintf(block, broker.URL, "old")).CarryOut())
	rig.Equal(t, []string{rig.Receive(t, published)}, "old on")
}

func TestAPublicationThatMayHaveReachedNobodyIsAPossibleLoss(t *testing.T) {
	t.Parallel()
	for cause, attribute := range map[string]string{"qos = 0": "qos = 0", "no subscriber": "", "3.1.1": "unconfirmed = true", "return": ""} {
		t.Run(cause, func(t *testing.T) {
			broker := testbroker.Start(t)
			url := broker.URL
			if cause == "3.1.1" {
				url = broker.Old()
			}
			r := rig.New(t, `mqtt_out "it" { ; from = in ; broker = %q ; topic = "a" ; %s ; }`, url, attribute)
			if cause == "return" {
				broker.Stop()
				rig.Mentions(t, r.Probe(), "refused")
				broker.Restart()
				broker.Subscribe("#") // A logger is back before the device.
			}
			if must(t, r.Act("on")); !r.HasMissed(cause) {
				t.Fatal("nothing was reported")
			}
		})
	}
}
