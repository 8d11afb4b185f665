package value

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// ErrLongJSON is the failure of a value whose JSON is past a limit.
var ErrLongJSON = errors.New("the value is too long as JSON")

// AppendJSON appends v, which must have type t, as one line of JSON.
func (t *Type) AppendJSON(dst []byte, v Value) []byte {
	text, _ := t.AppendJSONWithin(dst, v, math.MaxInt-len(dst))
	return text
}

// AppendJSONWithin is AppendJSON, but stops soon after so many bytes, and reports whether it got to the end.
func (t *Type) AppendJSONWithin(dst []byte, v Value, bytes int) (text []byte, whole bool) {
	row := t.Append(wire.Borrow(), v)
	defer wire.GiveBack(row)
	p := newPrinter(dst, row, bytes)
	if p.value(t); len(p.out) > p.most {
		return p.out, false
	}
	if err := p.in.finish(); err != nil {
		panic(fmt.Errorf("a value does not have the type %s: %w", brief(t.String()), err))
	}
	return p.out, true
}

// Excerpt returns the start of v's JSON form, for a message.
func (t *Type) Excerpt(v Value, characters int) string {
	text, _ := t.AppendJSONWithin(nil, v, characters*utf8.UTFMax)
	return fmt.Sprintf("%.*s", characters, text)
}

// ToJSON appends the JSON form of a value given in binary form. On error it returns dst as it was.
func (t *Type) ToJSON(dst, data []byte) ([]byte, error) {
	return t.ToJSONWithin(dst, data, math.MaxInt-len(dst))
}

// ToJSONWithin is ToJSON, but gives up with ErrLongJSON soon after so many bytes.
func (t *Type) ToJSONWithin(dst, data []byte, bytes int) ([]byte, error) {
	p := newPrinter(dst, data, bytes)
	if p.value(t); len(p.out) > p.most {
		return dst, ErrLongJSON
	}
	if err := p.in.finish(); err != nil {
		return dst, explain(err, data)
	}
	return p.out, nil
}

// printer turns the binary form into JSON without building a Value.
type printer struct {
	in  reader
	out []byte
	// It gives up once out is longer than most.
	most int
}

// newPrinter sets no limit on items, which take no memory here. Widening may have passed it.
func newPrinter(dst, data []byte, bytes int) printer {
	return printer{in: reader{rest: data, items: math.MinInt}, out: dst, most: len(dst) + bytes}
}

func (p *printer) value(t *Type) {
	switch t.kind {
	case KindInt:
		p.out = strconv.AppendInt(p.out, p.in.varint(), 10)
	case KindFloat:
		p.float(p.in.float())
	case KindString:
		p.text(p.in.text())
	case KindBytes:
		p.out = append(base64.StdEncoding.AppendEncode(append(p.out, '"'), p.in.text()), '"')
	case KindBool:
		p.out = strconv.AppendBool(p.out, p.in.below(2) == 1)
	case KindTime:
		var at time.Time
		if v := UnixNano(p.in.varint()); v.word != NoTime.word {
			at = v.Time()
		}
		p.out = at.AppendFormat(p.out, `"`+time.RFC3339Nano+`"`)
	case KindDuration:
		p.out = append(append(append(p.out, '"'), time.Duration(p.in.varint()).String()...), '"')
	case KindEnum:
		p.text(String(p.in.member(t)).Bytes())
	case KindNull:
		p.in.below(1)
		p.out = append(p.out, "null"...)
	case KindOptional:
		if p.in.below(2) == 0 {
			p.out = append(p.out, "null"...)
		} else {
			p.value(t.elem)
		}
	case KindList:
		p.items(t, '[', ']')
	case KindMap:
		p.items(t, '{', '}')
	default:
		p.record(t)
	}
}

func (p *printer) items(t *Type, opening, closing byte) {
	p.out = append(p.out, opening)
	for i, count := 0, p.in.itemCount(t); i < count && !p.in.failed && len(p.out) <= p.most; i++ {
		if t.kind == KindMap && i%2 == 1 {
			p.out = append(p.out, ':')
		} else if i > 0 {
			p.out = append(p.out, ',')
		}
		p.value(t.itemType(i))
	}
	p.out = append(p.out, closing)
}

func (p *printer) record(t *Type) {
	p.out = append(p.out, '{')
	for i, label := range t.fieldLabels()[:p.in.itemCount(t)] {
		p.out = append(p.out, label...)
		p.value(t.fields[i].Type)
	}
	p.out = append(p.out, '}')
}

func (t *Type) fieldLabels() []string {
	if labels := t.labels.Load(); labels != nil {
		return *labels
	}
	labels := make([]string, len(t.fields))
	for i, field := range t.fields {
		label := printer{out: []byte(","[:min(i, 1)])}
		label.text([]byte(field.Name))
		labels[i] = string(label.out) + ":"
	}
	t.labels.Store(&labels)
	return labels
}

func (p *printer) text(text []byte) {
	if !utf8.Valid(text) {
		text = bytes.ToValidUTF8(text, []byte("\uFFFD"))
	}
	if plainPrefix(text) < len(text) {
		p.escape(wire.View(text))
		return
	}
	p.out = append(append(append(p.out, '"'), text...), '"')
}

func (p *printer) escape(text string) {
	w := jx.GetWriter()
	w.Str(text)
	p.out = append(p.out, w.Buf...)
	jx.PutWriter(w)
}

// float uses an exponent where encoding/json would.
func (p *printer) float(f float64) {
	format := byte('f')
	if size := math.Abs(f); size != 0 && (size < 1e-6 || size >= 1e21) {
		format = 'e'
	}
	p.out = strconv.AppendFloat(p.out, f, format, -1, 64)
}
