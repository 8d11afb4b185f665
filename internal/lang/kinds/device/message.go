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

// message is what a device sent, saved as it came. It is read afterwards, by the Processor, so
// that what cannot be read reaches the error stream and holds nothing up.
type message struct {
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

var messages = codec[message]()

func newMessage(data []byte) message {
	switch {
	case len(data) > maxPayload:
		return message{Oversize: new(true)}
	case utf8.Valid(data):
		return message{Payload: string(data)}
	default:
		return message{Binary: new([]byte(string(data)))}
	}
}

func (m message) data() []byte {
	if m.Binary != nil {
		return *m.Binary
	}
	return []byte(m.Payload)
}

func (m message) value() component.Value {
	if m.Topic != nil {
		m.Topic = new(strings.ToValidUTF8(*m.Topic, "\ufffd"))
	}
	v, _ := messages.Encode(m) // only text that is not UTF-8 could fail
	return v
}

// orZero reads an optional field.
func orZero[T any](field *T) (v T) {
	if field != nil {
		v = *field
	}
	return v
}

// reader reads messages as a block's attributes say, and emits them on its main port.
type reader struct {
	// stamp gets its address from the kind.
	stamp
	typ         *component.Type
	path        []string
	zone        *time.Location
	skipMissing bool
	// emit is nil if the payload is emitted as it is.
	emit *component.Expr
	port int
}

// newReader reads a block's attributes. Its emit expression may use value, and then vars.
func newReader(b component.Builder, vars ...component.Var) *reader {
	r := &reader{
		typ: value.StringType, zone: b.Zone(),
		path:        component.Optional[[]string](b, "path", nil),
		skipMissing: component.Optional(b, "skip_missing", false),
	}
	if declared := b.Declared(); b.Has("payload") {
		r.typ = b.Type("payload")
	} else if declared != nil && !b.Has("emit") {
		r.typ = declared
	}
	emits, emit := r.typ, sha256.New()
	b.(exprTracer).TraceExprs(func(attribute string) (trace, gist io.Writer) {
		if attribute != "emit" {
			return io.Discard, io.Discard
		}
		return io.Discard, emit
	})
	if b.Has("emit") {
		r.emit = b.Expr("emit", b.Declared(), append([]component.Var{{Name: "value", Type: r.typ}}, vars...)...)
		emits = r.emit.Type()
	}
	r.port, r.reading = b.Port("", emits), frameOf(r.typ.String(), r.path, r.zone.String(), emit.Sum(nil))
	return r
}

func (r *reader) read(ctx component.Context, m message, vars ...component.Value) error {
	if orZero(m.Oversize) {
		return fmt.Errorf("the payload is larger than the limit of %d bytes", maxPayload)
	}
	v, err := payload.Read(r.typ, m.data(), r.zone, r.path...)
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
