package mqtt_test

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
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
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
	s.SaveUntil("5")
	broker.Publish("a", "1", false)
	s.SaveUntil("1")
	replay(s)
	rig.Equal(t, s.Emitted, "0", "5", "1")
}

func TestARetainedMessageThatWasOvertakenDuringAMoveDoesNotCountAgain(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	if known.Bug(t, `got ["0" "5" "1" "5"]`) {
		return
	}
	s := listen(t, broker, broker.URL, "")
	broker.RetainAtQoS0("a", "5")
	s.SaveUntil("5")
	s.Stop()
	broker.Publish("a", "1", false)
	rig.Equal(t, replay(s).Emitted, "0", "5", "1")
}

func TestAStaleRetainedMessageDoesNotCountAgainAfterAnEditOfTheTopics(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	if known.Bug(t, `got ["0" "1" "0"]`) {
		return
	}
	s := listen(t, broker, broker.URL, "")
	broker.Publish("a", "1", false)
	s.SaveUntil("1")
	s.Stop()
	rig.Equal(t, replay(s.Edited(intInput, broker.URL, `"a", "b"`).Start()).Emitted, "0", "1")
}

func TestWhatWasUnderWayALapBeforeACrashIsNotRepeated(t *testing.T) {
	t.Parallel()
	r := afterLaps(t, 70_000)
	if known.Bug(t, "it came again") {
		return
	}
	if r.Hear(numberedMessage, 200, 200, true); slices.Contains(r.Emitted, "200") {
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
	if s.SaveUntil("2"); len(s.Emitted) == 2 && !s.HasMissed("") {
		t.Fatal("nothing tells of the hidden message")
	}
}

func TestAnEarlierRetainedMessageThatCameAgainBehindAnACLCounts(t *testing.T) {
	t.Parallel()
	testbroker.Start(t) // or skip
	if known.Bug(t, `got ["0" "1"],`) {
		return
	}
	rig.Equal(t, hiddenAwhile(t, true, "0").Emitted, "0", "1", "0")
}

func TestAnOvertakenMessageThatCameAgainBehindAnACLCounts(t *testing.T) {
	t.Parallel()
	testbroker.Start(t) // or skip
	if known.Bug(t, `got ["0" "1"],`) {
		return
	}
	rig.Equal(t, hiddenAwhile(t, false, "0").Emitted, "0", "1", "0")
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
	s.SaveUntil("2")
	rig.Equal(t, s.Emitted, rig.Numbers(0, 2)...)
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
	s := rig.New(t, `mqtt_in "it" { ; broker = "mqtt://%s" ; topic = "a" ; username = "me" ; }`, addr).Start()
	for settled := time.After(rig.Patience); ; {
		select {
		case next := <-s.Readings:
			s.Keep(next)
		case err := <-s.Ended:
			rig.Mentions(t, err, "connection was lost")
			t.Fatal("it has evicted itself")
		case <-settled:
			return
		}
	}
}
