package device_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// edited returns the rig that follows r after a deploy.
func (r *rig) edited(block string, args ...any) *rig {
	next := newRig(r.t, block, args...)
	next.state, next.emitted, next.handed, next.folder = r.state, r.emitted, r.handed, r.folder
	return next
}

const intInput = `mqtt_in "it" { ; broker = %q ; topics = [%s] ; type = int ; }`

// relay returns another address of a broker. What the broker sends passes through pace.
func relay(t *testing.T, broker *testbroker.Broker, pace func(to io.Writer, from io.Reader)) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			if far, err := net.Dial("tcp", strings.TrimPrefix(broker.URL, "mqtt://")); err == nil {
				go func() { _, _ = io.Copy(far, near); _ = far.Close() }()
				go func() { pace(near, far); _ = near.Close() }()
			}
		}
	}()
	return "mqtt://" + listener.Addr().String()
}

func TestASessionOutlivesItsInputsNameAndItsBrokersAddress(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, "")
	s.stop()
	broker.Burst("a", 1, 3)
	broker.Publish("a", "4", true)
	next := s.edited(intInput, relay(t, broker, func(to io.Writer, from io.Reader) { _, _ = io.Copy(to, from) }), `"a"`)
	next.name = "renamed"
	next.start().saveUntil("4")
	equal(t, next.emitted, numbers(0, 4)...)
}

func TestARecoveredBodyGetsWhatTheBrokerKeptForTheOldOne(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, "")
	backup := s.edited(intInput, broker.URL, `"a"`)
	backup.state, backup.emitted, backup.body = maps.Clone(s.state), nil, "recovered"
	broker.Burst("a", 1, 5)
	s.saveUntil("5")
	s.stop()
	broker.Burst("a", 6, 9)
	s = backup.start()
	s.saveUntil("9")
	mentions(t, errors.New(s.emitted[0]), "recovered from took them")
	equal(t, s.emitted[len(s.emitted)-4:], numbers(6, 9)...)
}

func TestAnotherBrokerIsReportedAndGoingBackBringsNothingStale(t *testing.T) {
	t.Parallel()
	first, second := testbroker.Start(t), testbroker.Start(t)
	s := listen(t, first, first.URL, "")
	for n, broker := range []*testbroker.Broker{second, first} {
		s.stop()
		first.Publish("a", "100", false)
		broker.Publish("a", fmt.Sprint(n+1), true)
		s = s.edited(intInput, broker.URL, `"a"`).start()
		s.saveUntil(fmt.Sprint(n + 1))
		mentions(t, errors.New(s.emitted[len(s.emitted)-2]), "no longer has this input's session")
	}
}

func TestChangingOverlappingFiltersLosesAndRepeatsNothing(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	// The broker takes a message between any two steps of the input's.
	published := make(chan int, 1)
	published <- 0
	busy := relay(t, broker, func(to io.Writer, from io.Reader) {
		for data := make([]byte, 1<<16); ; time.Sleep(time.Millisecond) {
			n, err := from.Read(data)
			if err != nil || t.Context().Err() != nil {
				return
			}
			if last := <-published; last > 0 {
				broker.Burst("a", last, last)
				published <- last + 1
			} else {
				published <- last
			}
			_, _ = to.Write(data[:n])
		}
	})
	s := listen(t, broker, busy, "")
	last := 1
	for _, filters := range []string{`"+"`, `"#", "a"`, `"#"`, `"a"`} {
		s.stop()
		<-published
		published <- last
		s = s.edited(`mqtt_in "it" { ; broker = %q ; topics = [%s] ; type = int ; retained = "ignore" ; }`, busy, filters).start()
		for len(s.emitted) < last+50 {
			s.save(1)
		}
		last = <-published
		published <- 0
	}
	s.stop()
	equal(t, s.emitted, numbers(0, len(s.emitted)-1)...)
}

