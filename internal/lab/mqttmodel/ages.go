package mqttmodel

import (
	"fmt"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// Clock gives the true time, and an era. Within one, the Body has kept its own time and has dated messages. It is 0 if there is none.
type Clock func() (now time.Duration, era uint64)

const (
	// phoneLifetime is the expiry of a phone's messages, in seconds, and phoneTopics how many of them stay retained.
	// It outlasts the year that the broker gives a repeat which it cannot date.
	phoneLifetime, phoneTopics = 100_000_000, 8
	// ageSlack allows for the waits of under a second that each stage leaves out, and for the time to notice a lost host.
	ageSlack = 5 * time.Second
)

// phone retains the last message of each connection, and reads those on its later ones. What is left of their
// expiry shows how old the broker takes them to be, which must include every wait on their way to it.
type phone struct {
	rover
	home  *Home
	clock Clock
	qos   byte
	// sent has each message's first sending, and unanswered is the last of them until that is acknowledged.
	sent        []sending
	unanswered  []byte
	connections int
	connectedAt time.Duration
}

type sending struct {
	at  time.Duration
	era uint64
}

func (p *phone) name() string { return fmt.Sprint("phone", p.qos) }

func (p *phone) Connect(line Line) {
	p.connections++
	p.connectedAt, _ = p.clock()
	p.connect(line, brokerlink.Hello{Client: p.name(), Expiry: brokerlink.Forever})
}

func (p *phone) Act() bool {
	if p.home.Quiet {
		return true
	}
	if p.unanswered == nil {
		topic := fmt.Sprintf("$%s/%d", p.name(), p.connections%phoneTopics)
		message := brokerlink.Message{Topic: topic, QoS: p.qos, Retain: true, Lifetime: phoneLifetime, Payload: fmt.Append(nil, len(p.sent))}.Encode()
		now, era := p.clock()
		p.sent = append(p.sent, sending{now, era})
		if p.Send(brokerlink.Publish, uint16(p.qos), message); p.qos > 0 {
			p.unanswered = message
		}
	}
	return p.rover.Act()
}

func (p *phone) Take(o brokerlink.Order) {
	switch o.Kind {
	case brokerlink.ConnAck:
		if p.unanswered != nil {
			p.Send(brokerlink.Duplicate, 1, nil)
			p.Send(brokerlink.Publish, 1, p.unanswered)
		}
		p.Send(brokerlink.Subscribe, subscribePacket, wire.MustJSON([]brokerlink.Filter{{Text: "$" + p.name() + "/+", QoS: p.qos, NoLocal: true}}))
	case brokerlink.PubAck:
		p.unanswered = nil
	case brokerlink.Deliver:
		if o.QoS > 0 { // This lets the broker date its later repeats.
			p.Send(brokerlink.Complete, o.Packet, nil)
		}
		_, n := p.read(o)
		p.judgeAge(n, time.Duration(phoneLifetime-o.Lifetime)*time.Second)
	}
}

// judgeAge goes by the start of the connection, since the broker has sent the message after that. A Body may ease its time back by a twentieth.
func (p *phone) judgeAge(n int, believed time.Duration) {
	_, era := p.clock()
	least := p.connectedAt - p.sent[n].at
	if era != 0 && era == p.sent[n].era && believed < least-least/16-ageSlack {
		p.home.judge.Report(history.StaleRead, "mqtt: message %d of %s was at least %v old, and the broker took it to be %v", n, p.name(), least, believed)
	}
}
