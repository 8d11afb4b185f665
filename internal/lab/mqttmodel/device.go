package mqttmodel

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// device has a lasting session. It publishes 1, 2, 3 and so on, and subscribes to every topic.
// Its connection number k announces itself with 2k on its state topic, and has 2k+1 there as its will.
type device struct {
	connection
	home        *Home
	name, topic string
	qos         byte
	subscribed  bool
	// connections counts its CONNECTs, and accepted has those that were answered.
	connections int
	accepted    map[int]bool
	// window is this connection's Receive Maximum, or 0. It asks for none once it is widened.
	window  uint16
	widened bool
	// passed has the identifiers that have come through this connection's window, and news counts those of all connections.
	passed map[uint16]bool
	news   int

	// published is the last number, and acknowledged the highest that the broker has taken.
	published, acknowledged int
	unacknowledged          []*publication
	// held has the broker's QoS 2 identifiers until their PUBREL, and highest the last number on each topic.
	held    map[uint16]bool
	highest map[string]int
	wills   map[string]bool
}

type publication struct {
	n         int
	receipted bool
	// barred, unless it is nil, says whether the only host that has had the message is still without a majority.
	barred func() bool
}

func (p *publication) packet() uint16 { return uint16(p.n%(subscribePacket-1) + 1) }

func newDevice(h *Home, name string, qos byte) *device {
	return &device{
		home: h, name: name, topic: fmt.Sprintf("qos%d/%s", qos, name), qos: qos,
		accepted: map[int]bool{}, held: map[uint16]bool{}, highest: map[string]int{}, wills: map[string]bool{},
	}
}

func (d *device) stateTopic() string { return "state/" + d.name }

func (d *device) Connect(line Line) {
	d.connections, d.passed = d.connections+1, map[uint16]bool{}
	if d.window = [...]uint16{0, 8, 0, 1, 0, 3}[d.connections%6]; d.widened {
		d.window = 0
	}
	d.connect(line, brokerlink.Hello{
		Client: d.name, Expiry: brokerlink.Forever, Version5: true, ReceiveMaximum: d.window,
		Will: encode(d.stateTopic(), 2, true, 2*d.connections+1),
	})
}

// maxUnacknowledged is how far a device runs ahead of the broker.
const maxUnacknowledged = 20

func (d *device) Act() bool {
	if !d.home.Quiet && d.home.listening() && len(d.unacknowledged) < maxUnacknowledged {
		d.published++
		p := &publication{n: d.published, barred: d.home.judge.Barred(d.Host)}
		d.unacknowledged = append(d.unacknowledged, p)
		d.transmit(p)
	}
	return !d.widened || d.window == 0
}

func (d *device) transmit(p *publication) {
	if p.receipted {
		d.Send(brokerlink.Release, p.packet(), nil)
	} else {
		d.Send(brokerlink.Publish, p.packet(), encode(d.topic, d.qos, true, p.n))
	}
}

func (d *device) Take(o brokerlink.Order) {
	switch o.Kind {
	case brokerlink.ConnAck:
		d.resume(o)
	case brokerlink.SubAck:
		d.subscribed = true
	case brokerlink.PubAck, brokerlink.PubRec, brokerlink.PubComp:
		d.takeAnswer(o)
	case brokerlink.PubRel:
		delete(d.held, o.Packet)
		d.Send(brokerlink.Complete, o.Packet, []byte("PUBCOMP")) // The broker reads no body here, but a real socket must tell the two apart.
	case brokerlink.Deliver:
		if o.QoS > 0 && !d.passed[o.Packet] {
			d.passed[o.Packet], d.news = true, d.news+1
		}
		if topic, n := d.read(o); o.QoS < 2 || !d.held[o.Packet] {
			d.held[o.Packet] = d.held[o.Packet] || o.QoS == 2
			d.receive(topic, n, o)
		}
	}
}

