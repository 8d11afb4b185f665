package mqtt_test

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// slowToResume returns an address of MQTT 3.1.1 at which a session's queue comes only once the client has subscribed to something.
func slowToResume(t *testing.T, broker *testbroker.Broker) string {
	slow := *broker
	slow.URL = relay(t, broker, func(to io.Writer, from io.Reader) {
		var held bytes.Buffer
		for holding := false; ; {
			before := held.Len()
			p, err := packets.ReadPacket(io.TeeReader(from, &held))
			if err != nil {
				return
			}
			switch p := p.(type) {
			case *packets.ConnackPacket:
				_, _ = held.WriteTo(to)
				holding = p.SessionPresent
			case *packets.UnsubackPacket:
				held.Truncate(before)
				_ = p.Write(to)
			case *packets.SubackPacket:
				holding = false
			}
			if !holding {
				_, _ = held.WriteTo(to)
			}
		}
	})
	return slow.Old()
}

const inputWithRetained = `mqtt_in "it" { ; broker = %q ; topics = [%s] ; type = int ; retained = %q ; }`

// beforeWidening returns an input on "a" that is about to read a retained 0.
func beforeWidening(t *testing.T, retained string) (*testbroker.Broker, *rig.Run) {
	broker := testbroker.Start(t, "sys_interval 0") // Asking for the version would wait for the queue.
	broker.Publish("a", "0", true)
	return broker, rig.New(t, inputWithRetained, broker.Old(), `"a"`, retained).Start()
}

// widened edits a stopped input, and returns all that it has emitted once the last replay, a 9, has come.
func widened(t *testing.T, broker *testbroker.Broker, s *rig.Run, retained string) []string {
	broker.PublishAtQoS0("z", "9", true)
	broker.Publish("elsewhere", "", false)
	s = s.Edited(inputWithRetained, slowToResume(t, broker), `"a/#", "z"`, retained).Start()
	s.SaveUntil("9")
	return s.Emitted
}

// journal/bugs/retained-hidden-after-an-edit.md
func TestAnOldReplayHidesNoNewOneAfterAnOverlappingFilterIsAdded(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*testbroker.Broker, *rig.Run){
		"queued": func(broker *testbroker.Broker, s *rig.Run) {
			s.Stop()
			broker.Publish("a", "1", true)
		},
		"saved": func(broker *testbroker.Broker, s *rig.Run) {
			broker.PublishAtQoS0("a", "1", true)
			s.SaveUntil("1")
			s.Stop()
		},
	} {
		for _, retained := range []string{"changed", "always"} {
			t.Run(name+" "+retained, func(t *testing.T) {
				t.Parallel()
				broker, s := beforeWidening(t, retained)
				s.Keep(rig.Reading{Value: s.Next().Value}) // without acknowledging it
				change(broker, s)
				broker.PublishAtQoS0("a", "0", true)
				// A broker that has yet to notice the stop also queues that 0, and "always" counts both.
				rig.Equal(t, slices.Compact(widened(t, broker, s, retained)), "0", "1", "0", "9")
			})
		}
	}
}

func TestAnOverlappingFilterMakesNoReplayCountTwice(t *testing.T) {
	t.Parallel()
	broker, s := beforeWidening(t, "always")
	s.SaveUntil("0")
	s.Eventually("the broker has the acknowledgement", func() bool {
		s.Save(len(s.Readings))
		_, owed := s.State["packet 1"]
		return !owed
	})
	s.Stop()
	rig.Equal(t, widened(t, broker, s, "always"), "0", "0", "9")
}
