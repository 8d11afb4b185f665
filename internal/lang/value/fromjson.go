package value

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// ParseJSON reads one JSON value of type t. It is as strict as FromJSON.
func (t *Type) ParseJSON(text []byte) (Value, error) {
	data, err := t.FromJSON(make([]byte, 0, len(text)), text)
	if err != nil {
		return Value{}, err
	}
	return t.Decode(data)
}

// FromJSON appends the binary form of one JSON value. Unknown, repeated and missing fields are
// errors, except that an optional field may be left out. On error it returns dst as it was.
func (t *Type) FromJSON(dst, text []byte) ([]byte, error) {
	s := scanners.Get().(*scanner)
	s.in.text, s.in.at = text, 0
	s.out, s.spans, s.items = dst, s.spans[:0], 0
	err := s.value(t)
	if err == nil && !s.in.ended() {
		err = errors.New("invalid JSON: text follows the value")
	}
	if err == nil {
		dst = s.out
	} else if bytes.ContainsRune(bytes.TrimSpace(text), '\r') && !bytes.ContainsRune(text, '\n') {
		err = fmt.Errorf("%w (it holds a bare CR; end lines with LF or CRLF)", err)
	} else if wanted := t.Required().Kind(); (wanted == KindString || wanted == KindEnum) && !bytes.ContainsRune(text, '"') && len(text) > 0 && !json.Valid(text) {
		err = fmt.Errorf(`%w (text needs double quotes; in a shell, write '"text"')`, err)
	}
	s.in = tokens{}
	if s.out = nil; cap(s.spans) <= MaxTypeParts {
		scanners.Put(s)
	}
	return dst, err
}

// SignedFromJSON is FromJSON as the first release had it, which kept the sign of a zero. It is nil for bad text.
// The sums of what named senders saved then are of this form.
func (t *Type) SignedFromJSON(text []byte) []byte {
	s := scanner{signed: true}
	if s.in.text = text; s.value(t) != nil {
		return nil
	}
	return s.out
}

var scanners = sync.Pool{New: func() any { return new(scanner) }}

// scanner turns JSON into the binary form without building a Value.
type scanner struct {
	in  tokens
	out []byte
	// spans is a stack of where, in out, the fields of the objects being read have landed.
	spans []span
	items int
	// signed keeps the sign of a zero.
	signed bool
}

// count stops the scan as soon as the value is past MaxItems.
func (s *scanner) count(items int) error {
	if s.items += items; s.items > MaxItems {
		return ErrTooManyItems
	}
	return nil
}

type span struct{ start, end int }

// opens reports whether a JSON value that starts with c can be of a kind.
func opens(c byte, kind Kind) bool {
	switch kind {
	case KindInt, KindFloat:
		return c == '-' || c-'0' <= 9
	case KindBool:
		return c == 't' || c == 'f'
	case KindList:
		return c == '['
	case KindMap, KindRecord:
		return c == '{'
	}
	return c == '"' && kind != KindNull
}

func (s *scanner) value(t *Type) error {
	first := s.in.peek()
	if first == 'n' && t.Nullable() {
		return s.word(0)
	}
	if t.kind == KindOptional {
		s.out, t = append(s.out, 1), t.elem
	}
	if !opens(first, t.kind) {
		return s.mismatch(t)
	}
	switch t.kind {
	case KindBool:
		if first == 't' {
			return s.word(1)
		}
		return s.word(0)
	case KindInt:
		if n, ok := s.in.shortInt(); ok {
			s.out = binary.AppendVarint(s.out, n)
			return nil
		}
		return s.number(t)
	case KindFloat:
		return s.number(t)
	case KindList:
		return s.list(t)
	case KindMap:
		return s.entries(t)
	case KindRecord:
		return s.record(t)
	}
	return s.text(t)
}

// word reads null, true or false, whose binary form is given.
func (s *scanner) word(form byte) error {
	_, err := s.in.raw()
	s.out = append(s.out, form)
	return err
}

func (s *scanner) mismatch(t *Type) error {
	found, err := s.in.raw()
	if err != nil {
		return err
	}
	return fmt.Errorf("expected %s, found %s", brief(t.String()), brief(string(found)))
}

func (s *scanner) number(t *Type) error {
	raw, err := s.in.raw()
	if err != nil {
		return err
	}
	digits := wire.View(raw)
	if t.kind == KindFloat {
		f, err := strconv.ParseFloat(digits, 64)
		if err != nil {
			return fmt.Errorf("%s does not fit in a float", brief(digits))
		}
		if s.out = appendFloat(s.out, f); s.signed && math.Signbit(f) {
			s.out[len(s.out)-1] |= 0x80
		}
		return nil
	}
	n, err := ParseWhole(digits)
	if errors.Is(err, strconv.ErrRange) {
		return fmt.Errorf("%s does not fit in an int", brief(digits))
	} else if err != nil {
		return fmt.Errorf("expected int, found %s", brief(digits))
	}
	s.out = binary.AppendVarint(s.out, n)
	return nil
}

