package broker

import "testing"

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
	r.client(panel).expect("a=old q1 retained again", "b=new q0")
}
