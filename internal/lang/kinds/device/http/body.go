package http

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"maps"
	"mime"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"net/url"
	"slices"
	"strings"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const (
	plainText     = "text/plain; charset=utf-8"
	jsonText      = "application/json"
	anyBytes      = "application/octet-stream"
	plainForm     = "application/x-www-form-urlencoded"
	multipartForm = "multipart/form-data"
)

// body makes the bodies of requests, in the form that the block's Content-Type states.
type body struct {
	device.Content
	// contentType is sent if the block states none.
	contentType string
	// charset is the stated one, for a body that is plain text.
	charset   charset
	multipart bool
}

// statedType reads the Content-Type among a block's headers.
func statedType(headers map[string]string) (mediaType string, _ charset) {
	for _, name := range slices.Sorted(maps.Keys(headers)) {
		if strings.EqualFold(name, "Content-Type") {
			mediaType, parameters, _ := mime.ParseMediaType(headers[name])
			known, _ := htmlindex.Get(parameters["charset"])
			return mediaType, charset{known}
		}
	}
	return "", charset{}
}

// newBody compiles the attribute body. Without it, a method that takes a body sends the value.
func (e *endpoint) newBody(b component.Builder, from *component.Type) body {
	if !b.Has("body") && (e.method == http.MethodGet || e.method == http.MethodDelete) {
		return body{Content: device.Content{Render: device.Blank}}
	}
	stated, charset := statedType(e.headers.constant)
	if device.IsFormer(b) {
		stated = jsonText // Such a program sends JSON, whatever its headers say.
	}
	source := device.ValueOr(b, "body", from)
	kind := source.Type().Required().Kind()
	hasFields := kind == value.KindRecord || kind == value.KindMap
	switch {
	case hasFields && stated == plainForm:
		return body{Content: device.Content{Render: renderForm(source, charset.escapeFields)}, contentType: stated}
	case hasFields && stated == multipartForm:
		return body{Content: device.Content{Render: renderForm(source, joinParts), Binary: true}, contentType: stated, multipart: true}
	case hasFields, kind == value.KindList:
		if stated == plainForm || stated == multipartForm || strings.HasSuffix(stated, "xml") {
			b.Fail("headers", "%s cannot be sent as %s; write the body as text", source.Type(), stated)
		}
		return body{Content: device.ContentOf(b, source), contentType: jsonText}
	case !b.Has("body") && (kind != value.KindBytes || strings.HasSuffix(stated, "json")):
		return body{Content: device.Content{Render: device.AsJSON(from)}, contentType: jsonText}
	}
	return e.bareBody(b, source)
}

// bareBody sends bytes or text as they are.
func (e *endpoint) bareBody(b component.Builder, source *component.Expr) body {
	content := device.ContentOf(b, source)
	if content.Binary {
		return body{Content: content, contentType: anyBytes}
	}
	_, charset := statedType(e.headers.constant)
	return body{Content: content, contentType: plainText, charset: charset}
}

// unwrap returns what to send for an order's body.
func (b body) unwrap(text string) (string, error) {
	text, err := b.charset.encode(text)
	if err != nil {
		return "", component.Failed(err)
	}
	return b.Unwrap(text)
}

// form says how unwrap and nameBoundary read an order's body.
func (b body) form() string {
	name, _ := htmlindex.Name(b.charset.Encoding) // UTF-8 may have none
	return fmt.Sprint(name, b.Binary, b.multipart)
}

// nameBoundary completes the Content-Type of a multipart body, whose first line has its boundary.
func (b body) nameBoundary(header http.Header, sent string) {
	if b.multipart {
		first, _, _ := strings.Cut(sent, "\r\n")
		header.Set("Content-Type", multipartForm+"; boundary="+strings.Trim(first, "-"))
	}
}

// charset is a character encoding. The zero one is UTF-8.
type charset struct{ encoding.Encoding }

func (c charset) encode(text string) (string, error) {
	if c.Encoding == nil {
		return text, nil
	}
	encoded, err := c.NewEncoder().String(text)
	if err != nil {
		return "", fmt.Errorf("%.40q has a character that the charset of the Content-Type lacks", text)
	}
	return encoded, nil
}

// field is one field of a form.
type field struct {
	name string
	of   *component.Type
	v    component.Value
}

// renderForm renders a record or map as a form.
func renderForm(source *component.Expr, encode func([]field) (string, error)) device.Renderer {
	of := source.Type().Required()
	return func(at device.Moment, v component.Value) (string, error) {
		form, err := at.Eval(source, v)
		if err != nil {
			return "", err
		}
		var fields []field
		for i, item := range form.Items() {
			if of.Kind() == value.KindRecord {
				fields = appendField(fields, field{of.Fields()[i].Name, of.Fields()[i].Type, item})
			} else if i%2 == 1 { // A map's items are its keys and values in turn.
				fields = appendField(fields, field{form.Items()[i-1].Text(), of.Elem(), item})
			}
		}
		return encode(fields)
	}
}

// appendField leaves out a null, and repeats the name for each item of a list.
func appendField(fields []field, f field) []field {
	switch {
	case f.v.IsNull():
	case f.of.Required().Kind() == value.KindList:
		for _, item := range f.v.Items() {
			fields = append(fields, field{f.name, f.of.Required().Elem(), item})
		}
	default:
		fields = append(fields, f)
	}
	return fields
}

func (c charset) escapeFields(fields []field) (string, error) {
	form := url.Values{}
	for _, f := range fields {
		name, badName := c.encode(f.name)
		text, badText := c.encode(f.of.Format(f.v))
		if err := cmp.Or(badName, badText); err != nil {
			return "", err
		}
		form.Add(name, text)
	}
	return form.Encode(), nil
}

// joinParts returns a multipart form in Base64. Bytes go as files. The boundary is a hash of the fields, so that it
// is the same in each attempt, and no field can contain it.
func joinParts(fields []field) (string, error) {
	hash := sha256.New()
	for _, f := range fields {
		hash.Write(f.of.Append([]byte(f.name), f.v))
	}
	var joined bytes.Buffer
	parts := multipart.NewWriter(&joined)
	err := parts.SetBoundary(fmt.Sprintf("%x", hash.Sum(nil)[:20]))
	for _, f := range fields {
		err = cmp.Or(err, writePart(parts, f))
	}
	err = cmp.Or(err, parts.Close())
	// Without any field, the writer begins with an empty line.
	return base64.StdEncoding.EncodeToString(bytes.TrimPrefix(joined.Bytes(), []byte("\r\n"))), err
}

func writePart(parts *multipart.Writer, f field) error {
	if f.v.Kind() != value.KindBytes {
		return parts.WriteField(f.name, f.of.Format(f.v))
	}
	file, err := parts.CreatePart(textproto.MIMEHeader{
		"Content-Disposition": {multipart.FileContentDisposition(f.name, f.name)},
		"Content-Type":        {http.DetectContentType(f.v.Bytes())},
	})
	if err == nil {
		_, err = file.Write(f.v.Bytes())
	}
	return err
}
