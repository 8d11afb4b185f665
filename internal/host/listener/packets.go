package listener

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/mochi-mqtt/server/v2/packets"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

// The most that a packet may hold after its fixed header, and the most for a CONNECT, which anyone can send.
const maxPacketBytes, maxConnectBytes = 4 << 20, 128 << 10

const version31, version5 = 3, 5

// bridgeBit is set in its version by a Mosquitto that connects as a bridge, unless that speaks version 5.
const bridgeBit = 0x80

// readPacket reads one packet from a client. If the client is at fault, the error is a packets.Code.
// A large one takes its bytes from room, unless that is nil.
func readPacket(in *bufio.Reader, version byte, limit int, pk *packets.Packet, room *claim) error {
	size, err := readHead(in, version, limit, pk)
	if err != nil {
		return err
	}
	return readContent(in, size, pk, room)
}

// readHead reads a packet's fixed header, and returns the size of the rest.
func readHead(in *bufio.Reader, version byte, limit int, pk *packets.Packet) (int, error) {
	*pk = packets.Packet{ProtocolVersion: version}
	first, err := in.ReadByte()
	if err != nil {
		return 0, err
	}
	if kind := first >> 4; version == version31 && (kind == packets.Pubrel || kind == packets.Subscribe || kind == packets.Unsubscribe) {
		first = kind<<4 | 2 // MQTT 3.1 marks a repeat of these, where later versions have fixed flags.
	}
	if err := pk.FixedHeader.Decode(first); err != nil {
		return 0, err
	}
	size, width, err := packets.DecodeLength(in)
	switch {
	case err != nil:
		return 0, err
	case width > 4:
		return 0, packets.ErrMalformedVariableByteInteger
	case size > limit:
		return 0, packets.ErrPacketTooLarge
	}
	return size, nil
}

func readContent(in io.Reader, size int, pk *packets.Packet, room *claim) error {
	// The buffer grows as the bytes come, so that a claim alone costs little memory.
	var content []byte
	for len(content) < size {
		have, more := len(content), min(size-len(content), max(3*len(content), smallBytes))
		if have > 0 && !room.grow(more) {
			return errNoRoom
		}
		content = slices.Grow(content, more)[:have+more]
		if _, err := io.ReadFull(in, content[have:]); err != nil {
			return err
		}
	}
	pk.FixedHeader.Remaining = size
	if err := decode(pk, slices.Clip(content)); err != nil {
		if code, ok := errors.AsType[packets.Code](err); ok {
			return code
		}
		return packets.ErrMalformedPacket
	}
	return nil
}

func decode(pk *packets.Packet, content []byte) (err error) {
	defer func() {
		if recover() != nil { // The library reads past the end of a SUBSCRIBE that is cut short.
			err = packets.ErrMalformedPacket
		}
	}()
	switch pk.FixedHeader.Type {
	case packets.Connect:
		return decodeConnect(pk, content)
	case packets.Publish:
		return pk.PublishDecode(content)
	case packets.Puback, packets.Pubrec, packets.Pubrel, packets.Pubcomp: // These have one layout.
		return pk.PubackDecode(content)
	case packets.Subscribe:
		return pk.SubscribeDecode(content)
	case packets.Unsubscribe:
		return pk.UnsubscribeDecode(content)
	case packets.Pingreq:
		return nil
	case packets.Disconnect:
		if len(content) == 1 { // The library overlooks a reason that has no properties after it.
			pk.ReasonCode = content[0]
		}
		return pk.DisconnectDecode(content)
	}
	return packets.ErrProtocolViolation
}

// decodeConnect lets a CONNECT of MQTT 3.1 end before a user or password that its flags announce, as that version allows.
func decodeConnect(pk *packets.Packet, content []byte) error {
	if bytes.HasPrefix(content, []byte("\x00\x06MQIsdp")) {
		content = append(content, 0, 0, 0, 0) // two empty texts, which are read only in place of missing ones
	}
	return pk.ConnectDecode(content)
}

// failure turns the library's verdict on a packet into an error.
func failure(code packets.Code) error {
	if code.Code >= brokerlink.FirstFailure {
		return code
	}
	return nil
}

// withAllProperties has the library encode a message's response topic and correlation data too.
var withAllProperties = packets.Mods{AllowResponseInfo: true}

// encodeMessage returns a brokerlink.Message, with those of the properties that subscribers are to get.
func encodeMessage(topic string, payload []byte, qos byte, retain bool, p *packets.Properties) []byte {
	message := brokerlink.Message{Topic: topic, QoS: qos, Retain: retain, Lifetime: p.MessageExpiryInterval, Payload: payload}
	if p.PayloadFormatFlag || len(p.ContentType)+len(p.ResponseTopic)+len(p.CorrelationData)+len(p.User) > 0 {
		passed := packets.Properties{
			PayloadFormat: p.PayloadFormat, PayloadFormatFlag: p.PayloadFormatFlag, ContentType: p.ContentType,
			ResponseTopic: p.ResponseTopic, CorrelationData: p.CorrelationData, User: p.User,
		}
		var encoded bytes.Buffer
		passed.Encode(packets.Publish, withAllProperties, &encoded, 0)
		message.Properties = encoded.Bytes()
	}
	return message.Encode()
}
