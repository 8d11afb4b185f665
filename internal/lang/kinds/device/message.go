package device

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/payload"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Message is what a device sent, saved as it came. It is read afterwards, by the Processor, so
// that what cannot be read reaches the error stream and holds nothing up.
type Message struct {
	Payload string
	// Binary stands in for a Payload that is not UTF-8, and Oversize for one past the limit.
	Binary   *[]byte
	Oversize *bool
	// Topic, Retained, Packet and Duplicate are as an MQTT broker gave them.
	Topic     *string
	Retained  *bool
	Packet    *int
	Duplicate *bool
	// Request has the age and the cause of the order that this answers. In
	// mqtt_in it makes the message a notice. As saved, it may start with a stamp.
	Request *[]byte
}

var Messages = Codec[Message]()

func NewMessage(data []byte) Message {
	switch {
	case len(data) > MaxPayload:
		return Message{Oversize: new(true)}
	case utf8.Valid(data):
		return Message{Payload: string(data)}
	default:
		return Message{Binary: new([]byte(string(data)))}
	}
}

func (m Message) Data() []byte {
	if m.Binary != nil {
		return *m.Binary
	}
	return []byte(m.Payload)
}

func (m Message) Value() component.Value {
	if m.Topic != nil {
		m.Topic = new(strings.ToValidUTF8(*m.Topic, "\ufffd"))
	}
	v, _ := Messages.Encode(m) // only text that is not UTF-8 could fail
	return v
}

// OrZero reads an optional field.
func OrZero[T any](field *T) (v T) {
	if field != nil {
		v = *field
	}
	return v
}

// Reader reads messages as a block's attributes say, and emits them on its main port.
type Reader struct {
	// stamp gets its address from the kind.
	Stamp
	Typ         *component.Type
	Path        []string
	zone        *time.Location
	skipMissing bool
	// emit is nil if the payload is emitted as it is.
	emit *component.Expr
	port int
}

// NewReader reads a block's attributes. Its emit expression may use value, and then vars.
func NewReader(b component.Builder, vars ...component.Var) *Reader {
	r := &Reader{
		Typ: value.StringType, zone: b.Zone(),
		Path:        component.Optional[[]string](b, "path", nil),
		skipMissing: component.Optional(b, "skip_missing", false),
	}
	if declared := b.Declared(); b.Has("payload") {
		r.Typ = b.Type("payload")
	} else if declared != nil && !b.Has("emit") {
		r.Typ = declared
	}
	emits, emit := r.Typ, sha256.New()
	b.(exprTracer).TraceExprs(func(attribute string) (trace, gist io.Writer) {
		if attribute != "emit" {
			return io.Discard, io.Discard
		}
		return io.Discard, emit
	})
	if b.Has("emit") {
		r.emit = b.Expr("emit", b.Declared(), append([]component.Var{{Name: "value", Type: r.Typ}}, vars...)...)
		emits = r.emit.Type()
	}
	r.port, r.Reading = b.Port("", emits), FrameOf(r.Typ.String(), r.Path, r.zone.String(), emit.Sum(nil))
	return r
}

func (r *Reader) Read(ctx component.Context, m Message, vars ...component.Value) error {
	if OrZero(m.Oversize) {
		return fmt.Errorf("the payload is larger than the limit of %d bytes", MaxPayload)
	}
	v, err := payload.Read(r.Typ, m.Data(), ctx.Now().In(r.zone), r.Path...)
	switch {
	case r.skipMissing && errors.Is(err, payload.ErrMissing):
		return nil
	case err != nil:
		return fmt.Errorf("cannot read the payload: %w", err)
	case r.emit != nil:
		if v, err = r.emit.Eval(ctx.Now(), append([]component.Value{v}, vars...)...); err != nil {
			return err
		}
	}
	ctx.Emit(r.port, v)
	return nil
}

func Notice(what string) Message { return Message{Request: new([]byte(what))} }
