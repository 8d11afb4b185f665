package broker

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// journal/bugs/broker-replay-skips-replaced-topic.md
func TestAReplayThatIsResumedSkipsNoReplacedTopic(t *testing.T) {
	if known.Bug(t, "got 1: a=old") {
		return
	}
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
	r.client(panel).expect("a=old q1 retained", "b=new q0")
}
