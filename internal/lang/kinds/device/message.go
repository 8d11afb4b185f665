package device

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"time"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/payload"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/wrapped"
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
	// Spared is no longer set or read. It is part of the saved type.
	Spared *int
	// Failure says why a sensor has no reading.
	Failure *string
	// Notice makes the message a source's word to its own Processor, and says which.
	Notice *string
	// Stamp is that of the block that took the message.
	Stamp *Stamp
	// Sent and the provenance are those of the action that this answers.
	Sent *Sent
	provenance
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

// OrZero reads an optional field.
func OrZero[T any](field *T) (v T) {
	if field != nil {
		v = *field
	}
	return v
}

// Reader reads messages as a block's attributes say, and emits them on its main port.
type Reader struct {
	// Stamp gets its address from the kind.
	Stamp
	Typ         *component.Type
	Path        []string
	zone        *time.Location
	skipMissing bool
	// emit is nil if the payload is emitted as it is.
	emit *component.Expr
	port int
	// messages is the form of its inbox. former is set if that is from before version 4, and answers if it is an effect's.
	messages        form[Message]
	former, answers bool
}

// NewReader reads a block's attributes. Its emit expression may use value, and then vars.
func NewReader(b component.Builder, vars ...component.Var) *Reader {
	r := &Reader{
		Typ: value.StringType, zone: b.Zone(), messages: messageForm(b), former: IsFormer(b),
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
	if b.(Variables).WithoutVariables("emit"); b.Has("emit") {
		r.emit = b.Expr("emit", b.Declared(), append([]component.Var{{Name: "value", Type: r.Typ}}, vars...)...)
		emits = r.emit.Type()
	}
	r.port, r.Reading = b.Port("", emits), FrameOf(r.Typ.String(), r.Path, r.zone.String(), emit.Sum(nil))
	return r
}

// ErrOversize is the failure of a message that was too large to keep.
var ErrOversize = fmt.Errorf("the payload is larger than the limit of %d bytes", MaxPayload)

func (r *Reader) Read(ctx component.Context, m Message, vars ...component.Value) error {
	if OrZero(m.Oversize) {
		return ErrOversize
	}
	return r.ReadData(ctx, m.Data(), vars...)
}

// ReadData is Read for a payload alone, which must not change afterwards.
func (r *Reader) ReadData(ctx component.Context, data []byte, vars ...component.Value) error {
	var trees *payload.Trees
	if host, shares := ctx.(interface{ Payloads() *payload.Trees }); shares {
		trees = host.Payloads()
	}
	now := ctx.Now()
	v, err := trees.Read(r.Typ, data, now.In(r.zone), r.Path...)
	switch {
	case r.skipMissing && errors.Is(err, payload.ErrMissing):
		return nil
	case err != nil:
		return fmt.Errorf("cannot read the payload: %w", err)
	case r.emit != nil:
		args := append(append(make([]component.Value, 0, 2), v), vars...)
		if v, err = (expr.Moment{Now: now, Arena: trees.Memory()}).Eval(r.emit, args...); err != nil {
			return err
		}
	}
	ctx.Emit(r.port, v)
	return nil
}

// Notice returns a source's word to its own Processor.
func Notice(what string) Message { return Message{Notice: &what} }

// DeclareSource makes the block a source of the messages that r reads.
func (r *Reader) DeclareSource(b component.Builder, source component.Source) {
	b.Source(source, r.messages.saved)
	b.(describer).FirstTypes(formerMessages.saved.String(), "")
}

// DeclareNotices says that not all that the source saves is a reading. Its last value is the last for which it called CountMessage.
func DeclareNotices(b component.Builder) { b.(describer).Shape().Notices = true }

// CountMessage makes the message that is being processed the source's last value.
func CountMessage(ctx component.Context) {
	if counter, is := wrapped.As[interface{ CountMessage() }](ctx); is {
		counter.CountMessage()
	}
}

// describer is the Builder that standard kinds get.
type describer interface {
	Shape() *shape.Component
	FirstTypes(inbox, outbox string)
	DeployedActions() string
}