func TestAStoppedInputOffersNoMessageAfterOneThatItLetGo(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, "")
	s.stop()
	broker.Burst("a", 1, 3000)
	for range 10 {
		s.interrupt(20)
	}
	s = s.start()
	s.saveUntil("3000")
	equal(t, s.emitted, numbers(0, 3000)...)
}

func TestABrokerThatCrashesBackRepeatsNothing(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "persistence true", "persistence_location "+t.TempDir()+"/")
	s := listen(t, broker, broker.URL, "")
	s.stop()
	broker.Burst("a", 1, 4)
	broker.Publish("a", "5", true)
	broker.Save()
	s = s.start()
	s.saveUntil("5")
	s.stop()
	broker.Restart()
	broker.Publish("a", "6", true)
	s.start().saveUntil("6")
	mentions(t, errors.New(s.emitted[6]), "older copy")
	equal(t, slices.Delete(s.emitted, 6, 7), numbers(0, 6)...)
}

func TestABrokerThatCrashesBackTwiceRepeatsNothing(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "persistence true", "persistence_location "+t.TempDir()+"/")
	s := listen(t, broker, broker.URL, "")
	s.stop()
	broker.Publish("a", "1", false)
	broker.Publish("a", "2", true)
	broker.Save()
	for _, last := range []string{"2", "3", "4", "5"} {
		if last != "2" {
			broker.Restart()
			broker.Publish("a", last, true)
		}
		s = s.start()
		s.saveUntil(last)
		s.stop()
	}
	equal(t, slices.DeleteFunc(s.emitted, func(text string) bool { return strings.Contains(text, "older copy") }), numbers(0, 5)...)
}

func TestOneHangUpDoesNotMakeABrokerOld(t *testing.T) {
	t.Parallel()
	var hungUp atomic.Bool
	url := relay(t, testbroker.Start(t), func(to io.Writer, from io.Reader) {
		if hungUp.Swap(true) {
			_, _ = io.Copy(to, from)
		}
	})
	must(t, newRig(t, `mqtt_out "it" { ; from = in ; broker = %q ; topic = "a" ; }`, url).probe())
}

func TestABrokerThatCrashesBackBringsNoFilterBack(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "persistence true", "persistence_location "+t.TempDir()+"/")
	s := listen(t, broker, broker.URL, "")
	s.stop()
	broker.Save()
	broker.Publish("b", "1", true)
	s = s.edited(`mqtt_in "it" { ; broker = %q ; topic = "+" ; type = int ; }`, broker.URL).start()
	s.saveUntil("1")
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		s.save(len(s.readings)) // a lull waits for any that the second connection has brought again
		if mark, _ := s.Bookmark(t.Context()); strings.Contains(mark, `"Filters":["+"]`) {
			break
		} else if time.Since(began) > time.Minute {
			t.Fatalf("the old filter stays in %s", mark)
		}
	}
	s.stop()
	broker.Restart()
	broker.Publish("b", "100", true)
	s = s.start()
	s.saveUntil("100")
	s.emitted = nil
	broker.Burst("a", 1, 3)
	s.saveUntil("3")
	equal(t, s.emitted, numbers(1, 3)...)
}

func TestWhatWasUnderWayLongBeforeACrashIsNotRepeated(t *testing.T) {
	t.Parallel()
	r := newRig(t, intInput, "mqtt://hub.example", `"a"`)
	const message = `{"payload":"1","topic":"a","packet":%d,"duplicate":%v}`
	r.hear(`{"payload":"","request":%q}`, base64.StdEncoding.EncodeToString([]byte("drops are numbered")))
	r.hear(`{"payload":"","packet":1,"request":%q}`, base64.StdEncoding.EncodeToString([]byte("version message")))
	for packet := 2; packet < 10_000; packet++ {
		r.hear(message, packet, false)
	}
	r.emitted = nil
	r.hear(message, 5, true)
	r.hear(message, 6, true)
	if len(r.emitted) != 1 || !strings.Contains(r.emitted[0], "older copy") {
		t.Errorf("got %q", r.emitted)
	}
}

