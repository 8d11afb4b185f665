// Package mqttmodel is an MQTT client without I/O, for simulations. It speaks the events and orders of package
// brokerlink, and checks the broker's promises in all that it receives.
package mqttmodel

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Send passes an event to the broker, on one connection.
type Send func(kind brokerlink.EventKind, packet uint16, body []byte)

// Device has a lasting session. It publishes 1, 2, 3 and so on under its name, and subscribes to every topic.
type Device struct {
	Name string
	qos  byte
	send Send
	// ready is set once the present connection has had its CONNACK, and subscribed once any has had a SUBACK.
	ready, subscribed bool

	// published is the last number, which is also its packet identifier.
	published uint16
	// unacknowledged holds its numbers in order, and receipted those that have had a PUBREC.
	unacknowledged []uint16
	receipted      map[uint16]bool
	// held has the broker's QoS 2 identifiers until their PUBREL, and highest the last number on each topic.
	held    map[uint16]bool
	highest map[string]int
}

// New returns a Device that publishes at QoS 1 or 2.
func New(name string, qos byte) *Device {
	return &Device{Name: name, qos: qos, receipted: map[uint16]bool{}, held: map[uint16]bool{}, highest: map[string]int{}}
}

// Connect starts a connection. The caller gives Take no more orders of an earlier one.
// It never counts as overtaken, so a late one can evict a later one, as it could if its host had not seen the client hang up.
func (d *Device) Connect(send Send, receiveMaximum uint16) {
	d.send, d.ready = send, false
	send(brokerlink.Connect, 0, wire.MustJSON(brokerlink.Hello{Client: d.Name, Asked: math.MaxInt64, Expiry: brokerlink.Forever, ReceiveMaximum: receiveMaximum}))
}

// Subscribed reports whether the device is owed all that is published from now on.
func (d *Device) Subscribed() bool { return d.subscribed }

// Published counts its messages.
func (d *Device) Published() int { return int(d.published) }

// maxUnacknowledged is how far a device runs ahead of the broker.
const maxUnacknowledged = 20

// Publish sends the next number, if the device is connected and has room.
func (d *Device) Publish() {
	if d.ready && len(d.unacknowledged) < maxUnacknowledged {
		d.published++
		d.unacknowledged = append(d.unacknowledged, d.published)
		d.transmit(d.published)
	}
}

func (d *Device) transmit(n uint16) {
	if d.receipted[n] {
		d.send(brokerlink.Release, n, nil)
		return
	}
	payload := fmt.Appendf(nil, "%*d", int(n%3)*300, n) // The broker stores every third apart, as large.
	d.send(brokerlink.Publish, n, brokerlink.Message{Topic: d.Name, QoS: d.qos, Payload: payload}.Encode())
}

// Take handles one packet, and returns an error if that breaks a promise. It leaves a Disconnect to the caller.
func (d *Device) Take(o brokerlink.Order) error {
	switch o.Kind {
	case brokerlink.ConnAck:
		return d.resume(o)
	case brokerlink.SubAck:
		d.subscribed = true
	case brokerlink.PubRec:
		d.receipted[o.Packet] = true
		d.transmit(o.Packet)
	case brokerlink.PubAck, brokerlink.PubComp:
		d.unacknowledged = slices.DeleteFunc(d.unacknowledged, func(n uint16) bool { return n == o.Packet })
	case brokerlink.PubRel:
		delete(d.held, o.Packet)
		d.send(brokerlink.Complete, o.Packet, nil)
	case brokerlink.Deliver:
		return d.receive(o)
	}
	return nil
}

func (d *Device) resume(connAck brokerlink.Order) error {
	if connAck.Code() != brokerlink.Success || d.subscribed && !connAck.Again {
		return fmt.Errorf("%s was refused or has lost its session, with code %#x", d.Name, connAck.Code())
	}
	if d.ready = true; !d.subscribed {
		d.send(brokerlink.Subscribe, 1, wire.MustJSON([]brokerlink.Filter{{Text: "#", QoS: 2}}))
	}
	for _, n := range d.unacknowledged {
		d.transmit(n)
	}
	return nil
}

func (d *Device) receive(o brokerlink.Order) error {
	d.send(brokerlink.Written, 0, wire.AppendUints(nil, uint64(brokerlink.Weight(len(o.Message)))))
	if o.QoS == 1 {
		d.send(brokerlink.Complete, o.Packet, nil)
	} else if d.send(brokerlink.Receive, o.Packet, nil); d.held[o.Packet] {
		return nil
	}
	d.held[o.Packet] = o.QoS == 2
	m, _ := brokerlink.DecodeMessage(o.Message)
	n, err := strconv.Atoi(string(bytes.TrimSpace(m.Payload)))
	if highest := d.highest[m.Topic]; err != nil || n > highest+1 || o.QoS == 2 && n <= highest {
		return fmt.Errorf("%s got %d after %d from %q, at QoS %d", d.Name, n, highest, m.Topic, o.QoS)
	}
	d.highest[m.Topic] = max(d.highest[m.Topic], n)
	return nil
}

// Unfinished returns nil once every message is acknowledged, and every device has it.
func Unfinished(devices []*Device) error {
	for _, d := range devices {
		for _, from := range devices {
			if d.highest[from.Name] != from.Published() || len(from.unacknowledged) > 0 {
				return fmt.Errorf("%s got %d of %d from %s, which still waits for %v", d.Name, d.highest[from.Name], from.published, from.Name, from.unacknowledged)
			}
		}
	}
	return nil
}
