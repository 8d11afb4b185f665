// Package mqttmodel is a home's MQTT clients, without I/O. They speak the events and orders of package brokerlink, and
// judge all that they receive against the broker's promises. The broker's own tests, the simulator and the real hosts of
// package chaos drive the same clients:
//
//   - Devices have lasting sessions. Each counts on a retained topic, hears everything, and has a will and a birth message.
//   - The program counts the messages of each device that uses QoS 2, and publishes those counts.
//   - A visitor keeps connecting with a clean session to read the retained messages.
//   - A lamp has a clean session, and hears the counts at QoS 0.
//   - Mayflies connect once, and vanish.
//   - Rovers, if they are added, are a clean session at QoS 1, a shared subscription, a client with another's will, and one that works a gate.
//   - Auditors, if they are added, check that no message comes stale or counts as newer than it is, and that losses at QoS 0 are reported.
//
// Nothing here is safe for concurrent use.
package mqttmodel

import (
	"bytes"
	"fmt"
	"strconv"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// Source is the program's part. A Home that is made with one expects it to run.
const Source = `
mqtt_in "mqtt_numbers" {
  topic = "qos2/+"
  emit  = topic
}

fold "mqtt_counts" {
  from  = mqtt_numbers
  key   = value
  start = 0
  next  = state + 1
  emit  = { topic = value, count = state }
}

mqtt_out "mqtt_tally" {
  from    = mqtt_counts
  topic   = "tally/${value.topic}"
  payload = value.count
  qos     = 2
}
`

// Judge is the part of a history.Checker that a Home uses.
type Judge interface {
	Report(rule history.Rule, format string, args ...any)
	Barred(host string) (still func() bool)
}

// Line is one connection, to some host.
type Line struct {
	Host string
	// User has had its password checked, or is empty.
	User string
	Send func(kind brokerlink.EventKind, packet uint16, body []byte)
}

// Client is one of a Home's. Its driver gives it a new Line whenever it has none, or the last has been silent for long.
type Client interface {
	// Connect sends a CONNECT, and nothing more until that is answered. Take gets no more orders of an earlier Line.
	Connect(line Line)
	// Take handles one packet of an accepted connection, starting with its CONNACK.
	Take(brokerlink.Order)
	// Act is called now and then on an accepted connection. If it reports false, the driver breaks that off.
	Act() (stay bool)
}

// Home is the clients, and what they know of each other.
type Home struct {
	Clients []Client
	// Quiet stops new messages and new mayflies.
	Quiet bool

	judge   Judge
	program bool
	devices []*device
	visitor *visitor
	mayfly  *mayfly
	// worker is nil in a home without rovers.
	worker *worker
	// lock and meter are nil in one without auditors.
	lock  *lock
	meter *meter
}

// NewHome returns one with a device for each QoS given, which is 1 or 2.
func NewHome(judge Judge, program bool, qos ...byte) *Home {
	h := &Home{judge: judge, program: program}
	for i, q := range qos {
		h.devices = append(h.devices, newDevice(h, fmt.Sprint("device", i), q))
		h.Clients = append(h.Clients, h.devices[i])
	}
	h.visitor, h.mayfly = &visitor{home: h}, &mayfly{home: h}
	h.Clients = append(h.Clients, h.visitor, h.mayfly, &lamp{home: h, highest: map[string]int{}})
	return h
}

// listening reports whether every device has subscribed, and so is owed all that is published from now on.
func (h *Home) listening() bool {
	for _, d := range h.devices {
		if !d.subscribed {
			return false
		}
	}
	return true
}

// Acknowledged counts the messages of the device that has had fewest acknowledged.
func (h *Home) Acknowledged() (least int) {
	for i, d := range h.devices {
		if i == 0 || d.acknowledged < least {
			least = d.acknowledged
		}
	}
	return least
}

// trickleSpan is the last part of a driver's limit.
const trickleSpan = 10 * time.Second

// Finish gives a Quiet home so long to have all that it is owed, by a wait that reports whether it has.
// At a distance, one message for each round trip takes far longer. So a device that still gets messages through a small
// Receive Maximum at the limit may connect again without one. A device whose window is stuck keeps it.
func (h *Home) Finish(limit time.Duration, locked func(func()), wait func(time.Duration) bool) bool {
	if wait(limit - trickleSpan) {
		return true
	}
	var before []int
	locked(func() {
		for _, d := range h.devices {
			before = append(before, d.news)
		}
	})
	if wait(trickleSpan) {
		return true
	}
	widened := false
	locked(func() {
		for i, d := range h.devices {
			d.widened = d.window > 0 && d.news > before[i]
			widened = widened || d.widened
		}
	})
	return widened && wait(limit)
}

// Unfinished returns nil once a Quiet home has had all that it is owed. The rule is the one that is broken if that stays so.
func (h *Home) Unfinished() (history.Rule, error) {
	for _, from := range h.devices {
		if len(from.unacknowledged) > 0 || !from.subscribed {
			return history.Stuck, fmt.Errorf("%s has had %d of %d messages acknowledged", from.name, from.acknowledged, from.published)
		}
	}
	for _, d := range h.devices {
		if err := d.lacks(); err != nil {
			return history.Missing, err
		}
	}
	if h.worker != nil {
		if err := h.worker.lacks(); err != nil {
			return history.Missing, err
		}
	}
	return history.StaleRead, h.visitor.outdated()
}

func (h *Home) deviceOn(topic string) *device {
	for _, d := range h.devices {
		if topic == d.topic || topic == d.stateTopic() || topic == "tally/"+d.topic {
			return d
		}
	}
	return nil
}

// connection is a client's end of a Line.
type connection struct {
	Line
}

// connect never counts as overtaken, so a late one can evict a later one, as it could if its host had not seen the client hang up.
func (c *connection) connect(line Line, hello brokerlink.Hello) {
	c.Line, hello.User, hello.Asked = line, line.User, 1<<62
	c.Send(brokerlink.Connect, 0, wire.MustJSON(hello))
}

func (c *connection) subscribe(qos byte, texts ...string) {
	var filters []brokerlink.Filter
	for _, text := range texts {
		filters = append(filters, brokerlink.Filter{Text: text, QoS: qos})
	}
	c.Send(brokerlink.Subscribe, subscribePacket, wire.MustJSON(filters))
}

// subscribePacket is an identifier that no message has.
const subscribePacket = 65535

// read answers a delivery, and returns its topic and number. That is -1 if the payload is none.
func (c *connection) read(o brokerlink.Order) (topic string, n int) {
	c.Send(brokerlink.Written, 0, wire.AppendUints(nil, uint64(brokerlink.Weight(len(o.Message)))))
	switch o.QoS {
	case 1:
		c.Send(brokerlink.Complete, o.Packet, nil)
	case 2:
		c.Send(brokerlink.Receive, o.Packet, nil)
	}
	m, _ := brokerlink.DecodeMessage(o.Message)
	n, err := strconv.Atoi(string(bytes.TrimSpace(m.Payload)))
	if err != nil {
		n = -1
	}
	return m.Topic, n
}

func encode(topic string, qos byte, retain bool, n int) []byte {
	payload := fmt.Appendf(nil, "%*d", n%3*300, n) // The broker stores every third apart, as large.
	return brokerlink.Message{Topic: topic, QoS: qos, Retain: retain, Payload: payload}.Encode()
}
