package mqtt_test

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"

	old "github.com/eclipse/paho.mqtt.golang/packets"

	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

// quirks are ways in which brokers differ from Mosquitto: journal/bugs/mqtt-other-brokers.md.
type quirks struct {
	// flagsQueue sets the duplicate flag on all that was queued, as mochi-mqtt does. Without it nothing has that flag, as with Aedes.
	flagsQueue bool
	// keepsRetain leaves the publisher's retain flag on what was queued, as Aedes does.
	keepsRetain bool
}

// otherBroker speaks MQTT 3.1.1, with one session on topic a. It gives each message the lowest free number.
type otherBroker struct {
	quirks
	url string

	mu         sync.Mutex
	session    net.Conn
	subscribed bool
	queue      []*old.PublishPacket
}

func withEachQuirk(t *testing.T, test func(t *testing.T, b *otherBroker, s *rig.Run)) {
	t.Parallel()
	for _, q := range []quirks{{}, {flagsQueue: true}, {keepsRetain: true}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", q), func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			must(t, err)
			defer listener.Close()
			b := &otherBroker{quirks: q, url: "mqtt://" + listener.Addr().String()}
			go func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					go b.serve(conn)
				}
			}()
			s := rig.New(t, intInput, b.url, `"a"`).Start()
			saveUntilTold(s, "queue emptied")
			test(t, b, s)
		})
	}
}

// saveUntilTold saves readings up to a notice.
func saveUntilTold(s *rig.Run, notice string) {
	for told := false; !told; {
		next := rig.Receive(s.T, s.Readings)
		m := device.Messages.Decode(next.Value)
		told = device.OrZero(m.Notice) == notice
		s.Keep(next)
	}
}

func (b *otherBroker) serve(conn net.Conn) {
	defer conn.Close()
	for packet, err := old.ReadPacket(conn); err == nil; packet, err = old.ReadPacket(conn) {
		b.mu.Lock()
		b.answer(conn, packet)
		b.mu.Unlock()
	}
}

// answer ignores errors, which the next read meets too.
func (b *otherBroker) answer(conn net.Conn, packet old.ControlPacket) {
	switch p := packet.(type) {
	case *old.ConnectPacket:
		answer := &old.ConnackPacket{FixedHeader: old.FixedHeader{MessageType: old.Connack}, SessionPresent: !p.CleanSession && b.subscribed}
		if p.ProtocolVersion != 4 {
			answer.ReturnCode = old.ErrRefusedBadProtocolVersion
		}
		if _ = answer.Write(conn); p.CleanSession || answer.ReturnCode != 0 {
			return
		}
		b.session = conn
		for _, m := range b.queue {
			b.send(*m, b.flagsQueue, m.Retain && b.keepsRetain)
		}
	case *old.SubscribePacket:
		b.subscribed = b.subscribed || conn == b.session
		_ = (&old.SubackPacket{FixedHeader: old.FixedHeader{MessageType: old.Suback}, MessageID: p.MessageID, ReturnCodes: p.Qoss}).Write(conn)
	case *old.UnsubscribePacket:
		_ = (&old.UnsubackPacket{FixedHeader: old.FixedHeader{MessageType: old.Unsuback}, MessageID: p.MessageID}).Write(conn)
	case *old.PubackPacket:
		b.queue = slices.DeleteFunc(b.queue, func(m *old.PublishPacket) bool { return m.MessageID == p.MessageID })
	case *old.PingreqPacket:
		_ = old.NewControlPacket(old.Pingresp).Write(conn)
	case *old.DisconnectPacket:
		_ = conn.Close()
	}
}

func (b *otherBroker) send(m old.PublishPacket, duplicate, retain bool) {
	m.Dup, m.Retain = duplicate, retain
	_ = m.Write(b.session) // it stays in the queue
}

// publish sends messages that their publisher has retained.
func (b *otherBroker) publish(payloads ...string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, payload := range payloads {
		m := &old.PublishPacket{FixedHeader: old.FixedHeader{MessageType: old.Publish, Qos: 1, Retain: true}, TopicName: "a", Payload: []byte(payload), MessageID: 1}
		for slices.ContainsFunc(b.queue, func(other *old.PublishPacket) bool { return other.MessageID == m.MessageID }) {
			m.MessageID++
		}
		b.queue = append(b.queue, m)
		b.send(*m, false, false)
	}
}

func TestQueuedTwinsOfAcknowledgedMessagesCountWhateverTheirFlags(t *testing.T) {
	testkit.Long(t)
	withEachQuirk(t, func(t *testing.T, b *otherBroker, s *rig.Run) {
		b.publish("1")
		saveUntilTold(s, "acknowledgements confirmed")
		s.Stop()
		b.publish("1", "1", "1", "2")
		s.Start().SaveUntil("2")
		rig.Equal(t, s.Emitted, "1", "1", "1", "1", "2")
	})
}

func TestAMessageThatIsSentAgainCountsOnceWhateverItsFlags(t *testing.T) {
	testkit.Long(t)
	withEachQuirk(t, func(t *testing.T, b *otherBroker, s *rig.Run) {
		b.publish("1")
		for range 3 {
			s.Keep(rig.Reading{Value: s.Next().Value}) // saved, and not acknowledged
			s.Stop()
			s = s.Start()
		}
		b.publish("2")
		s.SaveUntil("2")
		rig.Equal(t, s.Emitted, "1", "2")
	})
}

func TestATwinCountsOnceAQueueWithoutTheFirstHasEmptied(t *testing.T) {
	testkit.Long(t)
	withEachQuirk(t, func(t *testing.T, b *otherBroker, s *rig.Run) {
		b.publish("1")
		s.SaveUntil("1")
		rig.Receive(t, s.Readings) // the confirmation, which is never saved
		s.Stop()
		s = s.Start()
		saveUntilTold(s, "queue emptied")
		b.publish("1", "2")
		s.SaveUntil("2")
		rig.Equal(t, s.Emitted, "1", "1", "2")
	})
}

// These are the same bytes as in TestAMessageThatIsSentAgainCountsOnceWhateverItsFlags.
func TestATwinOfAMessageWhoseAcknowledgementWasNeverConfirmedIsAPossibleLoss(t *testing.T) {
	testkit.Long(t)
	withEachQuirk(t, func(t *testing.T, b *otherBroker, s *rig.Run) {
		b.publish("1")
		s.SaveUntil("1")
		rig.Receive(t, s.Readings) // The broker has freed the number, and the host dies before it saves that.
		s.Stop()
		b.publish("1", "2")
		s.Start().SaveUntil("2")
		if rig.Equal(t, s.Emitted, "1", "2"); !s.HasMissed("which messages it repeats") {
			t.Error("no possible loss is listed")
		}
	})
}
