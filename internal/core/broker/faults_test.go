package broker

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

// device follows MQTT's rules for a client with a lasting session. It publishes numbers on its own topic, and checks everyone's.
type device struct {
	t    *testing.T
	name string
	qos  byte
	conn *conn
	// ready is set once conn has had its CONNACK, and known once any has.
	ready, known bool

	published int
	// unacknowledged holds its own packet identifiers, which are the numbers, and receipted those that have had a PUBREC.
	unacknowledged []uint16
	receipted      map[uint16]bool
	// held has the broker's QoS 2 identifiers until their PUBREL, and highest the last number on each topic.
	held    map[uint16]bool
	highest map[string]int
}

func (d *device) reconnect(h *host, receiveMaximum uint16) {
	d.conn, d.ready = h.connect(brokerlink.Hello{Client: d.name, Expiry: brokerlink.Forever, ReceiveMaximum: receiveMaximum}), false
}

func (d *device) publish() {
	if d.ready {
		d.published++
		d.unacknowledged = append(d.unacknowledged, uint16(d.published))
		d.transmit(uint16(d.published))
	}
}

func (d *device) transmit(n uint16) {
	if d.receipted[n] {
		d.conn.send(brokerlink.Release, n, nil)
		return
	}
	payload := fmt.Appendf(nil, "%*d", int(n%3)*copiedBytes/2, n) // every third is large
	d.conn.send(brokerlink.Publish, n, brokerlink.Message{Topic: d.name, QoS: d.qos, Payload: payload}.Encode())
}

// read handles one packet, and reports whether there was one.
func (d *device) read() bool {
	if d.conn.closed || len(d.conn.orders) == 0 {
		return false
	}
	o := d.conn.orders[0]
	d.conn.orders = d.conn.orders[1:]
	switch o.Kind {
	case brokerlink.ConnAck:
		if o.Again != d.known {
			d.t.Fatalf("%s has lost its session", d.name)
		}
		d.ready, d.known = true, true
		for _, n := range d.unacknowledged {
			d.transmit(n)
		}
	case brokerlink.PubRec:
		d.receipted[o.Packet] = true
		d.transmit(o.Packet)
	case brokerlink.PubAck, brokerlink.PubComp:
		d.unacknowledged = slices.DeleteFunc(d.unacknowledged, func(n uint16) bool { return n == o.Packet })
	case brokerlink.PubRel:
		delete(d.held, o.Packet)
		d.conn.send(brokerlink.Complete, o.Packet, nil)
	case brokerlink.Deliver:
		d.receive(o)
	case brokerlink.Disconnect:
		d.conn.close()
	}
	return true
}

func (d *device) receive(o brokerlink.Order) {
	d.conn.written(o)
	if o.QoS == 1 {
		d.conn.send(brokerlink.Complete, o.Packet, nil)
	} else if d.conn.send(brokerlink.Receive, o.Packet, nil); d.held[o.Packet] {
		return
	}
	d.held[o.Packet] = o.QoS == 2
	m, _ := brokerlink.DecodeMessage(o.Message)
	n, err := strconv.Atoi(string(bytes.TrimSpace(m.Payload)))
	if highest := d.highest[m.Topic]; err != nil || n > highest+1 || o.QoS == 2 && n <= highest {
		d.t.Fatalf("%s got %d after %d from %s, at QoS %d", d.name, n, highest, m.Topic, o.QoS)
	}
	d.highest[m.Topic] = max(d.highest[m.Topic], n)
}

func TestNothingAcknowledgedIsLostReorderedOrDoubledUnderFaults(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
			devices := make([]*device, 4)
			for i := range devices {
				d := &device{t: t, name: fmt.Sprint("device", i), qos: byte(1 + i%2), receipted: map[uint16]bool{}, held: map[uint16]bool{}, highest: map[string]int{}}
				d.reconnect(r.hosts[i%3], 0)
				d.conn.subscribe(brokerlink.Filter{Text: "#", QoS: 2})
				r.settle()
				d.read()
				devices[i] = d
			}
			for range 4000 {
				stir(r, devices[random.IntN(len(devices))], r.hosts[random.IntN(3)], random)
			}
			heal(r, devices)
			for _, d := range devices {
				for _, from := range devices {
					if d.highest[from.name] != from.published || len(from.unacknowledged) > 0 {
						t.Fatalf("%s got %d of %d from %s, which still waits for %v", d.name, d.highest[from.name], from.published, from.name, from.unacknowledged)
					}
				}
				r.hosts[0].connect(brokerlink.Hello{Client: d.name, Clean: true}).close()
			}
			if r.checkEmpty(); len(r.reports) > 0 {
				t.Fatal(r.reports)
			}
		})
	}
}

// stir makes one random move.
func stir(r *rig, d *device, h *host, random *rand.Rand) {
	switch n := random.IntN(1000); {
	case n < 5:
		r.elect()
	case n < 12:
		h.cut()
	case n < 15:
		h.restart()
	case n < 22: // The old connection is left open, as after a cut.
		d.reconnect(h, uint16(random.IntN(4)))
	case n < 25:
		d.conn.close()
	case n < 35:
		r.tick(ListenerGrace)
	case n < 120 && d.conn.closed:
		d.reconnect(h, 0)
	case n < 120:
		d.publish()
	case n < 250:
		r.tick(time.Millisecond)
		r.step()
	case n < 330:
		r.commit()
	case n < 480:
		h.sendUp()
	case n < 650:
		h.takeDown()
	default:
		for range 3 {
			d.read()
		}
	}
}

// heal runs without faults until every device is connected and has nothing left to read.
func heal(r *rig, devices []*device) {
	for busy := true; busy; {
		r.settle()
		busy = false
		for _, d := range devices {
			for d.read() {
				busy = true
			}
			if d.conn.closed {
				d.reconnect(r.hosts[0], 0)
				busy = true
			}
		}
	}
}
