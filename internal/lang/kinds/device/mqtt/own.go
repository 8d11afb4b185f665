package mqtt

import (
	"fmt"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// A block without a broker attribute uses the Body's own. That fills the inbox and empties the outbox within the
// log, so these components have no half that touches the world, and no state.

// brokerBuilder is a Builder that can join a block to the Body's broker.
type brokerBuilder interface {
	UseBroker(use shape.BrokerUse, inbox, outbox *component.Type)
}

// ownMessage is shape.BrokerInbox, and ownPublication is shape.BrokerOutbox.
type (
	ownMessage struct {
		Topic    *string
		Payload  string
		Binary   *[]byte
		Oversize *bool
	}
	ownPublication struct {
		Topic, Payload string
		Binary         *[]byte
		QoS            int `json:"qos"`
		Retain         bool
	}
)

var ownMessages, ownPublications = device.Codec[ownMessage](), device.Codec[ownPublication]()

// refuseOutsideAttributes explains those that mean something only for another broker.
func refuseOutsideAttributes(b component.Builder, attributes ...string) {
	for _, attribute := range append(attributes, "username", "password_secret") {
		if b.Has(attribute) {
			b.Fail(attribute, "%s applies only to an outside broker; set broker, or leave %[1]s out to use the Body's own", attribute)
		}
	}
}

type ownInput struct {
	filters []string
	reader  *device.Reader
}

func buildOwnIn(b component.Builder) component.Processor {
	refuseOutsideAttributes(b, "qos")
	use := shape.BrokerUse{Filters: filtersOf(b), Retained: device.Choice(b, "retained", "changed", "changed", "ignore") != "ignore"}
	b.(brokerBuilder).UseBroker(use, ownMessages.Type(), nil)
	return ownInput{use.Filters, device.NewReader(b, component.Var{Name: "topic", Type: value.StringType})}
}

func (in ownInput) Process(ctx component.Context, _ int, v component.Value) error {
	data, oversize, payload, topic := v.Index(0), v.Index(1), v.Index(2), v.Index(3)
	switch {
	case !topic.IsNull() && !matches(in.filters, topic.Text()): // It has waited since before an edit, and may mean something else.
		return fmt.Errorf("the message came on %q, which the input does not read", topic.Text())
	case oversize.Bool():
		return device.ErrOversize
	case data.IsNull():
		data = payload
	}
	return in.reader.ReadData(ctx, data.Bytes(), value.String(topic.Text()))
}

type ownOutput struct {
	topic   device.Renderer
	payload device.Content
	qos     int
	retain  bool
}

// maxOwnPayload leaves room for the longest topic in a packet of the broker's.
const maxOwnPayload = 4<<20 - 128<<10

func buildOwnOut(b component.Builder) component.Processor {
	refuseOutsideAttributes(b, "unconfirmed", "repeatable", "parallel", "claim_ahead")
	from := b.From()
	device.OneOf(b, "topic")
	out := ownOutput{
		topic: device.Text(b, "topic", from), payload: device.ContentOf(b, device.ValueOr(b, "payload", from)),
		qos: component.Optional(b, "qos", 1), retain: component.Optional(b, "retain", false),
	}
	if out.qos < 0 || out.qos > 2 {
		b.Fail("qos", "qos is 0, 1 or 2")
	}
	b.(brokerBuilder).UseBroker(shape.BrokerUse{Expiry: device.Span(b, "expiry", 0)}, nil, ownPublications.Type())
	return out
}

func (out ownOutput) Process(ctx component.Context, _ int, v component.Value) error {
	at := device.MomentOf(ctx)
	topic, err := renderTopic(out.topic, at, v)
	if err != nil {
		return err
	}
	text, err := out.payload.Render(at, v)
	if err == nil {
		text, err = out.payload.Unwrap(text)
	}
	binary := value.Null()
	switch {
	case err != nil:
		return err
	case len(text) > maxOwnPayload:
		return fmt.Errorf("the payload has %d bytes, and the Body's broker takes at most %d", len(text), maxOwnPayload)
	case out.payload.Binary:
		binary, text = value.Bytes([]byte(text)), ""
	}
	ctx.Hand(value.Record(binary, value.String(text), value.Int(int64(out.qos)), value.Bool(out.retain), value.String(topic)))
	return nil
}
