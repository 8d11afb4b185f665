package value

import (
	"errors"
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"weak"
)

// parsed holds a weak.Pointer to the Type for each text that is in use. Thousands of senders and
// components name the same few types, and one copy stays in the cache.
var parsed sync.Map

// ParseType reads the text that Type.String writes.
func ParseType(text string) (*Type, error) {
	if known, ok := parsed.Load(text); ok {
		if t := known.(weak.Pointer[Type]).Value(); t != nil {
			return t, nil
		}
	}
	t, err := parseType(text)
	if err == nil && t.parts > 0 {
		key, pointer := strings.Clone(text), weak.Make(t)
		parsed.Store(key, pointer)
		runtime.AddCleanup(t, func(key string) { parsed.CompareAndDelete(key, pointer) }, key)
	}
	return t, err
}

func parseType(text string) (*Type, error) {
	p := typeParser{rest: text}
	t := p.parse(0)
	if strings.TrimSpace(p.rest) != "" {
		p.fail("the end")
	}
	if p.err == nil {
		p.err = t.WithinLimits()
	}
	if p.err != nil {
		return nil, fmt.Errorf("type %.60q: %w", text, p.err)
	}
	return t, nil
}

// typeParser keeps its first error and then consumes nothing more.
type typeParser struct {
	rest string
	err  error
}

func (p *typeParser) parse(depth int) *Type {
	if depth > MaxTypeDepth {
		p.err, p.rest = errors.New("nested too deeply"), ""
		return NullType
	}
	if p.take("{") {
		return p.record(depth)
	}
	word := p.word()
	if scalar, ok := Scalars[word]; ok {
		return scalar
	}
	p.expect("(")
	if word == "enum" {
		var members []string
		p.sequence(")", func() { members = append(members, p.word()) })
		return EnumOf(members...)
	}
	elem := p.parse(depth + 1)
	p.expect(")")
	switch word {
	case "list":
		return ListOf(elem)
	case "map":
		return MapOf(elem)
	case "optional":
		return OptionalOf(elem)
	}
	p.fail("list, map, optional or enum")
	return NullType
}

func (p *typeParser) record(depth int) *Type {
	var fields []Field
	p.sequence("}", func() {
		name := p.word()
		p.expect("=")
		fields = append(fields, Field{name, p.parse(depth + 1)})
	})
	t := RecordOf(fields...)
	for i := 1; i < len(t.fields); i++ {
		if t.fields[i].Name == t.fields[i-1].Name {
			p.fail("fields with different names")
		}
	}
	return t
}

func (p *typeParser) sequence(end string, item func()) {
	for first := true; p.err == nil && !p.take(end); first = false {
		if !first {
			p.expect(",")
		}
		item()
	}
}

// word reads a bare or quoted name.
func (p *typeParser) word() string {
	p.rest = strings.TrimLeft(p.rest, " ")
	if quoted, err := strconv.QuotedPrefix(p.rest); err == nil {
		p.rest = p.rest[len(quoted):]
		word, _ := strconv.Unquote(quoted) // QuotedPrefix has checked it
		return word
	}
	end := strings.IndexFunc(p.rest, endsWord)
	if end < 0 {
		end = len(p.rest)
	}
	word := p.rest[:end]
	if p.rest = p.rest[end:]; word == "" {
		p.fail("a name")
	}
	return word
}

func (p *typeParser) take(token string) (taken bool) {
	p.rest, taken = strings.CutPrefix(strings.TrimLeft(p.rest, " "), token)
	return taken
}

func (p *typeParser) expect(token string) {
	if !p.take(token) {
		p.fail(strconv.Quote(token))
	}
}

func (p *typeParser) fail(wanted string) {
	if p.err == nil {
		p.err = fmt.Errorf("expected %s at %.20q", wanted, p.rest)
	}
	p.rest = ""
}
