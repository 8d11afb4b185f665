package http

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
)

// headers are a block's, under their names as it spells them.
type headers struct {
	constant map[string]string
	// secret has the names of secrets.
	secret   map[string]string
	computed map[string]*component.Expr
}

// framing has the headers that net/http reads or writes itself. It finds them only in its own spelling,
// and a value may not choose them, since they say where a request goes and where it ends.
var framing = []string{"Accept-Encoding", "Connection", "Content-Length", "Expect", "Host", "Trailer", "Transfer-Encoding", "Upgrade"}

func newHeaders(b component.Builder, from *component.Type) headers {
	h := headers{secret: component.Optional[map[string]string](b, "secret_headers", nil)}
	if !varies(b, "headers") {
		h.constant = component.Optional[map[string]string](b, "headers", nil)
	} else {
		h.constant, h.computed = map[string]string{}, map[string]*component.Expr{}
		for _, name := range b.Entries("headers") {
			switch entry, usual := "headers."+name, http.CanonicalHeaderKey(name); {
			case !varies(b, entry):
				h.constant[name] = component.Required[string](b, entry)
			case usual == "Content-Type" || slices.Contains(framing, usual):
				b.Fail(entry, "%s must be a constant", name)
			default:
				h.computed[name] = device.ValueOr(b, entry, from)
			}
		}
	}
	for _, name := range h.names() {
		attribute, text := "headers", h.constant[name]
		if secret, is := h.secret[name]; is {
			attribute, text = "secret_headers", secret
		}
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(text) {
			b.Fail(attribute, "%q has a character that a header cannot have", name)
		}
	}
	return h
}

func varies(b component.Builder, attribute string) bool {
	ofValue, _ := b.Reads(attribute, "value")
	ofTime, _ := b.Reads(attribute, "now")
	return len(ofValue)+len(ofTime) > 0 || b.(device.Variables).NamesVariable(attribute)
}

func (h headers) names() []string {
	return device.Union(slices.Collect(maps.Keys(h.constant)), slices.Collect(maps.Keys(h.secret)), slices.Collect(maps.Keys(h.computed)))
}

// compute returns the computed headers that are not null, or nil if the block computes none.
func (h headers) compute(at device.Moment, v component.Value) (*map[string]string, error) {
	if len(h.computed) == 0 {
		return nil, nil
	}
	texts := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(h.computed)) {
		result, err := at.Eval(h.computed[name], v)
		if err != nil {
			return nil, err
		}
		if result.IsNull() {
			continue
		}
		if texts[name] = h.computed[name].Type().Format(result); !httpguts.ValidHeaderFieldValue(texts[name]) {
			return nil, fmt.Errorf("the text for %s has a character that a header cannot have", name)
		}
	}
	return &texts, nil
}

// split returns the constant headers that are part of what a request says, and those that are part of where it goes.
func (h headers) split() (said, routing map[string]string) {
	said, routing = map[string]string{}, map[string]string{}
	for name, text := range h.constant {
		if slices.Contains(framing, http.CanonicalHeaderKey(name)) {
			routing[name] = text
		} else {
			said[name] = text
		}
	}
	return said, routing
}

// defaultType is no header's name. An order that has all its headers keeps under it the Content-Type that goes if they state none.
const defaultType = ""

// complete adds a block's constant headers to those that it has computed.
func complete(computed *map[string]string, said map[string]string, contentType string) *map[string]string {
	all := map[string]string{defaultType: contentType}
	maps.Copy(all, said)
	maps.Copy(all, device.OrZero(computed))
	return &all
}

// of returns the headers of an order's request, as constants, and its default type. An order that lacks some gets the block's.
func (h headers) of(ordered *map[string]string, blocksType string) (_ headers, contentType string) {
	contentType, whole := device.OrZero(ordered)[defaultType]
	said, all := h.split()
	if !whole {
		contentType = blocksType
		maps.Copy(all, said)
	}
	for name, text := range device.OrZero(ordered) {
		maps.DeleteFunc(all, func(other, _ string) bool { return !whole && strings.EqualFold(name, other) })
		all[name] = text
	}
	delete(all, defaultType)
	return headers{constant: all, secret: h.secret}, contentType
}

// set adds the constant and secret headers to a request's.
func (h headers) set(header http.Header, s *device.Secrets) error {
	for name, text := range h.constant {
		header.Set(name, text)
	}
	for _, name := range slices.Sorted(maps.Keys(h.secret)) {
		secret, err := s.Get(h.secret[name])
		if err != nil {
			return err
		}
		if !httpguts.ValidHeaderFieldValue(secret) {
			return fmt.Errorf("secret %q has a character that a header cannot have", h.secret[name])
		}
		header.Set(name, secret)
	}
	return nil
}

// respell gives headers the block's spelling, which is the only one that some firmware finds. It must be the last change to them.
func (h headers) respell(header http.Header) {
	for _, name := range h.names() {
		usual := http.CanonicalHeaderKey(name)
		if texts, found := header[usual]; found && usual != name && !slices.Contains(framing, usual) {
			// An entry without texts is not sent, and keeps net/http from adding a default.
			header[name], header[usual] = texts, nil
		}
	}
}
