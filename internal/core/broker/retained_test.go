package broker

import (
	"slices"
	"testing"
	"time"
)

// journal/bugs/broker-replay-skips-replaced-topic.md
func TestAReplayThatIsResumedSkipsNoReplacedTopic(t *testing.T) {
	r, panel := newRig(t), lasting("panel")
	sensor := r.client(hello{Client: "sensor"})
	for _, topic := range []string{"a", "b"} {
		sensor.publish(message{Topic: topic, QoS: 1, Retain: true}, "old")
	}
	r.settle()
	panel.ReceiveMaximum = 1
	r.client(panel, filter{Text: "+", QoS: 1}).close()
	r.settle()
	sensor.publish(message{Topic: "b", Retain: true}, "new")
	r.settle()
	r.client(panel).expect("a=old q1 retained", "b=new q0 retained")
}

func TestAnEncoreRepeatsNothingAndPassesNothing(t *testing.T) {
	r, panel := newRig(t), lasting("panel")
	sensor := r.client(hello{Client: "sensor"})
	for _, topic := range []string{"a", "b", "c", "d", "e"} {
		sensor.publish(message{Topic: topic, QoS: 1, Retain: true}, "old")
	}
	r.settle()
	panel.ReceiveMaximum = 1
	r.client(panel, filter{Text: "+", QoS: 1}).close()
	r.settle()
	sensor.publish(message{Topic: "b", QoS: 1}, "passing")
	sensor.publish(message{Topic: "b", Retain: true}, "new")
	sensor.publish(message{Topic: "c", QoS: 1, Retain: true}, "kept")
	r.settle()
	r.elect()
	r.wait(2 * time.Second) // A client that left sooner would count as lost with its host.
	r.client(panel).close()
	r.settle()
	sensor.publish(message{Topic: "d", Retain: true}, "newer")
	r.settle()
	r.client(panel).expect("a=old q1 retained", "e=old q1 retained", "b=passing q1", "c=kept q1", "b=new q0 retained", "d=newer q0 retained")
}

func TestAnEncoreDoesNotFollowALaterMessageOfItsTopic(t *testing.T) {
	r, panel := newRig(t), lasting("panel")
	sensor := r.client(hello{Client: "sensor"})
	for _, topic := range []string{"a", "b", "c"} {
		sensor.publish(message{Topic: topic, QoS: 1, Retain: true}, "old")
	}
	r.settle()
	panel.ReceiveMaximum = 1
	r.client(panel, filter{Text: "+", QoS: 1}).close()
	r.settle()
	sensor.publish(message{Topic: "b", Retain: true}, "ON")
	sensor.publish(message{Topic: "b", QoS: 1}, "OFF")
	sensor.publish(message{Topic: "c", Retain: true}, "ON")
	sensor.publish(message{Topic: "c"}, "unkept")
	r.settle()
	r.elect()
	r.client(panel).expect("a=old q1 retained", "b=OFF q1", "c=ON q0 retained")
	r.client(hello{Client: "other"}, filter{Text: "b"}).expect("b=ON q0 retained")
}

func TestAReplayBehindALongQueueSkipsNoReplacedTopic(t *testing.T) {
	r, panel := newRig(t), lasting("panel")
	sensor := r.client(hello{Client: "sensor"})
	sensor.publish(message{Topic: "b", QoS: 1, Retain: true}, "old")
	slow := panel
	slow.ReceiveMaximum = 1
	first := r.client(slow, filter{Text: "a", QoS: 1})
	for range 2 * maxSifted {
		sensor.publish(message{Topic: "a", QoS: 1}, "reading")
	}
	r.settle()
	first.subscribe(filter{Text: "b", QoS: 1}).close()
	r.settle()
	sensor.publish(message{Topic: "b", Retain: true}, "new")
	r.settle()
	r.elect()
	switch got := r.client(panel).drain(); {
	case len(got) < 2*maxSifted:
		t.Fatalf("got only %d messages", len(got))
	case !slices.Contains(got, "b=new q0 retained"):
		t.Fatal("the replaced topic never came")
	}
}