func (d *device) resume(connAck brokerlink.Order) {
	if d.subscribed && !connAck.Again {
		d.home.judge.Report(history.Missing, "mqtt: %s has lost its session", d.name)
	}
	if d.accepted[d.connections] = true; !d.subscribed {
		d.subscribe(2, "#")
	}
	for _, p := range d.unacknowledged {
		p.barred = nil
		d.transmit(p)
	}
	d.Send(brokerlink.Publish, 0, encode(d.stateTopic(), 0, true, 2*d.connections))
}

func (d *device) takeAnswer(o brokerlink.Order) {
	i := slices.IndexFunc(d.unacknowledged, func(p *publication) bool { return p.packet() == o.Packet })
	if i < 0 {
		d.home.judge.Report(history.Phantom, "mqtt: %s got an answer for packet %d, which it had not sent", d.name, o.Packet)
		return
	}
	p := d.unacknowledged[i]
	switch {
	case p.barred != nil && p.barred():
		d.home.judge.Report(history.Minority, "mqtt: %s acknowledged number %d of %s without a majority", d.Host, p.n, d.name)
	case o.Kind != brokerlink.PubComp && o.Code() >= brokerlink.FirstFailure:
		d.home.judge.Report(history.FalseRefusal, "mqtt: number %d of %s was refused with %#x", p.n, d.name, o.Code())
	}
	if d.acknowledged = max(d.acknowledged, p.n); o.Kind == brokerlink.PubRec {
		p.receipted = true
		d.home.lock.noteSaved(d.topic, p.n)
		d.transmit(p)
	} else {
		d.unacknowledged = slices.Delete(d.unacknowledged, i, i+1)
	}
}

func (d *device) receive(topic string, n int, o brokerlink.Order) {
	from, highest := d.home.deviceOn(topic), d.highest[topic]
	rule := history.Rule("")
	switch state := strings.HasPrefix(topic, "state/"); {
	case state && o.Retain: // Before it has heard that it is subscribed, a device may subscribe again.
		return
	case n < 0 || from == nil && topic != mayflyTopic:
		rule = history.Phantom
	case state || from == nil:
		rule = d.judgeState(from, topic, n)
	case n > from.published:
		rule = history.Phantom
	case n > highest+1:
		rule = history.Missing
	case n <= highest && from.qos == 2:
		rule = history.Repeated
	}
	if d.highest[topic] = max(highest, n); rule != "" {
		d.home.judge.Report(rule, "mqtt: %s got %d after %d on %s, at QoS %d", d.name, n, highest, topic, o.QoS)
	}
}

// judgeState checks that no will comes twice, and that nothing follows a later connection's birth message. A CONNECT that its
// device gave up on can reach the broker late, so the will of such a one may come at any time.
func (d *device) judgeState(from *device, topic string, n int) history.Rule {
	if key := fmt.Sprint(topic, " ", n); from == nil || n%2 == 1 {
		if d.wills[key] {
			return history.Repeated
		}
		d.wills[key] = true
	}
	if from == nil || !from.accepted[n/2] {
		return ""
	}
	last := d.highest["accepted "+topic]
	if d.highest["accepted "+topic] = n; n <= last {
		return history.Sequence
	}
	return ""
}

// lacks names something that the device is owed, and has not got.
func (d *device) lacks() error {
	for _, from := range d.home.devices {
		topics := []string{from.topic}
		if d.home.program && from.qos == 2 {
			topics = append(topics, "tally/"+from.topic)
		}
		for _, topic := range topics {
			if d.highest[topic] != from.published {
				return fmt.Errorf("%s got %d of %d on %s", d.name, d.highest[topic], from.published, topic)
			}
		}
	}
	for _, n := range d.home.mayfly.accepted {
		if !d.wills[fmt.Sprint(mayflyTopic, " ", n)] {
			return fmt.Errorf("%s has not got the will of mayfly %d", d.name, n)
		}
	}
	return nil
}
