package mqttmodel

import (
	"fmt"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// AddRovers adds clients that keep moving between hosts by themselves, which a broker could take for failovers.
func (h *Home) AddRovers() {
	h.worker = &worker{home: h, got: map[job]bool{}}
	h.Clients = append(h.Clients, &plug{home: h, highest: map[string]int{}}, &member{worker: h.worker, qos: 1}, &member{worker: h.worker}, &mimic{home: h}, &porter{home: h})
}

// rover leaves each connection after a while.
type rover struct {
	connection
	acts int
}

func (r *rover) Act() bool { r.acts++; return r.acts%lifespan != 0 }

// plug has a clean session at QoS 1, and confirms nothing. It must get no message twice, and no old one as retained.
type plug struct {
	rover
	home *Home
	// least has what each device had had acknowledged when this connection subscribed.
	least, highest map[string]int
}

func (p *plug) Connect(line Line) {
	send := line.Send
	line.Send = func(kind brokerlink.EventKind, packet uint16, body []byte) {
		if kind != brokerlink.Complete {
			send(kind, packet, body)
		}
	}
	p.connect(line, brokerlink.Hello{Client: "plug", Clean: true})
}

func (p *plug) Take(o brokerlink.Order) {
	switch o.Kind {
	case brokerlink.ConnAck:
		p.least = map[string]int{}
		for _, d := range p.home.devices {
			p.least[d.topic] = d.acknowledged
		}
		p.subscribe(1, "qos2/+")
	case brokerlink.Deliver:
		topic, n := p.read(o)
		if o.Retain && n < p.least[topic] {
			p.home.judge.Report(history.StaleRead, "mqtt: the plug got %d as retained on %s, though %d was acknowledged before it subscribed", n, topic, p.least[topic])
		} else if !o.Retain && n <= p.highest[topic] {
			p.home.judge.Report(history.Repeated, "mqtt: the plug got %d after %d on %s", n, p.highest[topic], topic)
		}
		p.highest[topic] = max(n, p.highest[topic])
	}
}

type job struct {
	topic string
	n     int
}

// worker is a group of two lasting sessions, one at QoS 1 and one at QoS 0. The second soon leaves for good,
// and the first is then owed every message, even while both are away.
type worker struct {
	home *Home
	// subscribed is set once the first has, and left once the second is known to be away. after has what was published by then.
	subscribed, left bool
	after            map[string]int
	got              map[job]bool
	// leaver numbers the second's session.
	leaver int
}

func (w *worker) begin() {
	if w.after == nil && w.subscribed && w.left {
		w.after = map[string]int{}
		for _, d := range w.home.devices {
			w.after[d.topic] = d.published
		}
	}
}

func (w *worker) lacks() error {
	for _, d := range w.home.devices {
		for n := w.after[d.topic] + 1; w.after != nil && d.qos == 2 && n <= d.published; n++ {
			if !w.got[job{d.topic, n}] {
				return fmt.Errorf("the group has not got %d on %s", n, d.topic)
			}
		}
	}
	return nil
}

// leftTopic has the will of the member that leaves. The devices' wildcard does not match it.
const leftTopic = "$left"

type member struct {
	rover
	worker     *worker
	qos        byte
	subscribed bool
	// lives counts its CONNECTs.
	lives int
}

func (m *member) Connect(line Line) {
	hello := brokerlink.Hello{Client: fmt.Sprint("member", m.qos), Expiry: brokerlink.Forever}
	switch {
	case m.qos > 0:
	case m.subscribed:
		hello = brokerlink.Hello{Client: "idler", Clean: true}
	default:
		m.lives++
		hello.Client = fmt.Sprint("leaver", m.lives)
		hello.Will = encode(leftTopic+"/"+hello.Client, 1, true, m.lives)
	}
	m.connect(line, hello)
}

func (m *member) Take(o brokerlink.Order) {
	w := m.worker
	switch o.Kind {
	case brokerlink.ConnAck:
		if !m.subscribed {
			m.subscribe(m.qos, "$share/workers/qos2/+", leftTopic+"/+")
		}
		if m.qos == 0 { // It tries only once, so that no other of its sessions can be in the group.
			m.subscribed, w.leaver = true, m.lives
		}
	case brokerlink.SubAck:
		m.subscribed, w.subscribed = true, w.subscribed || m.qos > 0
	case brokerlink.Deliver:
		topic, n := m.read(o)
		w.got[job{topic, n}], w.left = true, w.left || topic == fmt.Sprint(leftTopic, "/leaver", w.leaver)
	}
	w.begin()
}

// mimic is a known client whose will is the present mayfly's. Its own is delayed for ever, and must not stand in for that one's.
type mimic struct {
	rover
	home  *Home
	known bool
}

func (m *mimic) Connect(line Line) {
	hello := brokerlink.Hello{Client: "mimic", Expiry: brokerlink.Forever, WillDelay: 1 << 30}
	if m.known {
		hello.Will = m.home.mayfly.will()
	}
	m.connect(line, hello)
}

func (m *mimic) Take(brokerlink.Order) { m.known = true }

// RoverSource is what a Home with rovers adds to Source.
const RoverSource = `
mqtt_in "mqtt_open" {
  topic   = "$porter/open"
  payload = bool
}

mqtt_in "mqtt_guests" { topic = "$porter/guest" }

gate "mqtt_door" {
  from = mqtt_guests
  by   = mqtt_open
}

mqtt_out "mqtt_admitted" {
  from  = mqtt_door
  topic = "$porter/admitted"
}
`

// porter opens and shuts a gate through one input, and sends a guest through another after each. Only the first may pass.
type porter struct {
	rover
	home *Home
}

func (p *porter) Connect(line Line) { p.connect(line, brokerlink.Hello{Client: "porter", Clean: true}) }

func (p *porter) Act() bool {
	for _, m := range [][2]string{{"open", "true"}, {"guest", "1"}, {"open", "false"}, {"guest", "2"}} {
		if !p.home.Quiet {
			p.Send(brokerlink.Publish, 0, brokerlink.Message{Topic: "$porter/" + m[0], Payload: []byte(m[1])}.Encode())
		}
	}
	return p.rover.Act()
}

func (p *porter) Take(o brokerlink.Order) {
	switch o.Kind {
	case brokerlink.ConnAck:
		p.subscribe(0, "$porter/admitted")
	case brokerlink.Deliver:
		if _, n := p.read(o); n != 1 {
			p.home.judge.Report(history.Sequence, "mqtt: guest %d passed a gate that had been shut before it came", n)
		}
	}
}
