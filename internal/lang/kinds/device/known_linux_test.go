package device_test

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

func TestAStaleRetainedMessageWithQoS0DoesNotCountAgain(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	if known.Bug(t, `got ["0" "5" "1" "5"]`) {
		return
	}
	s := listen(t, broker, broker.URL, "")
	broker.RetainAtQoS0("a", "5")
	s.saveUntil("5")
	broker.Publish("a", "1", false)
	s.saveUntil("1")
	s.replay()
	equal(t, s.emitted, "0", "5", "1")
}

func TestARetainedMessageThatWasOvertakenDuringAMoveDoesNotCountAgain(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	if known.Bug(t, `got ["0" "5" "1" "5"]`) {
		return
	}
	s := listen(t, broker, broker.URL, "")
	broker.RetainAtQoS0("a", "5")
	s.saveUntil("5")
	s.stop()
	broker.Publish("a", "1", false)
	equal(t, s.replay().emitted, "0", "5", "1")
}

func TestAStaleRetainedMessageDoesNotCountAgainAfterAnEditOfTheTopics(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	if known.Bug(t, `got ["0" "1" "0"]`) {
		return
	}
	s := listen(t, broker, broker.URL, "")
	broker.Publish("a", "1", false)
	s.saveUntil("1")
	s.stop()
	equal(t, s.edited(intInput, broker.URL, `"a", "b"`).start().replay().emitted, "0", "1")
}

func TestWhatWasUnderWayALapBeforeACrashIsNotRepeated(t *testing.T) {
	t.Parallel()
	r := afterLaps(t, 70_000)
	if known.Bug(t, "it came again") {
		return
	}
	if r.hear(numberedMessage, 200, 200, true); slices.Contains(r.emitted, "200") {
		t.Fatal("it came again")
	}
}

func TestAMessageThatAnACLHidesIsReported(t *testing.T) {
	t.Parallel()
	acl := filepath.Join(t.TempDir(), "acl")
	must(t, os.WriteFile(acl, []byte("topic readwrite a\ntopic write b\ntopic read $SYS/#\n"), 0o600))
	broker := testbroker.Start(t, "acl_file "+acl)
	if known.Bug(t, "nothing tells") {
		return
	}
	s := listen(t, broker, broker.URL, `"b"`)
	broker.Publish("b", "1", false)
	broker.Publish("a", "2", false)
	if s.saveUntil("2"); len(s.emitted) == 2 && !s.mayHaveMissed("") {
		t.Fatal("nothing tells of the hidden message")
	}
}

func TestAnEarlierRetainedMessageThatCameAgainBehindAnACLCounts(t *testing.T) {
	t.Parallel()
	testbroker.Start(t) // or skip
	if known.Bug(t, `got ["0" "1"],`) {
		return
	}
	equal(t, hiddenAwhile(t, true, "0").emitted, "0", "1", "0")
}

func TestAnOvertakenMessageThatCameAgainBehindAnACLCounts(t *testing.T) {
	t.Parallel()
	testbroker.Start(t) // or skip
	if known.Bug(t, `got ["0" "1"],`) {
		return
	}
	equal(t, hiddenAwhile(t, false, "0").emitted, "0", "1", "0")
}

func TestTheFirstOutputOfARelayIsNotSavedInPart(t *testing.T) {
	t.Parallel()
	if known.Bug(t, `got ["2"]`) {
		return
	}
	s := newRig(t, `sensor "it" { ; command = ["sh", "-c", "echo 216 | head -c 1"] ; type = int ; }`).start()
	s.save(1)
	equal(t, s.emitted, "error")
}

func TestALineThatPausesAsThePortIsOpenedIsNotSavedInPart(t *testing.T) {
	t.Parallel()
	if known.Rare(t, `got ["8"]`) {
		return
	}
	r := newRig(t, `sensor "it" { ; file = "port" ; type = int ; }`)
	port := plug(r)
	s := r.start()
	awaitRaw(t, port)
	time.Sleep(2 * time.Second)
	port.Send("8\n219\n") // the end of 218
	s.save(1)
	equal(t, s.emitted, "219")
}

func TestOverlappingFiltersBringAMessageOnceFromABrokerThatCopiesIt(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t, "allow_duplicate_messages true")
	if known.Bug(t, `got ["0" "1" "1" "2"]`) {
		return
	}
	s := listen(t, broker, broker.URL, `"b/+", "+/c"`)
	broker.Publish("b/c", "1", false)
	broker.Publish("a", "2", false)
	s.saveUntil("2")
	equal(t, s.emitted, numbers(0, 2)...)
}

func TestASessionLastsAtABrokerThatNamesClientsByTheirLogin(t *testing.T) {
	t.Parallel()
	addr, reservation, err := lab.ReserveAddr()
	must(t, err)
	defer reservation.Close()
	testbroker.Start(t, fmt.Sprintf("listener %d 127.0.0.1", netip.MustParseAddrPort(addr).Port()), "use_username_as_clientid true")
	if known.Bug(t, "it has evicted itself") {
		return
	}
	s := newRig(t, `mqtt_in "it" { ; broker = "mqtt://%s" ; topic = "a" ; username = "me" ; }`, addr).start()
	for settled := time.After(patience); ; {
		select {
		case next := <-s.readings:
			s.keep(next)
		case err := <-s.ended:
			mentions(t, err, "connection was lost")
			t.Fatal("it has evicted itself")
		case <-settled:
			return
		}
	}
}
