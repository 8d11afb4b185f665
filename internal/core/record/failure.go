package record

import (
	"bytes"
	"encoding/json"
	"errors"

	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// A failed value is saved as JSON up to plainBytes, unless that text, which repeats the names of
// fields, is over plainTextBytes.
const (
	plainBytes     = 1 << 20
	plainTextBytes = 8 << 20
)

// draftMark starts a draft, and neither JSON nor a blob.Ref.
const draftMark = 1

// Failure is one value of the error stream.
type Failure struct {
	Component string          `json:"component"`
	Cause     string          `json:"cause"`
	Value     json.RawMessage `json:"value,omitempty"`
	// Packed stands for a large Value, whose JSON need not fit in a record. A reader unpacks it.
	Packed *Packed `json:"packed,omitempty"`
}

// Packed is a value in the binary form of its type.
type Packed struct {
	Type string `json:"type"`
	Data []byte `json:"data"`
}

// ValueType is what a Failure needs of a value's type.
type ValueType interface {
	String() string
	ToJSONWithin(dst, data []byte, bytes int) ([]byte, error)
}

// Attach gives the failure its value, from the binary form. A malformed one is left out.
func (f *Failure) Attach(t ValueType, data []byte) {
	if len(data) <= plainBytes {
		var err error
		if f.Value, err = t.ToJSONWithin(nil, data, plainTextBytes); !errors.Is(err, value.ErrLongJSON) {
			return
		}
	}
	f.Value, f.Packed = nil, &Packed{Type: t.String(), Data: data}
}

// Unpack turns a Packed value into JSON. A malformed one is left out, since it must not block the stream.
func (f *Failure) Unpack() error {
	if f.Packed == nil {
		return nil
	}
	t, err := value.ParseType(f.Packed.Type)
	if err == nil {
		f.Value, _ = t.ToJSON(nil, f.Packed.Data)
		f.Packed = nil
	}
	return err
}

// Size is about what the failure takes in a record.
func (f *Failure) Size() int {
	if f.Packed != nil {
		return len(f.Cause) + len(f.Packed.Type) + len(f.Packed.Data)*4/3
	}
	return len(f.Cause) + len(f.Value)
}

// Append adds the failure to packed values of the error stream.
func (f Failure) Append(dst []byte) []byte { return wire.AppendBytes(dst, wire.MustJSON(f)) }

// AppendDraft is Append for a step that will go through Step.Pack, off the loop. It leaves a packed
// value's JSON, which is slow to write, until then.
func (f Failure) AppendDraft(dst []byte) []byte {
	if f.Packed == nil {
		return f.Append(dst)
	}
	head := wire.AppendBytes(wire.AppendBytes(wire.AppendBytes([]byte{draftMark}, f.Component), f.Cause), f.Packed.Type)
	dst = wire.AppendUints(dst, uint64(len(head)+len(f.Packed.Data)))
	return append(append(dst, head...), f.Packed.Data...)
}

// finish returns a failure's JSON, from that or from a draft.
func finish(text []byte) []byte {
	if len(text) == 0 || text[0] != draftMark {
		return text
	}
	r := wire.NewReader(text[1:])
	component, cause, typ := string(r.Bytes()), string(r.Bytes()), string(r.Bytes())
	return wire.MustJSON(Failure{Component: component, Cause: cause, Packed: &Packed{Type: typ, Data: r.Rest()}})
}

// Blame reads a failure's first two fields, which take so many bytes, and not its value, which may be large.
func Blame(text []byte) (component, cause string, size int) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	var tokens [5]json.Token
	for i := range tokens {
		tokens[i], _ = decoder.Token() // A malformed failure is counted without a name.
	}
	component, _ = tokens[2].(string)
	cause, _ = tokens[4].(string)
	return component, cause, int(decoder.InputOffset())
}
