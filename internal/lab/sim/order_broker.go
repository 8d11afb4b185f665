package sim

import (
	"strconv"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/mqttmodel"
	"github.com/hearthnet/bodyline/internal/lab/order"
)

// orderSubscriber is a lasting session that gets each message of a random program's mqtt_outs once.
type orderSubscriber struct {
	*ordering
	line       mqttmodel.Line
	subscribed bool
	held       map[uint16]bool
}

// subscribe comes before the deploy, so that it misses no first value.
func (o *ordering) subscribe() {
	if !o.program.Publishes {
		return
	}
	s := &orderSubscriber{ordering: o, held: map[uint16]bool{}}
	client := &mqttClient{world: o.world, Client: s, listeners: map[*process]*listener{}}
	o.command(record.Command{BrokerAccess: &record.BrokerAccess{Put: []record.BrokerUser{{Name: mqttUser}}}}, func(record.Result) { client.live() })
	o.await("a subscription", settleLimit, func() bool { return s.subscribed })
}

func (s *orderSubscriber) Connect(line mqttmodel.Line) {
	s.line = line
	line.Send(brokerlink.Connect, 0, wire.MustJSON(brokerlink.Hello{Client: "panel", User: line.User, Expiry: brokerlink.Forever, Asked: 1 << 62}))
}

func (s *orderSubscriber) Act() bool { return true }

func (s *orderSubscriber) Take(o brokerlink.Order) {
	switch o.Kind {
	case brokerlink.ConnAck:
		if !s.subscribed {
			s.line.Send(brokerlink.Subscribe, 1, wire.MustJSON([]brokerlink.Filter{{Text: order.BrokerTopic, QoS: 2}}))
		}
	case brokerlink.SubAck:
		s.subscribed = true
	case brokerlink.PubRel:
		delete(s.held, o.Packet)
		s.line.Send(brokerlink.Complete, o.Packet, nil)
	case brokerlink.Deliver:
		s.line.Send(brokerlink.Written, 0, wire.AppendUints(nil, uint64(brokerlink.Weight(len(o.Message)))))
		s.line.Send(brokerlink.Receive, o.Packet, nil)
		if !s.held[o.Packet] {
			message, _ := brokerlink.DecodeMessage(o.Message)
			payload, err := strconv.ParseInt(string(message.Payload), 10, 64)
			s.must(err)
			s.held[o.Packet], s.published = true, append(s.published, payload)
		}
	}
}
