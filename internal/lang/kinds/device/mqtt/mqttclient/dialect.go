package mqttclient

import (
	"bytes"
	"io"

	"github.com/eclipse/paho.golang/packets"
	old "github.com/eclipse/paho.mqtt.golang/packets"
)

// dialect is a version of MQTT. The client thinks in the packets of version 5.
type dialect struct {
	hasProperties bool

	write  func(packets.Packet, io.Writer) error
	decode func(io.Reader) (*packets.ControlPacket, error)
}

func (d dialect) encode(p packets.Packet) ([]byte, error) {
	var frame bytes.Buffer
	err := d.write(p, &frame)
	return frame.Bytes(), err
}

var (
	version5 = dialect{hasProperties: true, decode: packets.ReadPacket, write: func(p packets.Packet, w io.Writer) error {
		_, err := p.WriteTo(w)
		return err
	}}
	version311 = dialect{decode: decodeOld, write: func(p packets.Packet, w io.Writer) error { return toOld(p).Write(w) }}
)

func toOld(packet packets.Packet) old.ControlPacket {
	switch p := packet.(type) {
	case *packets.Connect:
		return &old.ConnectPacket{
			FixedHeader: old.FixedHeader{MessageType: old.Connect}, ProtocolName: p.ProtocolName, ProtocolVersion: 4,
			ClientIdentifier: p.ClientID, CleanSession: p.CleanStart, Keepalive: p.KeepAlive,
			Username: p.Username, UsernameFlag: p.UsernameFlag, Password: p.Password, PasswordFlag: p.PasswordFlag,
		}
	case *packets.Publish:
		header := old.FixedHeader{MessageType: old.Publish, Qos: p.QoS, Retain: p.Retain}
		return &old.PublishPacket{FixedHeader: header, MessageID: p.PacketID, TopicName: p.Topic, Payload: p.Payload}
	case *packets.Puback:
		return &old.PubackPacket{FixedHeader: old.FixedHeader{MessageType: old.Puback}, MessageID: p.PacketID}
	case *packets.Subscribe:
		request := &old.SubscribePacket{FixedHeader: old.FixedHeader{MessageType: old.Subscribe, Qos: 1}, MessageID: p.PacketID}
		for _, s := range p.Subscriptions {
			request.Topics, request.Qoss = append(request.Topics, s.Topic), append(request.Qoss, s.QoS)
		}
		return request
	case *packets.Unsubscribe:
		return &old.UnsubscribePacket{FixedHeader: old.FixedHeader{MessageType: old.Unsubscribe, Qos: 1}, MessageID: p.PacketID, Topics: p.Topics}
	case *packets.Pingreq:
		return old.NewControlPacket(old.Pingreq)
	default:
		return old.NewControlPacket(old.Disconnect)
	}
}

// oldRefusals turns the return codes of a CONNACK into reason codes.
var oldRefusals = map[byte]byte{
	old.ErrRefusedBadProtocolVersion:    packets.ConnackUnsupportedProtocolVersion,
	old.ErrRefusedIDRejected:            packets.ConnackInvalidClientID,
	old.ErrRefusedServerUnavailable:     packets.ConnackServerUnavailable,
	old.ErrRefusedBadUsernameOrPassword: packets.ConnackBadUsernameOrPassword,
	old.ErrRefusedNotAuthorised:         packets.ConnackNotAuthorized,
}

func decodeOld(frame io.Reader) (*packets.ControlPacket, error) {
	packet, err := old.ReadPacket(frame)
	if err != nil {
		return nil, err
	}
	var content packets.Packet
	switch p := packet.(type) {
	case *old.ConnackPacket:
		content = &packets.Connack{ReasonCode: max(p.ReturnCode, oldRefusals[p.ReturnCode]), SessionPresent: p.SessionPresent, Properties: &packets.Properties{}}
	case *old.PublishPacket:
		content = &packets.Publish{PacketID: p.MessageID, QoS: p.Qos, Retain: p.Retain, Duplicate: p.Dup, Topic: p.TopicName, Payload: p.Payload}
	case *old.PubackPacket:
		content = &packets.Puback{PacketID: p.MessageID}
	case *old.SubackPacket:
		content = &packets.Suback{PacketID: p.MessageID, Reasons: p.ReturnCodes}
	case *old.UnsubackPacket:
		content = &packets.Unsuback{PacketID: p.MessageID}
	default:
		content = &packets.Pingresp{} // a sign of life
	}
	return &packets.ControlPacket{Content: content}, nil
}
