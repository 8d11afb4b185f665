package mqtt_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/mqtt/mqttclient"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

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
	s.Stop()
	broker.Burst("a", 1, 3)
	broker.Publish("a", "4", true)
	next := s.Edited(intInput, relay(t, broker, func(to io.Writer, from io.Reader) { _, _ = io.Copy(to, from) }), `"a"`)
	next.ComponentName = "renamed"
	next.Start().SaveUntil("4")
	rig.Equal(t, next.Emitted, rig.Numbers(0, 4)...)
}

func TestARecoveredBodyGetsWhatTheBrokerKeptForTheOldOne(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, "")
	backup := s.Edited(intInput, broker.URL, `"a"`)
	backup.State, backup.Emitted, backup.BodyName = maps.Clone(s.State), nil, "recovered"
	broker.Burst("a", 1, 5)
	s.SaveUntil("5")
	s.Stop()
	broker.Burst("a", 6, 9)
	s = backup.Start()
	s.SaveUntil("9")
	rig.Mentions(t, errors.New(s.Emitted[0]), "recovered from took them")
	rig.Equal(t, s.Emitted[len(s.Emitted)-4:], rig.Numbers(6, 9)...)
}

func TestAnotherBrokerIsReportedAndGoingBackBringsNothingStale(t *testing.T) {
	t.Parallel()
	first, second := testbroker.Start(t), testbroker.Start(t)
	s := listen(t, first, first.URL, "")
	for n, broker := range []*testbroker.Broker{second, first} {
		s.Stop()
		first.Publish("a", "100", false)
		broker.Publish("a", fmt.Sprint(n+1), true)
		s = s.Edited(intInput, broker.URL, `"a"`).Start()
		s.SaveUntil(fmt.Sprint(n + 1))
		rig.Mentions(t, errors.New(s.Emitted[len(s.Emitted)-2]), "no longer has this input's session")
	}
}

func TestAStoppedInputOffersNoMessageAfterOneThatItLetGo(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, "")
	s.Stop()
	broker.Burst("a", 1, 3000)
	for range 10 {
		s.Interrupt(20)
	}
	s = s.Start()
	s.SaveUntil("3000")
	rig.Equal(t, s.Emitted, rig.Numbers(0, 3000)...)
}

func TestABrokerThatCrashesBackRepeatsNothing(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "persistence true", "persistence_location "+t.TempDir()+"/")
	s := listen(t, broker, broker.URL, "")
	crashBackToQueue(t, broker, s)
}

func TestAQueueBehindAnEarlierConnectionsVersionIsNotRepeatedAfterACrash(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t, "persistence true", "persistence_location "+t.TempDir()+"/")
	s := listen(t, broker, broker.URL, "")
	broker.Publish("a", "1", false)
	s.SaveUntil("1")
	// The input asks for the version at the next lull, and is lost before it has saved the answer.
	for next := rig.Receive(t, s.Readings); device.Messages.Decode(next.Value).Packet == nil; next = rig.Receive(t, s.Readings) {
		s.Keep(next)
	}
	crashBackToQueue(t, broker, s)
}

// crashBackToQueue checks that the numbers up to 6 come once, though the broker goes back to when it had some queued.
func crashBackToQueue(t *testing.T, broker *testbroker.Broker, s *rig.Run) {
	s.Stop()
	broker.Burst("a", len(s.Emitted), 4)
	broker.Publish("a", "5", true)
	broker.Save()
	s = s.Start()
	s.SaveUntil("5")
	s.Stop()
	broker.Restart()
	broker.Publish("a", "6", true)
	s.Start().SaveUntil("6")
	rig.Mentions(t, errors.New(s.Emitted[6]), "older copy")
	rig.Equal(t, slices.Delete(s.Emitted, 6, 7), rig.Numbers(0, 6)...)
}

func TestABrokerThatCrashesBackTwiceRepeatsNothing(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "persistence true", "persistence_location "+t.TempDir()+"/")
	s := listen(t, broker, broker.URL, "")
	s.Stop()
	broker.Publish("a", "1", false)
	broker.Publish("a", "2", true)
	broker.Save()
	for _, last := range []string{"2", "3", "4", "5"} {
		if last != "2" {
			broker.Restart()
			broker.Publish("a", last, true)
		}
		s = s.Start()
		s.SaveUntil(last)
		s.Stop()
	}
	rig.Equal(t, slices.DeleteFunc(s.Emitted, func(text string) bool { return strings.Contains(text, "older copy") }), rig.Numbers(0, 5)...)
}

