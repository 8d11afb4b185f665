package device

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// This file has the forms of orders and messages from before version 4. Their types could not gain a field, so the
// stamp, the age, the cause and any notice were folded into the bytes of Request, in that order.
//
// A program of that time keeps its types until it is deployed again, and so still folds what it saves. That deploy
// only widens the values that wait, so those are unfolded as they are read, under any program.

// IsFormer reports whether a block is from a program that was deployed before version 4.
func IsFormer(b component.Builder) bool { return b.Language() < version.FirstLanguage }

var formerMessages = formWithout[Message]("cause", "failure", "notice", "sent", "spared", "stamp")

func formerOrders[O any]() form[O] { return formWithout[O]("cause", "headers") }

func messageForm(b component.Builder) form[Message] {
	if IsFormer(b) {
		return formerMessages
	}
	return formWithout[Message]()
}

// orderForm returns the form of a block's orders. Before format 3, those of mqtt_out had no Request, and a file's was the bare line.
func orderForm[O any](b component.Builder) form[O] {
	if !IsFormer(b) {
		return formWithout[O]()
	}
	switch oldest := formWithout[O]("cause", "headers", "request"); b.(describer).DeployedActions() {
	case oldest.saved.String():
		return oldest
	case value.StringType.String():
		oldest.saved = value.StringType
		return oldest
	}
	return formerOrders[O]()
}

// LegacyFill has the next deploy give the block's stamp to the messages that it has saved. Those of format 2 have none,
// and one that is folded into a message takes precedence. Its reading is inverted, to show that it is only presumed.
func (r *Reader) LegacyFill() string {
	if !r.former {
		return ""
	}
	return fmt.Sprintf(`{"stamp":{"address":%d,"reading":%d}}`, r.Address, ^r.Reading)
}

// LegacyFill is that of the effect's Reader.
func (e *Effect[O]) LegacyFill() string {
	if e.Answers == nil {
		return ""
	}
	return e.Answers.Reader.LegacyFill()
}

// Each mark starts one part of a Request. Format 3 wrote ageMark where there is now sentMark, and no address.
const (
	stampMark = "\xff\xfeby\x03"
	ageMark   = "\xff\xfeage\x03"
	sentMark  = "\xff\xfeage\x04"
	causeMark = "\xff\xfecause\x03"
)

// after returns a reader of what follows a mark, if data starts with that.
func after(mark string, data []byte) (wire.Reader, bool) {
	rest, found := bytes.CutPrefix(data, []byte(mark))
	return wire.NewReader(rest), found
}

// isBare reports whether the cause is from format 2, which kept only the value's bytes.
func (c *Cause) isBare() bool { return c.Type == nil && c.Recipe == nil }

func (p Provenance) folded() Provenance {
	c := p.Cause
	switch {
	case c == nil:
		return p
	case c.isBare():
		return Provenance{Request: c.Value}
	}
	data := wire.AppendUints(wire.AppendInt([]byte(causeMark), c.Now), uint64(c.Frame))
	return Provenance{Request: new(append(wire.AppendBytes(data, OrZero(c.Type)), *cmp.Or(c.Value, c.Recipe)...))}
}

func (p Provenance) unfolded() Provenance {
	if p.Request == nil {
		return p
	}
	r, found := after(causeMark, *p.Request)
	c := &Cause{Now: r.Int(), Frame: int64(r.Uint()), Type: new(string(r.Bytes())), Value: new(r.Rest())}
	if !found || r.Err() != nil {
		c = &Cause{Value: p.Request}
	} else if *c.Type == "" {
		c.Type, c.Value, c.Recipe = nil, nil, c.Value
	}
	return Provenance{Cause: c}
}

// packetBits is the width of a packet's number. Spared was kept in the bits above.
const packetBits = 16

// SplitPacket reads a packet's number that may have Spared folded into it.
func SplitPacket(folded int) (packet, spared int) {
	return folded & (1<<packetBits - 1), folded >> packetBits
}

// topicNotices are the notices that have a topic. It was appended to their name, since the core took whatever had
// a Topic for a device's message.
var topicNotices = [...]string{"stray message", "copied message", "overtaken message"}

func (m Message) folded() Message {
	data := wire.AppendUints([]byte(stampMark), uint64(m.Stamp.Address), uint64(m.Stamp.Reading))
	if s := m.Sent; s != nil {
		data = wire.AppendUints(wire.AppendInt(append(data, sentMark...), s.Handed.Nanos), uint64(s.Handed.Epoch), uint64(*s.Address))
	}
	if m.Notice != nil {
		data, m.Topic = append(data, *m.Notice+OrZero(m.Topic)...), nil
	}
	if m.Failure != nil { // This is the only message whose Oversize is false, and not absent.
		m.Payload, m.Oversize = *m.Failure, new(false)
	}
	if m.Spared != nil {
		m.Packet = new(*m.Spared<<packetBits | *m.Packet)
	}
	m.Request = new(append(data, OrZero(m.provenance.folded().Request)...))
	return m
}

// unfolded leaves a message of today as it is. answer says whether it is an effect's.
func (m Message) unfolded(answer bool) Message {
	if m.Oversize != nil && !*m.Oversize {
		m.Failure, m.Payload, m.Oversize = new(m.Payload), "", nil
	}
	if packet, spared := SplitPacket(OrZero(m.Packet)); spared != 0 {
		m.Packet, m.Spared = new(packet), new(spared)
	}
	data := OrZero(m.Request)
	if r, found := after(stampMark, data); found {
		m.Stamp = &Stamp{Address: int64(r.Uint()), Reading: int64(r.Uint())}
		data = r.Rest()
	}
	if sent, rest := unfoldSent(data); sent != nil {
		m.Sent, data = sent, rest
	}
	switch m.Request = nil; {
	case len(data) == 0:
	case answer:
		m.provenance = Provenance{Request: new(data)}.unfolded()
	default:
		m.Notice, m.Topic = unfoldNotice(string(data), m.Topic)
	}
	return m
}

func unfoldSent(data []byte) (_ *Sent, rest []byte) {
	for _, mark := range [...]string{sentMark, ageMark} {
		if r, found := after(mark, data); found {
			s := &Sent{Handed: component.Stamp{Nanos: r.Int(), Epoch: int64(r.Uint())}}
			if mark == sentMark {
				s.Address = new(int64(r.Uint()))
			}
			if r.Err() == nil {
				return s, r.Rest()
			}
		}
	}
	return nil, data
}

func unfoldNotice(text string, stated *string) (notice, topic *string) {
	for _, name := range topicNotices {
		if topic, found := strings.CutPrefix(text, name); found && topic != "" {
			return new(name), new(topic)
		}
	}
	return &text, stated
}
