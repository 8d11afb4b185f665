package broker

import (
	"slices"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

// crowdedInputs has room only while *room is set.
type crowdedInputs struct {
	meetingInputs
	room *bool
}

func (p crowdedInputs) Takes(int) bool { return *p.room }

// journal/bugs/copies-change-places.md
func TestAMessageEntersTwoInputsInOneOrderWhetherOrNotItHasWaited(t *testing.T) {
	r, room := newRig(t), true
	input := func(name, filter string) shape.Component {
		return shape.Component{
			Name: name, Kind: "mqtt_in", Edge: shape.Source, Inbox: shape.BrokerInbox, Ports: []shape.Port{{Type: "int"}},
			Broker: &shape.BrokerUse{Filters: []string{filter}},
		}
	}
	gate := shape.Component{Name: "gate", Kind: "gate", From: []shape.Link{{Component: 0}, {Component: 1}}}
	sensor := r.client(hello{Client: "sensor"})
	r.facts.Stamp = r.facts.Time
	r.broker = New(&r.saved, crowdedInputs{meetingInputs{r.deploy(input("lux", "z/+"), input("motion", "z/hall"), gate)}, &room}, r.facts)
	for _, h := range r.hosts {
		h.cut()
	}
	r.wait(time.Second)

	entries := func() (inputs []int) {
		sensor.publish(message{Topic: "z/hall", QoS: 1}, "on")
		for sensor.host.sendUp() {
		}
		for r.step() {
			if room = true; len(r.unsaved) > 0 {
				for _, turn := range inTurns(r.nextStep().Feeds) {
					inputs = append(inputs, turn.Inbox)
				}
				r.commit()
			}
		}
		if len(inputs) != 2 {
			t.Fatalf("it entered the inputs %v", inputs)
		}
		return inputs
	}
	atOnce := entries()
	room = false
	for _, s := range r.broker.ports {
		s.Port.overdraft = passingBytes
	}
	if waited := entries(); !slices.Equal(atOnce, waited) || !slices.IsSorted(waited) {
		t.Fatalf("it enters at once in the order %v, and after a wait in the order %v", atOnce, waited)
	}
}
