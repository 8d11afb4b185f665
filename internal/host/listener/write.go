package listener

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/mochi-mqtt/server/v2/packets"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/shield"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
)

// errEnded means that the last packet of a connection has been encoded.
var errEnded = errors.New("the broker has ended the connection")

// sharedPayloadBytes is the size from which a payload is written from the memory that all its receivers share.
const sharedPayloadBytes = 16 << 10

// progressGap is the least time between two reports on one payload.
const progressGap = time.Second

// maxHeadBytes is more than a PUBLISH adds to its message, other than for subscription identifiers.
const maxHeadBytes = 32

// writer gathers the packets that are ready into one write.
type writer struct {
	*conn
	send sender
	out  bytes.Buffer
	// unreported weighs the deliveries that the broker does not yet know to be written.
	unreported int
	// fleeting is set if the next write has a delivery at QoS 0.
	fleeting bool
}

func (w *writer) obeyAll(orders []brokerlink.Order) (err error) {
	w.out = *bytes.NewBuffer(wire.Borrow())
	for i := 0; i < len(orders) && err == nil; i++ {
		err = shield.Logged(w.log, func() error { return w.obey(&orders[i]) })
	}
	err = errors.Join(err, w.flush(nil))
	wire.GiveBack(w.out.Bytes())
	w.out = bytes.Buffer{}
	if err == nil && w.unreported >= brokerlink.WindowBytes/4 {
		err, w.unreported = w.send(brokerlink.Written, 0, wire.AppendUints(nil, uint64(w.unreported))), 0
	}
	return err
}

// flush writes what has gathered, and then a payload.
func (w *writer) flush(payload []byte) (err error) {
	if w.fleeting {
		w.sinceFleeting.Store(1)
	} else if w.sinceFleeting.Load() > 0 {
		w.sinceFleeting.Add(int64(w.out.Len() + len(payload)))
	}
	w.fleeting = false
	if w.out.Len() > 0 { // WebSocket would make a message of an empty one.
		_, err = w.conn.out.Write(w.out.Bytes())
	}
	if w.out.Reset(); err != nil || len(payload) == 0 {
		return err
	}
	return w.writePayload(payload)
}

// writePayload tells the broker of its progress if that is slow, so that the client is not taken for one that has stopped reading.
func (w *writer) writePayload(payload []byte) error {
	toldAt := nonblock.Uptime()
	for part := range slices.Chunk(payload, brokerlink.WindowBytes) {
		if _, err := w.conn.out.Write(part); err != nil {
			return err
		}
		if now := nonblock.Uptime(); now-toldAt >= progressGap {
			if err := w.send(brokerlink.Written, 0, wire.AppendUints(nil, 0)); err != nil {
				return err
			}
			toldAt = now
		}
	}
	return nil
}

func (w *writer) obey(o *brokerlink.Order) error {
	switch o.Kind {
	case brokerlink.ConnAck:
		return w.encodeConnAck(&w.out, o.Code(), o.Again)
	case brokerlink.Deliver:
		return w.deliver(o)
	case brokerlink.Disconnect:
		if w.version < version5 {
			return errEnded
		}
		pk := w.packet(packets.Disconnect, o)
		return errors.Join(pk.DisconnectEncode(&w.out), errEnded)
	}
	select {
	case <-w.unanswered:
	default:
	}
	return w.reply(o)
}

func (c *conn) packet(kind byte, o *brokerlink.Order) packets.Packet {
	return packets.Packet{FixedHeader: packets.FixedHeader{Type: kind}, ProtocolVersion: c.version, PacketID: o.Packet, ReasonCode: o.Code(), ReasonCodes: o.Codes}
}

var replyTypes = map[brokerlink.OrderKind]byte{
	brokerlink.PubAck: packets.Puback, brokerlink.PubRec: packets.Pubrec, brokerlink.PubRel: packets.Pubrel,
	brokerlink.PubComp: packets.Pubcomp, brokerlink.SubAck: packets.Suback, brokerlink.UnsubAck: packets.Unsuback, brokerlink.PingResp: packets.Pingresp,
}

func (w *writer) reply(o *brokerlink.Order) error {
	pk := w.packet(replyTypes[o.Kind], o)
	switch pk.FixedHeader.Type {
	case packets.Suback:
		if w.version < version5 { // which has one code for all failures
			pk.ReasonCodes = bytes.Clone(o.Codes)
			for i, code := range o.Codes {
				pk.ReasonCodes[i] = min(code, brokerlink.FirstFailure)
			}
		}
		return pk.SubackEncode(&w.out)
	case packets.Unsuback:
		return pk.UnsubackEncode(&w.out)
	case packets.Pingresp:
		return pk.PingrespEncode(&w.out)
	case packets.Pubrel:
		pk.FixedHeader.Qos = 1
	}
	return pk.PubackEncode(&w.out) // All four acknowledgements have one layout.
}

