package payload

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/pattern"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// node is a part of what a device has sent: its own token, and then the nodes of its parts, in the order in which they came.
type node []token

type token struct {
	kind jx.Type
	// key is its name in an object, and text is a scalar's. Both may share the memory of the whole payload.
	key, text string
	// within counts the tokens of its parts.
	within int
}

var null = node{{kind: jx.Null, text: "null"}}

func textNode(text string) node { return node{{kind: jx.String, text: text}} }

func (n node) is(kind jx.Type) bool { return n[0].kind == kind }
func (n node) text() string         { return n[0].text }

// with adds a part to a list or an object.
func (n node) with(key string, part node) node {
	at := len(n)
	n = append(n, part...)
	n[0].within, n[at].key = len(n)-1, key
	return n
}

// parts yields those of a list or an object, with their positions.
func (n node) parts(yield func(int, node) bool) {
	for i, rest := 0, n[1:]; len(rest) > 0 && yield(i, rest[:1+rest[0].within]); i++ {
		rest = rest[1+rest[0].within:]
	}
}

func (n node) length() (parts int) {
	for range n.parts {
		parts++
	}
	return parts
}

// fields returns an object's last part of each name.
func (n node) fields() map[string]node {
	fields := map[string]node{}
	for _, part := range n.parts {
		fields[part[0].key] = part
	}
	return fields
}

// bareNothing finds the words for no reading inside JSON. It matches strings too, so as to pass over their contents.
var bareNothing = pattern.Lazy(`"(?:[^"\\]|\\.)*"|` + noReading)

// parse reads JSON, or else takes data as bare text. The tree shares its memory.
func parse(data []byte) (node, error) { return parseInto(nil, data) }

// parseInto is parse for a short text, in the spare room of an empty node. Without any room, the text may be long.
func parseInto(room node, data []byte) (node, error) {
	n, err := parseJSON(room, data)
	switch {
	case err == nil || errors.Is(err, value.ErrTooManyItems) && json.Valid(data):
		return n, err
	case len(data) == 0 || data[0] != '{' && data[0] != '[':
		return textNode(wire.View(data)), nil
	}
	data = bareNothing().ReplaceAllFunc(data, quoteNothing)
	if err := json.Unmarshal(data, new(json.RawMessage)); err != nil {
		return nil, fmt.Errorf("invalid JSON: %w", err)
	}
	return parseJSON(room, data)
}

func quoteNothing(match []byte) []byte {
	switch word := strings.ToLower(string(match)); {
	case word[0] == '"':
		return match
	case word == "none" || word == "null":
		return []byte("null")
	}
	return fmt.Appendf(nil, `"%s"`, match)
}

// countItems counts the items and keys in valid JSON, by the marks that come before them.
func countItems(data []byte) (items, keys int) {
	quoted := false
	for i := 0; i < len(data); i++ {
		switch mark := data[i]; {
		case mark == '\\':
			i++
		case mark == '"':
			quoted = !quoted
		case !quoted && (mark == '[' || mark == '{' || mark == ','):
			items++
		case !quoted && mark == ':':
			keys++
		}
	}
	return items, keys
}

// parser keeps the bytes of strings as they came, where encoding/json would replace those that are
// not UTF-8. They are an error only in a part that is read.
type parser struct {
	// A Decoder without a reader never overwrites what it has returned.
	jx.Decoder
	tokens node
}

var errNotJSON = errors.New("it is not JSON")

func parseJSON(room node, data []byte) (node, error) {
	if cap(room) == 0 {
		items, keys := countItems(data)
		if items+keys > value.MaxItems {
			return nil, value.ErrTooManyItems
		}
		room = make(node, 0, 1+items)
	}
	p := parser{tokens: room}
	p.ResetBytes(data)
	err := p.read(nil)
	if err == nil && p.Skip() != io.EOF { //nolint:errorlint // A wrapped one is the end of something more.
		err = errNotJSON
	}
	return p.tokens, err
}

// read adds the next node.
func (p *parser) read(key []byte) (err error) {
	var text []byte
	at, kind := len(p.tokens), p.Next()
	switch p.tokens = append(p.tokens, token{kind: kind, key: wire.View(key)}); kind {
	case jx.Invalid:
		err = errNotJSON
	case jx.Object:
		err = p.ObjBytes(func(_ *jx.Decoder, key []byte) error { return p.read(key) })
	case jx.Array:
		err = p.Arr(func(*jx.Decoder) error { return p.read(nil) })
	case jx.String:
		text, err = p.StrBytes()
	default:
		text, err = p.Raw()
	}
	p.tokens[at].text, p.tokens[at].within = wire.View(text), len(p.tokens)-at-1
	return err
}

// plain returns a node as encoding/json takes it, and reports whether all its text is UTF-8.
func (n node) plain() (_ any, isUTF8 bool) {
	isUTF8 = utf8.ValidString(n.text())
	of := func(part node) any {
		plain, valid := part.plain()
		isUTF8 = isUTF8 && valid && utf8.ValidString(part[0].key)
		return plain
	}
	switch n[0].kind {
	case jx.Object:
		object := map[string]any{}
		for key, part := range n.fields() {
			object[key] = of(part)
		}
		return object, isUTF8
	case jx.Array:
		list := make([]any, n.length())
		for i, part := range n.parts {
			list[i] = of(part)
		}
		return list, isUTF8
	case jx.String:
		return n.text(), isUTF8
	default:
		return json.RawMessage(n.text()), true
	}
}

func (n node) describe() string {
	switch n[0].kind {
	case jx.Object:
		return "an object"
	case jx.Array:
		return fmt.Sprintf("a list of %d", n.length())
	case jx.String:
		return fmt.Sprintf("%.40q", n.text())
	default:
		return fmt.Sprintf("%.40s", n.text())
	}
}