func TestOneHangUpDoesNotMakeABrokerOld(t *testing.T) {
	t.Parallel()
	var hungUp atomic.Bool
	url := relay(t, testbroker.Start(t), func(to io.Writer, from io.Reader) {
		if hungUp.Swap(true) {
			_, _ = io.Copy(to, from)
		}
	})
	must(t, rig.New(t, `mqtt_out "it" { ; from = in ; broker = %q ; topic = "a" ; }`, url).Probe())
}

func TestABrokerThatCrashesBackBringsNoFilterBack(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	broker := testbroker.Start(t, "persistence true", "persistence_location "+t.TempDir()+"/")
	s := listen(t, broker, broker.URL, "")
	s.Stop()
	broker.Save()
	broker.Publish("b", "1", true)
	s = s.Edited(`mqtt_in "it" { ; broker = %q ; topic = "+" ; type = int ; }`, broker.URL).Start()
	s.SaveUntil("1")
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		s.Save(len(s.Readings)) // a lull waits for any that the second connection has brought again
		if mark, _ := s.Bookmark(t.Context()); strings.Contains(mark, `"Filters":["+"]`) {
			break
		} else if time.Since(began) > time.Minute {
			t.Fatalf("the old filter stays in %s", mark)
		}
	}
	s.Stop()
	broker.Restart()
	broker.Publish("b", "100", true)
	s = s.Start()
	s.SaveUntil("100")
	s.Emitted = nil
	broker.Burst("a", 1, 3)
	s.SaveUntil("3")
	rig.Equal(t, s.Emitted, rig.Numbers(1, 3)...)
}

func TestWhatWasUnderWayLongBeforeACrashIsNotRepeated(t *testing.T) {
	t.Parallel()
	r := rig.New(t, intInput, "mqtt://hub.example", `"a"`)
	const message = `{"payload":"1","topic":"a","packet":%d,"duplicate":%v}`
	r.Hear(`{"payload":"","request":%q}`, base64.StdEncoding.EncodeToString([]byte("drops are numbered")))
	r.Hear(`{"payload":"","packet":1,"request":%q}`, base64.StdEncoding.EncodeToString([]byte("version message")))
	for packet := 2; packet < 10_000; packet++ {
		r.Hear(message, packet, false)
	}
	r.Emitted = nil
	r.Hear(message, 5, true)
	r.Hear(message, 6, true)
	if len(r.Emitted) != 1 || !strings.Contains(r.Emitted[0], "older copy") {
		t.Errorf("got %q", r.Emitted)
	}
}

func TestTheInputsOwnMessageAmongThoseUnderWayAtASaveIsARepeatToo(t *testing.T) {
	t.Parallel()
	r := rig.New(t, intInput, "mqtt://hub.example", `"a"`)
	hear := func(last int, duplicate bool) {
		r.Hear(`{"payload":"","request":%q}`, base64.StdEncoding.EncodeToString([]byte("drops are numbered")))
		for n := 2; n <= last; n++ {
			if n == 3 {
				r.Hear(`{"payload":"","packet":%d,"duplicate":%v,"request":%q}`, n, duplicate, base64.StdEncoding.EncodeToString([]byte("version message")))
			} else {
				r.Hear(numberedMessage, n, n, duplicate)
			}
		}
	}
	hear(10_000, false)
	r.Emitted = nil
	if hear(6, true); len(r.Emitted) != 1 || !strings.Contains(r.Emitted[0], "older copy") {
		t.Errorf("got %q", r.Emitted)
	}
}

const numberedMessage = `{"payload":"%d","topic":"a","packet":%d,"duplicate":%v}`

// afterLaps returns an input that has found 2 to 99 queued, has gone on to last, and has just connected again.
func afterLaps(t *testing.T, last int) *rig.Rig {
	if testkit.Short() {
		t.Skip("a lap is slow under the race detector")
	}
	r := rig.New(t, intInput, "mqtt://hub.example", `"a"`)
	hearConnection(r)
	for n := 2; n <= last; n++ {
		if n == 100 {
			hearVersion(r, 100)
		} else {
			r.Hear(numberedMessage, n, (n-1)%65535+1, false)
		}
	}
	hearConnection(r)
	r.Emitted = nil
	return r
}

