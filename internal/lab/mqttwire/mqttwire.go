// Package mqttwire drives the clients of an mqttmodel.Home over real sockets. The packets are Paho's, so the broker's own library checks nothing here.
package mqttwire

import (
	"context"
	"encoding/json"
	"net"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/lab"
	"github.com/hearthnet/bodyline/internal/lab/mqttmodel"
)

const (
	// A client pings after silenceLimit, and tries another host after twice that.
	silenceLimit = 500 * time.Millisecond
	// The home has patience in the end to get what it is owed.
	patience = 30 * time.Second
)

// Dial connects to any of a Body's hosts, and names it.
type Dial func(context.Context) (host string, _ net.Conn, _ error)

// Home is a model's clients, each of which acts once in each pace.
type Home struct {
	judge mqttmodel.Judge
	pace  time.Duration
	dial  Dial
	// mutex guards the model and all that is its clients'.
	mutex sync.Mutex
	model *mqttmodel.Home
}

// New returns a Home whose caller must keep calling Serve for each of the model's clients.
func New(model *mqttmodel.Home, judge mqttmodel.Judge, pace time.Duration, dial Dial) *Home {
	return &Home{model: model, judge: judge, pace: pace, dial: dial}
}

func (h *Home) locked(do func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	do()
}

// Serve gives a client one connection to any host, for as long as both go on.
func (h *Home) Serve(ctx context.Context, client mqttmodel.Client) {
	host, conn, err := h.dial(ctx)
	if err != nil {
		return
	}
	send := func(kind brokerlink.EventKind, id uint16, body []byte) {
		if packet := packetOf(kind, id, body); packet != nil {
			_ = conn.SetWriteDeadline(time.Now().Add(silenceLimit))
			if _, err := packet.WriteTo(conn); err != nil {
				conn.Close()
			}
		}
	}
	h.locked(func() { client.Connect(mqttmodel.Line{Host: host, Send: send}) })

	ctx, end := context.WithCancel(ctx)
	accepted, heardAt := false, lab.Now()
	var reading sync.WaitGroup
	defer reading.Wait()
	defer conn.Close()
	reading.Go(func() {
		defer end()
		for {
			packet, err := packets.ReadPacket(conn)
			if err != nil || packet.Type == packets.DISCONNECT || packet.Type == packets.CONNACK && packet.Content.(*packets.Connack).ReasonCode != 0 {
				return
			}
			h.locked(func() {
				accepted, heardAt = true, lab.Now()
				client.Take(orderOf(packet))
			})
		}
	})
	for stay := true; stay && lab.Sleep(ctx, h.pace) == nil; {
		h.locked(func() {
			silence := lab.Now() - heardAt
			if stay = silence < 2*silenceLimit && (!accepted || client.Act()); stay && accepted && silence > silenceLimit {
				send(brokerlink.Ping, 0, nil)
			}
		})
	}
}

// Finish waits for all that the clients are owed, unless the run has failed. It returns how many messages of each device were acknowledged at least.
func (h *Home) Finish(ctx context.Context, failed func() bool) (acknowledged int) {
	h.locked(func() { h.model.Quiet = true })
	wait := func(limit time.Duration) (over bool) {
		for deadline := lab.Now() + limit; !over && lab.Now() <= deadline; {
			over = lab.Sleep(ctx, h.pace) != nil
			h.locked(func() {
				_, err := h.model.Unfinished()
				over, acknowledged = over || err == nil || failed(), h.model.Acknowledged()
			})
		}
		return over
	}
	if !h.model.Finish(patience, h.locked, wait) {
		h.locked(func() {
			if rule, err := h.model.Unfinished(); err != nil {
				h.judge.Report(rule, "mqtt: %v", err)
			}
		})
	}
	return acknowledged
}

// packetOf returns nil for an event that is the listener's own.
func packetOf(kind brokerlink.EventKind, id uint16, body []byte) packets.Packet {
	switch kind {
	case brokerlink.Connect:
		return connectOf(body)
	case brokerlink.Subscribe:
		var filters []brokerlink.Filter
		_ = json.Unmarshal(body, &filters) // The model has just encoded them.
		p := &packets.Subscribe{PacketID: id}
		for _, filter := range filters {
			p.Subscriptions = append(p.Subscriptions, packets.SubOptions{Topic: filter.Text, QoS: filter.QoS})
		}
		return p
	case brokerlink.Publish:
		m, _ := brokerlink.DecodeMessage(body)
		return &packets.Publish{PacketID: id, Topic: m.Topic, QoS: m.QoS, Retain: m.Retain, Payload: m.Payload}
	case brokerlink.Release:
		return &packets.Pubrel{PacketID: id}
	case brokerlink.Receive:
		return &packets.Pubrec{PacketID: id}
	case brokerlink.Complete:
		if len(body) > 0 {
			return &packets.Pubcomp{PacketID: id}
		}
		return &packets.Puback{PacketID: id}
	case brokerlink.Ping:
		return &packets.Pingreq{}
	}
	return nil
}

func connectOf(body []byte) *packets.Connect {
	var hello brokerlink.Hello
	_ = json.Unmarshal(body, &hello) // The model has just encoded it.
	p := &packets.Connect{
		ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: hello.Client, CleanStart: hello.Clean,
		Properties: &packets.Properties{SessionExpiryInterval: &hello.Expiry},
	}
	if hello.ReceiveMaximum > 0 {
		p.Properties.ReceiveMaximum = &hello.ReceiveMaximum
	}
	if will, ok := brokerlink.DecodeMessage(hello.Will); ok {
		p.WillFlag, p.WillTopic, p.WillMessage, p.WillQOS, p.WillRetain = true, will.Topic, will.Payload, will.QoS, will.Retain
	}
	return p
}

func orderOf(packet *packets.ControlPacket) brokerlink.Order {
	switch p := packet.Content.(type) {
	case *packets.Connack:
		return brokerlink.Order{Kind: brokerlink.ConnAck, Again: p.SessionPresent}
	case *packets.Suback:
		return brokerlink.Order{Kind: brokerlink.SubAck}
	case *packets.Publish:
		message := brokerlink.Message{Topic: p.Topic, Payload: p.Payload}.Encode()
		return brokerlink.Order{Kind: brokerlink.Deliver, Packet: p.PacketID, QoS: p.QoS, Retain: p.Retain, Message: message}
	case *packets.Puback:
		return brokerlink.Order{Kind: brokerlink.PubAck, Packet: p.PacketID, Codes: []byte{p.ReasonCode}}
	case *packets.Pubrec:
		return brokerlink.Order{Kind: brokerlink.PubRec, Packet: p.PacketID, Codes: []byte{p.ReasonCode}}
	case *packets.Pubrel:
		return brokerlink.Order{Kind: brokerlink.PubRel, Packet: p.PacketID}
	case *packets.Pubcomp:
		return brokerlink.Order{Kind: brokerlink.PubComp, Packet: p.PacketID}
	}
	return brokerlink.Order{Kind: brokerlink.PingResp}
}
