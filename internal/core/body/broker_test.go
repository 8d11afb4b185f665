package body

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// deliveries is a listener that notes where the saved log stood as each message came.
type deliveries struct {
	member *Member
	at     map[string]uint64
}

func (deliveries) Saved(brokerlink.Event) {}
func (deliveries) Linked(bool)            {}
func (deliveries) HasGone(uint64) bool    { return false }
func (deliveries) Forgotten()             {}

func (d deliveries) Obey(order brokerlink.Order) {
	if message, ok := brokerlink.DecodeMessage(order.Message); ok {
		d.at[message.Topic] = d.member.local.Saved().Index
	}
}

func TestOneCommitCoversAMessageTheProgramAndItsReply(t *testing.T) {
	s := newSolo(t, `mqtt_in "motion" { topic = "motion" }
		mqtt_out "lamp" {
		  from  = motion
		  topic = "lamp"
		}`)
	s.submit(record.Command{Settings: &view.Settings{MQTTAnonymous: true}})
	got := deliveries{s.member, map[string]uint64{}}
	link := s.member.LinkToBroker(got)
	send := func(kind brokerlink.EventKind, content []byte) {
		link.Send(brokerlink.Event{Kind: kind, Conn: 1, Body: content}.Append(nil))
		s.run(100 * time.Millisecond)
	}
	send(brokerlink.Connect, wire.MustJSON(brokerlink.Hello{Client: "device"}))
	send(brokerlink.Subscribe, wire.MustJSON([]brokerlink.Filter{{Text: "#"}}))
	before := s.member.local.Saved().Index
	send(brokerlink.Publish, brokerlink.Message{Topic: "motion"}.Encode())
	if got.at["motion"] != before+1 || got.at["lamp"] != before+1 {
		t.Fatalf("from entry %d, the messages came at %v", before, got.at)
	}
}