func hearConnection(r *rig.Rig) {
	r.Hear(`{"payload":"","request":%q}`, base64.StdEncoding.EncodeToString([]byte("drops are numbered")))
}

func hearVersion(r *rig.Rig, packet int) {
	r.Hear(`{"payload":"","packet":%d,"request":%q}`, packet, base64.StdEncoding.EncodeToString([]byte("version message")))
}

func TestWhatWasQueuedALapBeforeACrashIsNotRepeated(t *testing.T) {
	t.Parallel()
	for _, last := range []int{60_000, 65_535 + 50} {
		t.Run(fmt.Sprint(last), func(t *testing.T) {
			t.Parallel()
			r := afterLaps(t, last)
			for n := 2; n < 100; n++ {
				r.Hear(numberedMessage, n, n, false)
			}
			r.Hear(numberedMessage, -1, 100, false)
			if len(r.Emitted) != 2 || !strings.Contains(r.Emitted[0], "older copy") || r.Emitted[1] != "-1" {
				t.Errorf("got %.200s", strings.Join(r.Emitted, " "))
			}
		})
	}
}

func TestTwinsOfAQueueOfALapAgoAreNewIfTheyFollowOn(t *testing.T) {
	t.Parallel()
	r := afterLaps(t, 65_535+1)
	for n := 2; n < 100; n++ {
		r.Hear(numberedMessage, n, n, false)
	}
	rig.Equal(t, r.Emitted, rig.Numbers(2, 99)...)
}

func TestRepeatsAreKnownAcrossGapsAndTwinsOfALapAgoAreNew(t *testing.T) {
	t.Parallel()
	r := rig.New(t, intInput, "mqtt://hub.example", `"a"`)
	const message = `{"payload":"1","topic":"a","packet":%d,"duplicate":%v}`
	for _, duplicate := range []bool{false, true} {
		r.Hear(message, 5, duplicate)
		r.Hear(message, 5+8192, duplicate)
	}
	rig.Equal(t, r.Emitted, "1", "1")
	for packet := 10_000; packet < 20_000; packet++ {
		r.Hear(message, packet, false)
	}
	r.Emitted = nil
	r.Hear(message, 5, true)
	rig.Equal(t, r.Emitted, "1")
}

func TestABrokerThatHidesItsUptimeIsAPossibleLoss(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	acl := filepath.Join(t.TempDir(), "acl")
	must(t, os.WriteFile(acl, []byte("topic readwrite a\ntopic read $SYS/broker/version\n"), 0o600))
	broker := testbroker.Start(t, "acl_file "+acl)
	s := listen(t, broker, broker.URL, "")
	s.Eventually("a report", func() bool {
		s.Save(len(s.Readings))
		return s.HasMissed("$SYS/broker/uptime")
	})
}

func TestLargePropertiesLeaveAPayloadWhole(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "max_packet_size 4000000")
	s := listen(t, broker, broker.URL, "")
	client, err := mqttclient.Connect(t.Context(), mqttclient.Options{ID: "device", Dial: func(ctx context.Context) (net.Conn, error) {
		return s.Dial(ctx, strings.TrimPrefix(broker.URL, "mqtt://"))
	}})
	must(t, err)
	defer client.Close()
	for _, count := range []int{8, 30} {
		must(t, client.Publish(t.Context(), mqttclient.Message{
			Topic: "a", QoS: 1, Payload: make([]byte, 1<<20),
			Properties: &packets.Properties{User: slices.Repeat([]packets.User{{Key: "k", Value: strings.Repeat("v", 60_000)}}, count)},
		}))
		if payload := s.Field(s.Next(), "payload").Text(); len(payload) != 1<<20 {
			t.Errorf("beside %d properties, the payload has %d bytes", count, len(payload))
		}
	}
}

func TestABurstWithQoS1MayCostMessagesWithQoS0(t *testing.T) {
	t.Parallel()
	broker, s := subscribed(t, "")
	broker.Publish("home/hall", strings.Repeat("x", 64<<10), false)
	s.Eventually("a report", func() bool { return s.HasMissed("burst") })
}