func (w *writer) deliver(o *brokerlink.Order) error {
	message, ok := brokerlink.DecodeMessage(o.Message)
	pk := w.packet(packets.Publish, o)
	if ok && len(message.Properties) > 0 {
		_, err := pk.Properties.Decode(packets.Publish, bytes.NewBuffer(message.Properties))
		ok = err == nil
	}
	if !ok {
		return errEnded
	}
	pk.FixedHeader.Qos, pk.FixedHeader.Retain, pk.FixedHeader.Dup = o.QoS, o.Retain, o.Again
	pk.TopicName, pk.Mods, pk.Properties.MessageExpiryInterval = message.Topic, withAllProperties, o.Lifetime
	for r := wire.NewReader(o.Identifiers); r.More(); {
		pk.Properties.SubscriptionIdentifier = append(pk.Properties.SubscriptionIdentifier, r.Small())
	}
	if w.largest == 0 || len(o.Message)+2*len(o.Identifiers)+maxHeadBytes < int(min(w.largest, math.MaxInt32)) {
		w.ownAliases.abbreviate(&pk)
	}
	start := w.out.Len()
	if err := encodeHead(&w.out, &pk, len(message.Payload)); err != nil {
		return errors.Join(err, errEnded)
	}
	w.unreported += brokerlink.Weight(len(o.Message))
	w.fleeting = w.fleeting || o.IsFleeting()
	switch {
	case w.largest > 0 && uint32(w.out.Len()-start+len(message.Payload)) > w.largest:
		w.out.Truncate(start)
		return w.send(brokerlink.Skip, o.Packet, nil)
	case len(message.Payload) >= sharedPayloadBytes:
		return w.flush(message.Payload)
	}
	w.out.Write(message.Payload)
	return nil
}

// encodeHead encodes all of a PUBLISH but its payload, which the library would copy for each receiver.
func encodeHead(out *bytes.Buffer, pk *packets.Packet, payloadBytes int) error {
	bare := bytes.NewBuffer(wire.Borrow())
	if err := pk.PublishEncode(bare); err != nil {
		return err
	}
	variable := bare.Bytes()[bare.Len()-pk.FixedHeader.Remaining:]
	pk.FixedHeader.Remaining += payloadBytes
	pk.FixedHeader.Encode(out)
	out.Write(variable)
	wire.GiveBack(bare.Bytes())
	return nil
}

// oldRefusals has the return codes of MQTT 3.1.1. For any other reason, such a client is only disconnected.
var oldRefusals = map[byte]packets.Code{
	packets.ErrUnsupportedProtocolVersion.Code: packets.Err3UnsupportedProtocolVersion,
	packets.ErrClientIdentifierNotValid.Code:   packets.Err3ClientIdentifierNotValid,
	packets.ErrServerBusy.Code:                 packets.Err3ServerUnavailable,
	packets.ErrQuotaExceeded.Code:              packets.Err3ServerUnavailable,
	packets.ErrNotAuthorized.Code:              packets.Err3NotAuthorized,
}

// encodeConnAck returns errEnded if the code is a refusal.
func (c *conn) encodeConnAck(out *bytes.Buffer, code byte, resumed bool) error {
	pk := packets.Packet{FixedHeader: packets.FixedHeader{Type: packets.Connack}, ProtocolVersion: c.version, ReasonCode: code}
	if code == brokerlink.Success {
		pk.SessionPresent = resumed && c.version > 3 // MQTT 3.1 has no such flag.
		pk.Properties = packets.Properties{AssignedClientID: c.assigned, TopicAliasMaximum: maxAliases, MaximumPacketSize: maxPacketBytes, ReceiveMaximum: brokerlink.MaxUnreleased}
		pk.Properties.ServerKeepAlive, pk.Properties.ServerKeepAliveFlag = c.keepAlive, c.keepAlive > 0
		return pk.ConnackEncode(out)
	}
	if c.version != version5 {
		if pk.ReasonCode = oldRefusals[code].Code; pk.ReasonCode == brokerlink.Success {
			return errEnded
		}
	}
	return errors.Join(pk.ConnackEncode(out), errEnded)
}
