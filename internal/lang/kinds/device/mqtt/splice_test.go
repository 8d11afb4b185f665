package mqtt_test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

var edits = flag.Int("edits", 4, "how many edits between overlapping topics to make under traffic")

// passEach shows each packet to see, before it passes that on.
func passEach(to io.Writer, from io.Reader, see func(*packets.ControlPacket)) {
	for {
		var raw bytes.Buffer
		packet, err := packets.ReadPacket(io.TeeReader(from, &raw))
		if err != nil {
			return
		}
		see(packet)
		_, _ = raw.WriteTo(to) // The next read meets any error.
	}
}

// amidRequests returns an address of the broker. Before each request about b/c or b/+ gets there, and so after the answer to the last, step is called.
// If that returns false, the connection breaks instead. idle reports whether all connections have ended, so that no request is still on its way.
func amidRequests(t *testing.T, broker *testbroker.Broker, step func() bool) (url string, idle func() bool) {
	var open atomic.Int64
	door, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { door.Close() })
	go func() {
		for near, err := door.Accept(); err == nil; near, err = door.Accept() {
			far, err := net.Dial("tcp", strings.TrimPrefix(broker.URL, "mqtt://"))
			if err != nil {
				return
			}
			go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
			open.Add(1)
			go func() {
				defer open.Add(-1)
				defer far.Close()
				passEach(far, near, func(p *packets.ControlPacket) {
					var filters []string
					switch request := p.Content.(type) {
					case *packets.Subscribe:
						if request.Subscriptions[0].RetainAsPublished { // Any other is a guest's.
							filters = []string{request.Subscriptions[0].Topic}
						}
					case *packets.Unsubscribe:
						filters = request.Topics
					}
					if slices.ContainsFunc(filters, func(filter string) bool { return strings.HasPrefix(filter, "b/") }) && !step() {
						_ = far.Close()
					}
				})
			}()
		}
	}()
	return "mqtt://" + door.Addr().String(), func() bool { return open.Load() == 0 }
}

// Equal messages come between every two requests, so only their number shows a loss or a copy.
// See journal/bugs/overlapping-edit-misses-messages.md.
func TestAnEditBetweenOverlappingTopicsMissesNothingAtMosquitto(t *testing.T) {
	t.Parallel()
	for _, duplicates := range []string{"true", "false"} {
		t.Run(duplicates, func(t *testing.T) {
			broker := testbroker.Start(t, "allow_duplicate_messages "+duplicates)
			var editing atomic.Bool
			var steps atomic.Int64
			var stepping sync.Mutex
			url, idle := amidRequests(t, broker, func() bool {
				stepping.Lock()
				defer stepping.Unlock()
				if editing.Load() {
					broker.PublishAtQoS0("b/c", "8", false)
					broker.Publish("b/c", "7", false)
					broker.Publish("b/c", "7", false)
					steps.Add(1)
				}
				return true
			})
			s := listen(t, broker, url, `"b/c"`)
			saveUntilMarked(s, `"Options":"live"`)
			for i, filter := range []string{"b/+", "b/c", "b/#", "b/+"} {
				s.Stop()
				s.Eventually("its last request", idle)
				editing.Store(true)
				s = s.Edited(intInput, url, fmt.Sprintf(`"a", %q`, filter)).Start()
				saveUntilMarked(s, fmt.Sprintf(`"Filters":["a",%q]`, filter))
				stepping.Lock()
				editing.Store(false)
				stepping.Unlock()
				last := fmt.Sprint(100 + i)
				broker.Publish("b/c", last, false)
				s.SaveUntil(last)
			}
			counts := map[string]int{}
			for _, text := range s.Emitted {
				counts[text]++
			}
			if n := int(steps.Load()); n < 12 || counts["7"] != 2*n || counts["8"] != n || len(counts) != 7 || s.HasMissed(editGap) {
				t.Errorf("after %d steps, the input has given %v, and lists a gap: %v", n, counts, s.HasMissed(editGap))
			}
		})
	}
}

