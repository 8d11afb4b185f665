package device_test

import (
	"errors"
	"testing"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/testbroker"
)

// subscribed starts an input on home/#, and knows that it has subscribed by a retained 0.
func subscribed(t *testing.T, attributes string) (*testbroker.Broker, *run) {
	broker := testbroker.Start(t)
	broker.Publish("home/hall", "0", true)
	s := newRig(t, `mqtt_in "it" { ; broker = %q ; topic = "home/#" ; %s ; }`, broker.URL, attributes).start()
	s.save(1)
	return broker, s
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
	s.save(4)
	equal(t, s.emitted, `"home/hall 0"`, "error", "error", `"home/Küche 21.5"`)
}

func TestMQTTInLosesAndRepeatsNothingInAMove(t *testing.T) {
	broker, s := subscribed(t, "type = int")
	broker.Publish("home/hall", "1", true)
	_, err := s.take() // saved, but its host is lost before it can acknowledge
	must(t, err)
	broker.Publish("home/hall", "2", false)
	receive(t, s.readings).settled(false)
	s.stop()
	broker.Publish("home/hall", "2", false)

	s = s.start()
	s.saveUntil("2")
	for retained := false; !retained; {
		next := receive(t, s.readings)
		field, _ := s.Inbox.FieldIndex("retained")
		retained = next.value.Index(field).Bool()
		must(t, s.Processor.Process(s.rig, -1, next.value))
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