func TestTheInputsOwnMessageAmongThoseUnderWayAtASaveIsARepeatToo(t *testing.T) {
	t.Parallel()
	r := newRig(t, intInput, "mqtt://hub.example", `"a"`)
	hear := func(last int, duplicate bool) {
		r.hear(`{"payload":"","request":%q}`, base64.StdEncoding.EncodeToString([]byte("drops are numbered")))
		for n := 2; n <= last; n++ {
			if n == 3 {
				r.hear(`{"payload":"","packet":%d,"duplicate":%v,"request":%q}`, n, duplicate, base64.StdEncoding.EncodeToString([]byte("version message")))
			} else {
				r.hear(numberedMessage, n, n, duplicate)
			}
		}
	}
	hear(10_000, false)
	r.emitted = nil
	if hear(6, true); len(r.emitted) != 1 || !strings.Contains(r.emitted[0], "older copy") {
		t.Errorf("got %q", r.emitted)
	}
}

const numberedMessage = `{"payload":"%d","topic":"a","packet":%d,"duplicate":%v}`

// afterLaps returns an input that has found 2 to 99 queued, has gone on to last, and has just connected again.
func afterLaps(t *testing.T, last int) *rig {
	if testing.Short() {
		t.Skip("a lap is slow under the race detector")
	}
	r := newRig(t, intInput, "mqtt://hub.example", `"a"`)
	connect := func() {
		r.hear(`{"payload":"","request":%q}`, base64.StdEncoding.EncodeToString([]byte("drops are numbered")))
	}
	connect()
	for n := 2; n <= last; n++ {
		if n == 100 {
			r.hear(`{"payload":"","packet":100,"request":%q}`, base64.StdEncoding.EncodeToString([]byte("version message")))
		} else {
			r.hear(numberedMessage, n, (n-1)%65535+1, false)
		}
	}
	connect()
	r.emitted = nil
	return r
}

func TestWhatWasQueuedALapBeforeACrashIsNotRepeated(t *testing.T) {
	t.Parallel()
	for _, last := range []int{60_000, 65_535 + 50} {
		t.Run(fmt.Sprint(last), func(t *testing.T) {
			t.Parallel()
			r := afterLaps(t, last)
			for n := 2; n < 100; n++ {
				r.hear(numberedMessage, n, n, false)
			}
			r.hear(numberedMessage, -1, 100, false)
			if len(r.emitted) != 2 || !strings.Contains(r.emitted[0], "older copy") || r.emitted[1] != "-1" {
				t.Errorf("got %.200s", strings.Join(r.emitted, " "))
			}
		})
	}
}

func TestTwinsOfAQueueOfALapAgoAreNewIfTheyFollowOn(t *testing.T) {
	t.Parallel()
	r := afterLaps(t, 65_535+1)
	for n := 2; n < 100; n++ {
		r.hear(numberedMessage, n, n, false)
	}
	equal(t, r.emitted, numbers(2, 99)...)
}

// hear gives an input's Processor a message in JSON.
func (r *rig) hear(format string, args ...any) {
	v, err := r.Inbox.ParseJSON(fmt.Appendf(nil, format, args...))
	must(r.t, err)
	must(r.t, r.Processor.Process(r, component.Inbox, v))
}

func TestRepeatsAreKnownAcrossGapsAndTwinsOfALapAgoAreNew(t *testing.T) {
	t.Parallel()
	r := newRig(t, intInput, "mqtt://hub.example", `"a"`)
	const message = `{"payload":"1","topic":"a","packet":%d,"duplicate":%v}`
	for _, duplicate := range []bool{false, true} {
		r.hear(message, 5, duplicate)
		r.hear(message, 5+8192, duplicate)
	}
	equal(t, r.emitted, "1", "1")
	for packet := 10_000; packet < 20_000; packet++ {
		r.hear(message, packet, false)
	}
	r.emitted = nil
	r.hear(message, 5, true)
	equal(t, r.emitted, "1")
}