// The connection breaks at each request in turn, and messages come before the next.
func TestASpliceThatIsCutShortDeliversItsQueueOnce(t *testing.T) {
	t.Parallel()
	for cutAt := int64(1); cutAt <= 3; cutAt++ {
		t.Run(fmt.Sprint(cutAt), func(t *testing.T) {
			broker := testbroker.Start(t)
			var editing atomic.Bool
			var steps atomic.Int64
			url, idle := amidRequests(t, broker, func() bool { return !editing.Load() || steps.Add(1) != cutAt })
			s := listen(t, broker, url, `"b/c"`)
			saveUntilMarked(s, `"Options":"live"`)
			s.Stop()
			s.Eventually("its last request", idle)
			editing.Store(true)
			edited := s.Edited(intInput, url, `"a", "b/+"`)
			s = edited.Start()
			s.Eventually("the break", func() bool { s.Save(len(s.Readings)); return steps.Load() >= cutAt })
			s.Stop()
			broker.Burst("b/c", 1, 3)
			s = edited.Start()
			s.Eventually("the end of the second try", func() bool { // Its filters are saved before its gap.
				s.Save(len(s.Readings))
				mark, _ := s.Bookmark(t.Context())
				return strings.Contains(mark, `"Filters":["a","b/+"]`) && !strings.Contains(mark, `"Spliced":true`)
			})
			broker.Publish("b/c", "4", false)
			s.SaveUntil("4")
			delivered := slices.DeleteFunc(slices.Clone(s.Emitted), func(text string) bool { return strings.HasSuffix(text, "may be a copy") })
			rig.Equal(t, delivered, rig.Numbers(0, 4)...)
			if !s.HasMissed(editGap) {
				t.Error("the gap of the second try is not listed")
			}
		})
	}
}

// Each number is published three times, so a copy looks like a neighbour.
func TestEditsAmidRunsOfEqualMessagesMissAndDoubleNone(t *testing.T) {
	t.Parallel()
	broker := testbroker.Start(t)
	s := listen(t, broker, broker.URL, `"b/c"`)
	saveUntilMarked(s, `"Options":"live"`)
	var stopping atomic.Bool
	published := make(chan []string, 1)
	go func() {
		all := []string{"0"}
		for n := 3; !stopping.Load(); n++ {
			all = append(all, fmt.Sprint(n/3))
			broker.Publish("b/c", all[len(all)-1], false)
			time.Sleep(time.Millisecond)
		}
		published <- all
	}()
	stop := sync.OnceValue(func() []string { stopping.Store(true); return <-published })
	defer stop()
	for edit := range *edits {
		filter := []string{"b/+", "b/#", "b/c"}[edit%3]
		s.Stop()
		s = s.Edited(intInput, broker.URL, fmt.Sprintf(`"a", %q`, filter)).Start()
		saveUntilMarked(s, fmt.Sprintf(`"Filters":["a",%q]`, filter))
	}
	want := append(stop(), "-1")
	broker.Publish("b/c", "-1", false)
	if s.SaveUntil("-1"); !slices.Equal(s.Emitted, want) {
		t.Errorf("the input gave %d values for %d messages", len(s.Emitted), len(want))
	}
	t.Logf("%d edits passed %d messages", *edits, len(want))
}

// An input at QoS 0 does not ask which broker it has, and so stands for one at any other.
func TestAnEditBetweenOverlappingTopicsMissesNothingAtAnotherBroker(t *testing.T) {
	const missed = "the input has missed a message"
	if t.Parallel(); known.Bug(t, missed) {
		return
	}
	const input = `mqtt_in "it" { ; broker = %q ; topics = ["a", %q] ; type = int ; qos = 0 ; }`
	broker := testbroker.Start(t)
	var editing atomic.Bool
	var steps atomic.Int64
	url, idle := amidRequests(t, broker, func() bool {
		if editing.Load() && steps.Add(1) == 2 {
			broker.Publish("b/c", "1", false)
		}
		return true
	})
	broker.Publish("a", "0", true)
	s := rig.New(t, input, url, "b/c").Start()
	s.SaveUntil("0")
	s.Stop()
	s.Eventually("its last request", idle)
	editing.Store(true)
	s = s.Edited(strings.Replace(input, `"a", %q`, `%q`, 1), url, "b/+").Start()
	saveUntilMarked(s, `"Filters":["b/+"]`)
	broker.Publish("b/c", "2", false)
	if s.SaveUntil("2"); !slices.Contains(s.Emitted, "1") {
		t.Error(missed)
	}
}
