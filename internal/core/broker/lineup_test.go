package broker

import (
	"fmt"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// meetingInputs is a program whose two inputs lead to one gate, and always have room.
type meetingInputs struct{ noProgram }

func (meetingInputs) Takes(int) bool  { return true }
func (meetingInputs) Fills(int) bool  { return false }
func (meetingInputs) Behind(int) bool { return false }

func newMeetingInputs(r *rig) meetingInputs {
	input := func(name string) shape.Component {
		return shape.Component{
			Name: name, Kind: "mqtt_in", Edge: shape.Source, Inbox: shape.BrokerInbox, Ports: []shape.Port{{Type: "int"}},
			Broker: &shape.BrokerUse{Filters: []string{name + "/#"}, Retained: true},
		}
	}
	gate := shape.Component{Name: "gate", Kind: "gate", From: []shape.Link{{Component: 0}, {Component: 1}}}
	g, err := graph.Decode(graph.EncodeProgram(&shape.Program{Components: []shape.Component{input("a"), input("b"), gate}}))
	if err != nil {
		r.t.Fatal(err)
	}
	meta := &judge.Metadata{View: r.facts.View, Graph: g, Flows: make([]judge.StreamProgress, len(g.Streams))}
	for i := range meta.Flows {
		meta.Flows[i].ID = uint64(i)
	}
	return meetingInputs{noProgram{rig: r, meta: meta}}
}

// replayThroughElections has a new leader follow each step that feeds an input. It returns the feeds that were saved.
func replayThroughElections(r *rig, count int) (feeds []record.BrokerFeed) {
	sensor := r.client(hello{Client: "sensor"})
	for n := range count {
		sensor.publish(message{Topic: fmt.Sprintf("%c/%d", 'a'+n%2, n), QoS: 1, Retain: true}, "on")
	}
	sensor.leave()
	r.settle()
	program := newMeetingInputs(r)
	r.facts.Credit, r.facts.Stamp = 4096, r.facts.Time
	r.broker = New(&r.saved, program, r.facts)
	for r.step() {
		if len(r.unsaved) == 0 {
			continue
		}
		reader := wire.NewReader(r.unsaved[0].Record[1:])
		step, _ := record.ReadBrokerStep(&reader)
		r.commit()
		if feeds = append(feeds, step.Feeds...); len(step.Feeds) > 0 {
			r.tick(time.Second)
			r.facts.Stamp = r.facts.Time
			r.broker = New(&r.saved, program, r.facts)
		}
	}
	return feeds
}

// journal/bugs/broker-replay-order.md
func TestANewLeaderDatesTheRestOfAReplayAfterWhatHasEntered(t *testing.T) {
	atEachVersion(t, checkReplayTimes)
}

func checkReplayTimes(t *testing.T, at version.Number) {
	if at < turnsVersion && known.Bug(t, "ns after the one before it") {
		return
	}
	const count = 100
	r := newRig(t)
	r.facts.View.Version = at
	began := r.facts.Time
	feeds := replayThroughElections(r, count)
	if elections := (r.facts.Time - began) / int64(time.Second); len(feeds) != count || elections < 2 {
		t.Fatalf("the inputs took %d turns under %d leaders, want %d under several", len(feeds), elections, count)
	}
	for n := 1; n < count; n++ {
		if gap := feeds[n].Time - feeds[n-1].Time; gap < judge.TurnStep {
			t.Fatalf("message %d is dated %d ns after the one before it", n, gap)
		}
	}
	for _, s := range readSessions(&r.broker.store) {
		if s.lastTurn.At != 0 {
			t.Errorf("%s keeps a turn after its queue has ended", s.describe())
		}
	}
}