func TestAMessageThatOutlastsTheClientsPatienceArrives(t *testing.T) {
	testkit.Long(t)
	if testkit.Short() {
		t.Skip("it takes 12 s")
	}
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, "")
	s.Stop()
	broker.Publish("a", "1"+strings.Repeat(" ", 120_000), false)
	slow := relay(t, broker, func(to io.Writer, from io.Reader) {
		for data := make([]byte, 1000); ; time.Sleep(100 * time.Millisecond) {
			n, err := from.Read(data)
			if _, _ = to.Write(data[:n]); err != nil {
				return
			}
		}
	})
	s.Edited(intInput, slow, `"a"`).Start().SaveUntil("1")
}

func TestEachOutputAtQoS0KeepsAConnectionOfItsOwn(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	for _, name := range []string{"a", "b", "a", "b"} {
		r := rig.New(t, `mqtt_out "it" { ; from = in ; broker = %q ; topic = "a" ; qos = 0 ; }`, broker.URL)
		r.ComponentName = name
		must(t, r.Act("on"))
	}
	if count := broker.Connections(); count != 2 {
		t.Fatalf("two outputs made %d connections", count)
	}
}

func TestASessionOfFormat2OutlivesARenameAndARecovery(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	next, old := rig.New(t, intInput, broker.URL, `"a"`), fmt.Sprintf(`{"Broker":%q,"Filters":["a"]}`, broker.URL)
	must(t, next.SetBookmark(t.Context(), old))
	s := listen(t, broker, broker.URL, "")
	s.Stop()
	must(t, next.SetBookmark(t.Context(), old))
	broker.Burst("a", 1, 3)
	broker.Publish("a", "4", true)
	next.State, next.ComponentName, next.BodyName = s.State, "renamed", "recovered"
	next.Start().SaveUntil("4")
	rig.Equal(t, next.Emitted, rig.Numbers(1, 4)...)
}

func TestWhatWasUnderWayALapBeforeACrashIsNotRepeated(t *testing.T) {
	t.Parallel()
	r := afterLaps(t, 70_000)
	if r.Hear(numberedMessage, 200, 200, true); slices.Contains(r.Emitted, "200") {
		t.Fatal("it came again")
	}
}

// No client can tell a hidden topic from a quiet one: journal/bugs/mqtt-unseen-losses.md.
func TestATopicThatAnACLHidesDoesNotDisturbTheOthers(t *testing.T) {
	t.Parallel()
	acl := filepath.Join(t.TempDir(), "acl")
	must(t, os.WriteFile(acl, []byte("topic readwrite a\ntopic write b\ntopic read $SYS/#\n"), 0o600))
	broker := testbroker.Start(t, "acl_file "+acl)
	s := listen(t, broker, broker.URL, `"b"`)
	broker.Publish("b", "1", false)
	broker.Publish("a", "2", false)
	s.SaveUntil("2")
	rig.Equal(t, s.Emitted, "0", "2")
}

func TestABrokerThatNamesClientsByTheirLoginIsRefused(t *testing.T) {
	t.Parallel()
	addr, reservation, err := lab.ReserveAddr()
	must(t, err)
	defer reservation.Close()
	testbroker.Start(t, fmt.Sprintf("listener %d 127.0.0.1", netip.MustParseAddrPort(addr).Port()), "use_username_as_clientid true")
	r := rig.New(t, `mqtt_in "it" { ; broker = "mqtt://%s" ; topic = "a" ; username = "me" ; }`, addr)
	rig.Mentions(t, r.Probe(), "use_username_as_clientid")
}

func TestAnInputLooksOftenForABrokerThatIsAway(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	broker.Stop()
	err := rig.New(t, intInput, broker.URL, `"a"`).Probe()
	if pause, ok := errors.AsType[component.RetryAfter](err); !ok || pause.Wait > 250*time.Millisecond {
		t.Fatalf("got %#v", err)
	}
}

func TestACrashOfTheBrokerIsReportedWithoutACount(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "persistence true", "persistence_location "+t.TempDir()+"/")
	s := listen(t, broker, broker.URL, "")
	broker.Save()
	broker.Burst("a", 1, 100)
	s.SaveUntil("100")
	s.Stop()
	broker.Restart()
	broker.Publish("a", "101", false)
	s.Start().SaveUntil("101")
	rig.Equal(t, s.Emitted[101:], "error: "+broker.URL+" has gone back to an older copy of this input's session, as after a crash: "+
		"if it held newer messages for the input then, those are lost, as is any new one that equals a message which had waited in its place", "101")
}
