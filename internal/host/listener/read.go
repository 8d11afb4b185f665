package listener

import (
	"context"
	"errors"
	"strings"

	"github.com/mochi-mqtt/server/v2/packets"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
	"github.com/hearthnet/bodyline/internal/core/shield"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/loop"
	"github.com/hearthnet/bodyline/internal/lang/mqtttopic"
)

// maxAliases is how many topic aliases a client may use.
const maxAliases = 16

// sender passes one of a connection's events to the broker.
type sender func(kind brokerlink.EventKind, packet uint16, content []byte) error

// read turns a client's packets into events, until the connection ends.
func (c *conn) read(ctx context.Context, task *loop.Task, send sender) (brokerlink.Farewell, error) {
	var pk packets.Packet
	defer c.room.release()
	for {
		c.room.release()
		err := c.awaitPacket()
		if err == nil {
			err = readPacket(c.in, c.version, maxPacketBytes, &pk, c.room)
		}
		if err == nil && len(c.unanswered) == 0 {
			c.answeredAt = c.arrivals.from()
		}
		if err == nil && pk.FixedHeader.Type == packets.Disconnect {
			return c.farewell(&pk)
		}
		if err == nil && asksForReply(&pk) {
			c.oweReply(ctx, task)
		}
		if err == nil {
			err = shield.Logged(c.log, func() error { return c.take(&pk, send) })
		}
		if err != nil {
			return brokerlink.Farewell{}, err
		}
	}
}

// oweReply waits while the client has too many replies to take.
func (c *conn) oweReply(ctx context.Context, task *loop.Task) {
	select {
	case c.unanswered <- struct{}{}:
	default:
		c.hush.end()
		task.Aside(func() {
			select {
			case c.unanswered <- struct{}{}:
			case <-ctx.Done(): // The writer has failed, so little is left to read.
			}
		})
	}
}

func asksForReply(pk *packets.Packet) bool {
	switch pk.FixedHeader.Type {
	case packets.Publish:
		return pk.FixedHeader.Qos > 0
	case packets.Pubrec:
		return pk.ReasonCode < brokerlink.FirstFailure
	case packets.Pubrel, packets.Subscribe, packets.Unsubscribe, packets.Pingreq:
		return true
	}
	return false
}

func (c *conn) take(pk *packets.Packet, send sender) error {
	switch pk.FixedHeader.Type {
	case packets.Publish:
		return c.takePublish(pk, send)
	case packets.Pubrec:
		if pk.ReasonCode < brokerlink.FirstFailure {
			return send(brokerlink.Receive, pk.PacketID, nil)
		}
		return send(brokerlink.Complete, pk.PacketID, nil)
	case packets.Puback, packets.Pubcomp:
		return send(brokerlink.Complete, pk.PacketID, nil)
	case packets.Pubrel:
		return send(brokerlink.Release, pk.PacketID, nil)
	case packets.Subscribe:
		return c.takeFilters(brokerlink.Subscribe, pk, send)
	case packets.Unsubscribe:
		return c.takeFilters(brokerlink.Unsubscribe, pk, send)
	case packets.Pingreq:
		return send(brokerlink.Ping, 0, nil)
	}
	return packets.ErrProtocolViolationSecondConnect
}

func (c *conn) takePublish(pk *packets.Packet, send sender) error {
	// An older client could not be told of a wildcard in its topic, and would send it again. The broker acknowledges and reports that.
	topic := pk.TopicName
	if topic != "" && c.version < version5 {
		pk.TopicName = "any"
	}
	err := failure(pk.PublishValidate(maxAliases))
	if pk.TopicName = topic; err != nil {
		return err
	}
	if topic := pk.Properties.ResponseTopic; topic != "" && !mqtttopic.ValidTopic(topic) {
		return packets.ErrProtocolViolationInvalidTopic
	}
	switch alias := pk.Properties.TopicAlias; {
	case alias == 0:
	case pk.TopicName != "":
		c.aliases[alias-1] = strings.Clone(pk.TopicName) // It shares the memory of the whole packet.
	case c.aliases[alias-1] == "":
		return packets.ErrProtocolViolationNoTopic
	default:
		pk.TopicName = c.aliases[alias-1]
	}
	if pk.FixedHeader.Dup && pk.FixedHeader.Qos > 0 {
		if err := send(brokerlink.Duplicate, pk.PacketID, nil); err != nil {
			return err
		}
	}
	e := c.aged(brokerlink.Event{Kind: brokerlink.Publish, Body: encodeMessage(pk.TopicName, pk.Payload, pk.FixedHeader.Qos, pk.FixedHeader.Retain, &pk.Properties)})
	*pk = packets.Packet{PacketID: pk.PacketID} // The event may have to wait, and has its own copy.
	return send(e.Kind, pk.PacketID, e.Body)
}

// maxFilters is the most that one packet may list, which bounds the broker's work for one event.
const maxFilters = 4096

func (c *conn) takeFilters(kind brokerlink.EventKind, pk *packets.Packet, send sender) error {
	if pk.PacketID == 0 || len(pk.Filters) == 0 {
		return packets.ErrProtocolViolation
	}
	if len(pk.Filters) > maxFilters {
		return packets.ErrPacketTooLarge
	}
	filters := make([]brokerlink.Filter, len(pk.Filters))
	for i, f := range pk.Filters {
		filters[i] = brokerlink.Filter{
			Text: f.Filter, QoS: f.Qos, Identifier: uint64(f.Identifier),
			NoLocal: f.NoLocal || c.bridge && !mqtttopic.Shared(f.Filter), RetainAsPublished: f.RetainAsPublished || c.bridge, RetainHandling: f.RetainHandling,
		}
	}
	return send(kind, pk.PacketID, wire.MustJSON(filters))
}

func (c *conn) farewell(pk *packets.Packet) (brokerlink.Farewell, error) {
	farewell := brokerlink.Farewell{Orderly: pk.ReasonCode == brokerlink.Success}
	if p := &pk.Properties; p.SessionExpiryIntervalFlag {
		if c.transient && p.SessionExpiryInterval > 0 {
			return brokerlink.Farewell{}, packets.ErrProtocolViolationZeroNonZeroExpiry
		}
		farewell.Expiry = &p.SessionExpiryInterval
	}
	return farewell, nil
}

// faultIn says what was wrong with the packet at which reading ended with err, if anything.
func faultIn(err error) string {
	switch code, refused := errors.AsType[packets.Code](err); {
	case !refused, code == packets.ErrKeepAliveTimeout, code == packets.ErrSessionTakenOver:
		return ""
	case code == errNoRoom:
		return "came while other large ones took all the memory that its host has for them"
	case code == packets.ErrPacketTooLarge:
		return "was over the broker's limit"
	default:
		return "broke MQTT's rules (" + code.Reason + ")"
	}
}
