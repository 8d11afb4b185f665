package mqttclient

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/eclipse/paho.golang/packets"
)

const (
	maxFrame = 1<<28 - 1
	// maxHeaders is room in a packet for the longest topic, and for the properties of any but a PUBLISH.
	maxHeaders = 256 << 10
)

var errNotMQTT = errors.New("what the broker sent is not MQTT")

// readFrame reads one packet, and discards what it has past limit. It leaves out the properties of a PUBLISH,
// which could take the payload's room, other than its first subscription identifier.
func (d dialect) readFrame(r *bufio.Reader, limit int) (*bytes.Buffer, error) {
	first, err := r.ReadByte()
	if err != nil {
		return nil, err
	}
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, err
	}
	if size > maxFrame {
		return nil, errNotMQTT
	}
	var head []byte
	rest := remainder{r: r, left: int(size)}
	if d.hasProperties && first>>4 == packets.PUBLISH {
		head = rest.publishHead(first)
		if head = append(head, rest.identifierAlone()...); rest.err != nil {
			return nil, rest.err
		}
	}
	kept := min(rest.left, limit-len(head))
	frame := slices.Concat(binary.AppendUvarint([]byte{first}, uint64(len(head)+kept)), head, make([]byte, kept))
	if _, err := io.ReadFull(r, frame[len(frame)-kept:]); err != nil {
		return nil, err
	}
	_, err = r.Discard(rest.left - kept)
	return bytes.NewBuffer(frame), err
}

// remainder is the unread part of a packet. After its first error it reads nothing more.
type remainder struct {
	r    *bufio.Reader
	left int
	err  error
}

// claim reports whether count more bytes may be read, and counts them as read.
func (p *remainder) claim(count int) bool {
	if p.left -= count; p.left < 0 && p.err == nil {
		p.err = errNotMQTT
	}
	return p.err == nil
}

func (p *remainder) ReadByte() (b byte, _ error) {
	if p.claim(1) {
		b, p.err = p.r.ReadByte()
	}
	return b, p.err
}

func (p *remainder) skip(count int) {
	if p.claim(count) {
		_, p.err = p.r.Discard(count)
	}
}

// length reads the two bytes that come before a string.
func (p *remainder) length() int {
	high, _ := p.ReadByte()
	low, _ := p.ReadByte()
	return int(high)<<8 | int(low)
}

func (p *remainder) varint() int {
	n, err := binary.ReadUvarint(p)
	if p.err == nil && (err != nil || n > maxFrame) {
		p.err = errNotMQTT
	}
	return int(n & maxFrame)
}

// publishHead reads the topic and number of a PUBLISH.
func (p *remainder) publishHead(first byte) []byte {
	topic := p.length()
	count := topic
	if qos := first >> 1 & 3; qos > 0 {
		count += 2
	}
	head := make([]byte, 2+count, 2+count+1)
	binary.BigEndian.PutUint16(head, uint16(topic))
	if p.claim(count) {
		_, p.err = io.ReadFull(p.r, head[2:2+count])
	}
	return head
}

// identifierAlone reads the properties of a PUBLISH, and returns a list that has only its first subscription identifier, if any.
func (p *remainder) identifierAlone() []byte {
	size, identifier := p.varint(), 0
	end := p.left - size
	for p.left > end && p.err == nil && identifier == 0 {
		switch kind, _ := p.ReadByte(); kind {
		case packets.PropSubscriptionIdentifier:
			identifier = p.varint()
		case packets.PropPayloadFormat:
			p.skip(1)
		case packets.PropTopicAlias:
			p.skip(2)
		case packets.PropMessageExpiry:
			p.skip(4)
		case packets.PropUser:
			p.skip(p.length())
			p.skip(p.length())
		case packets.PropContentType, packets.PropResponseTopic, packets.PropCorrelationData:
			p.skip(p.length())
		default:
			p.skip(p.left - end)
		}
	}
	if p.left < end && p.err == nil {
		p.err = errNotMQTT
	}
	if p.skip(max(p.left-end, 0)); identifier == 0 {
		return []byte{0}
	}
	property := binary.AppendUvarint([]byte{packets.PropSubscriptionIdentifier}, uint64(identifier))
	return append([]byte{byte(len(property))}, property...)
}