func TestABrokerThatHidesItsUptimeIsAPossibleLoss(t *testing.T) {
	t.Parallel()
	acl := filepath.Join(t.TempDir(), "acl")
	must(t, os.WriteFile(acl, []byte("topic readwrite a\ntopic read $SYS/broker/version\n"), 0o600))
	broker := testbroker.Start(t, "acl_file "+acl)
	s := listen(t, broker, broker.URL, "")
	s.eventually("a report", func() bool {
		s.save(len(s.readings))
		return s.mayHaveMissed("$SYS/broker/uptime")
	})
}

func TestLargePropertiesLeaveAPayloadWhole(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, "")
	client, err := mqtt.Connect(t.Context(), mqtt.Options{ID: "device", Dial: func(ctx context.Context) (net.Conn, error) {
		return s.Dial(ctx, strings.TrimPrefix(broker.URL, "mqtt://"))
	}})
	must(t, err)
	defer client.Close()
	for _, count := range []int{8, 30} {
		must(t, client.Publish(t.Context(), mqtt.Message{
			Topic: "a", QoS: 1, Payload: make([]byte, 1<<20),
			Properties: &packets.Properties{User: slices.Repeat([]packets.User{{Key: "k", Value: strings.Repeat("v", 60_000)}}, count)},
		}))
		if payload := s.field(s.next(), "payload").Text(); len(payload) != 1<<20 {
			t.Errorf("beside %d properties, the payload has %d bytes", count, len(payload))
		}
	}
}

func TestABurstWithQoS1MayCostMessagesWithQoS0(t *testing.T) {
	t.Parallel()
	broker, s := subscribed(t, "")
	broker.Publish("home/hall", strings.Repeat("x", 64<<10), false)
	s.eventually("a report", func() bool { return s.mayHaveMissed("burst") })
}

func TestAMessageThatOutlastsTheClientsPatienceArrives(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes 12 s")
	}
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, "")
	s.stop()
	broker.Publish("a", "1"+strings.Repeat(" ", 120_000), false)
	slow := relay(t, broker, func(to io.Writer, from io.Reader) {
		for data := make([]byte, 1000); ; time.Sleep(100 * time.Millisecond) {
			n, err := from.Read(data)
			if _, _ = to.Write(data[:n]); err != nil {
				return
			}
		}
	})
	s.edited(intInput, slow, `"a"`).start().saveUntil("1")
}

func TestEachOutputAtQoS0KeepsAConnectionOfItsOwn(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	for _, name := range []string{"a", "b", "a", "b"} {
		r := newRig(t, `mqtt_out "it" { ; from = in ; broker = %q ; topic = "a" ; qos = 0 ; }`, broker.URL)
		r.name = name
		must(t, r.act("on"))
	}
	if count := broker.Connections(); count != 2 {
		t.Fatalf("two outputs made %d connections", count)
	}
}

func (r *rig) BeforeUpgrade(context.Context) (body, name string, err error) {
	return r.t.Name(), "it", nil
}

func TestASessionOfFormat2OutlivesARenameAndARecovery(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	next, old := newRig(t, intInput, broker.URL, `"a"`), fmt.Sprintf(`{"Broker":%q,"Filters":["a"]}`, broker.URL)
	must(t, next.SetBookmark(t.Context(), old))
	s := listen(t, broker, broker.URL, "")
	s.stop()
	must(t, next.SetBookmark(t.Context(), old))
	broker.Burst("a", 1, 3)
	broker.Publish("a", "4", true)
	next.state, next.name, next.body = s.state, "renamed", "recovered"
	next.start().saveUntil("4")
	equal(t, next.emitted, numbers(1, 4)...)
}
