package mqttmodel

import (
	"errors"
	"fmt"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// lifespan is how many times a visitor or a mayfly acts on one connection.
const lifespan = 10

// visitor reads the retained messages on one clean connection after another.
type visitor struct {
	connection
	home         *Home
	visits, acts int
	// least has what each device had had acknowledged when this visit subscribed.
	least map[string]int
	// seen has this visit's last number on each topic, and retained those that came as retained.
	seen, retained map[string]int
}

func (v *visitor) Connect(line Line) {
	v.visits, v.acts, v.seen, v.retained = v.visits+1, 0, map[string]int{}, map[string]int{}
	v.connect(line, brokerlink.Hello{Client: fmt.Sprint("visitor", v.visits), Clean: true})
}

func (v *visitor) Act() bool { v.acts++; return v.acts < lifespan }

func (v *visitor) Take(o brokerlink.Order) {
	switch o.Kind {
	case brokerlink.ConnAck:
		v.least = map[string]int{}
		for _, d := range v.home.devices {
			if v.least[d.topic] = d.acknowledged; d.qos == 1 { // A repeat can put an earlier number back for a moment.
				v.least[d.topic] -= maxUnacknowledged
			}
		}
		v.subscribe(0, "qos1/+", "qos2/+", "state/+")
	case brokerlink.Deliver:
		topic, n := v.read(o)
		if least := v.least[topic]; n < least {
			v.home.judge.Report(history.StaleRead, "mqtt: a visitor got %d on %s, though %d was acknowledged before it subscribed", n, topic, least)
		}
		if d := v.home.deviceOn(topic); d != nil && d.qos == 2 && topic == d.topic && n <= v.seen[topic] {
			v.home.judge.Report(history.Repeated, "mqtt: a visitor got %d after %d on %s", n, v.seen[topic], topic)
		}
		if v.seen[topic] = n; o.Retain {
			v.retained[topic] = n
		}
	}
}

// outdated returns nil if this visit has found every device's last number retained, and every device online.
func (v *visitor) outdated() (err error) {
	for _, d := range v.home.devices {
		if n, state := v.retained[d.topic], v.retained[d.stateTopic()]; n != d.published || state != 2*d.connections {
			err = errors.Join(err, fmt.Errorf("%s has published %d and is on connection %d, but %d and state %d are retained", d.name, d.published, d.connections, n, state))
		}
	}
	return err
}

const mayflyTopic = "mayfly"

// mayfly is a new client on each connection, whose will is its number.
type mayfly struct {
	connection
	home        *Home
	count, acts int
	// mortal is set if this one has a will, and accepted lists those of that kind which got their CONNACK.
	mortal   bool
	accepted []int
}

func (m *mayfly) Connect(line Line) {
	m.count, m.acts, m.mortal = m.count+1, 0, m.home.listening() && !m.home.Quiet
	hello := brokerlink.Hello{Client: fmt.Sprint("mayfly", m.count), Clean: true}
	if m.mortal {
		hello.Will = m.will()
	}
	m.connect(line, hello)
}

// will is sometimes retained in a home with rovers, one of which has it too.
func (m *mayfly) will() []byte {
	return encode(mayflyTopic, 2, m.home.worker != nil && m.count%2 == 0, m.count)
}

func (m *mayfly) Act() bool { m.acts++; return m.acts < lifespan }

func (m *mayfly) Take(o brokerlink.Order) {
	if o.Kind == brokerlink.ConnAck && m.mortal {
		m.accepted = append(m.accepted, m.count)
	}
}

// lamp subscribes anew on each connection, at QoS 0. It may miss messages, but gets none twice or out of order, even among those kept for it.
type lamp struct {
	connection
	home    *Home
	highest map[string]int
}

func (l *lamp) Connect(line Line) { l.connect(line, brokerlink.Hello{Client: "lamp", Clean: true}) }

func (l *lamp) Act() bool { return true }

func (l *lamp) Take(o brokerlink.Order) {
	switch o.Kind {
	case brokerlink.ConnAck:
		if l.subscribe(0, "qos2/+", "tally/#"); o.Again {
			l.home.judge.Report(history.WrongResult, "mqtt: the lamp asked for a clean session, and was told that it had an old one")
		}
	case brokerlink.Deliver:
		topic, n := l.read(o)
		if highest := l.highest[topic]; n < highest || n == highest && !o.Retain {
			l.home.judge.Report(history.Repeated, "mqtt: the lamp got %d after %d on %s", n, highest, topic)
		}
		l.highest[topic] = n
	}
}

// Visitor returns the client that keeps hanging up on its messages. A driver need not start it until the Home is Quiet.
func (h *Home) Visitor() Client { return h.visitor }