func (s *scanner) text(t *Type) error {
	raw, err := s.in.quoted()
	if err != nil {
		return err
	}
	if t.kind == KindBytes {
		start := s.reserveCount()
		if s.out, err = base64.StdEncoding.AppendDecode(s.out, raw); err != nil {
			return fmt.Errorf("expected bytes in base64: %w", err)
		}
		s.setCount(start, len(s.out)-start-1)
		return nil
	}
	v, err := t.ParseText(wire.View(raw))
	if err == nil {
		s.out = t.Append(s.out, v)
	}
	return err
}

func (s *scanner) list(t *Type) error {
	s.in.skip('[')
	start := s.reserveCount()
	for count := 0; ; count++ {
		if more, err := s.in.more(count, ']'); !more {
			s.setCount(start, count)
			return err
		}
		if err := s.count(1); err != nil {
			return err
		}
		if err := s.value(t.elem); err != nil {
			return AtIndex(count, err)
		}
	}
}

func (s *scanner) record(t *Type) error {
	if err := s.count(len(t.fields)); err != nil {
		return err
	}
	s.in.skip('{')
	start, base := len(s.out), len(s.spans)
	s.spans = append(s.spans, make([]span, len(t.fields))...)
	for count := 0; ; count++ {
		name, more, err := s.in.key(count)
		if err != nil {
			return err
		} else if !more {
			return s.complete(t, start, base)
		}
		i, known := t.FieldIndex(wire.View(name))
		if !known {
			return fmt.Errorf("unknown field %.40q (the fields are: %s)", name, brief(strings.Join(t.FieldNames(), ", ")))
		}
		if s.spans[base+i].end != 0 {
			return AtField(t.fields[i].Name, errors.New("given twice"))
		}
		from := len(s.out)
		if err := s.value(t.fields[i].Type); err != nil {
			return AtField(t.fields[i].Name, err)
		}
		s.spans[base+i] = span{from, len(s.out)}
	}
}

// complete ends a record, whose fields are in out from start on, and in spans from base on.
func (s *scanner) complete(t *Type, start, base int) error {
	for i, field := range t.fields {
		if s.spans[base+i].end != 0 {
			continue
		}
		if !field.Type.Nullable() {
			return AtField(field.Name, fmt.Errorf("missing; expected %s", brief(field.Type.String())))
		}
		s.out = append(s.out, 0)
		s.spans[base+i] = span{len(s.out) - 1, len(s.out)}
	}
	if s.arrange(start, base); len(t.fields) == 0 {
		s.out = append(s.out, 0)
	}
	return nil
}

func (s *scanner) entries(t *Type) error {
	s.in.skip('{')
	start, base := s.reserveCount(), len(s.spans)
	for {
		key, more, err := s.in.key(len(s.spans) - base)
		if err != nil {
			return err
		} else if !more {
			break
		}
		if err := s.count(2); err != nil {
			return err
		}
		from := len(s.out)
		if !utf8.Valid(key) {
			return errNotUTF8
		}
		s.out = appendText(s.out, wire.View(key))
		if err := s.value(t.elem); err != nil {
			return AtField(string(key), err)
		}
		s.spans = append(s.spans, span{from, len(s.out)})
	}
	spans := s.spans[base:]
	slices.SortFunc(spans, func(a, b span) int { return bytes.Compare(s.key(a), s.key(b)) })
	for i := 1; i < len(spans); i++ {
		if key := s.key(spans[i]); bytes.Equal(key, s.key(spans[i-1])) {
			return AtField(string(key), errors.New("given twice"))
		}
	}
	s.arrange(start+1, base)
	s.setCount(start, len(spans))
	return nil
}

func (s *scanner) key(entry span) []byte {
	r := reader{rest: s.out[entry.start:entry.end]}
	return r.text()
}

// arrange pops the spans from base up, which tile out from start on, and leaves their bytes in
// the order of the spans.
func (s *scanner) arrange(start, base int) {
	spans, end := s.spans[base:], len(s.out)
	s.spans = s.spans[:base]
	for len(spans) > 0 && spans[0].start == start {
		start, spans = spans[0].end, spans[1:]
	}
	for _, span := range spans {
		s.out = append(s.out, s.out[span.start:span.end]...)
	}
	s.out = append(s.out[:start], s.out[end:]...)
}

// reserveCount leaves one byte for a count that is not known yet, and returns its position.
func (s *scanner) reserveCount() int {
	s.out = append(s.out, 0)
	return len(s.out) - 1
}

func (s *scanner) setCount(position, count int) {
	var scratch [binary.MaxVarintLen64]byte
	s.out = slices.Replace(s.out, position, position+1, binary.AppendUvarint(scratch[:0], uint64(count))...)
}
