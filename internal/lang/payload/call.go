package payload

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"mime"
	"mime/multipart"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/go-faster/jx"

	"github.com/hearthnet/bodyline/internal/lang/pattern"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Call is a device's HTTP request.
type Call struct {
	// Query is escaped, as it was sent.
	Query       string
	ContentType string
	Content     []byte
}

// JSON returns the call's value as JSON of type t. JSON that has just that type is returned as it is.
// Anything else is read as Read would, with the fields of the query and of a form standing for those of an object.
func (c Call) JSON(t *value.Type, now time.Time) ([]byte, error) {
	query, badQuery := url.ParseQuery(c.Query)
	kind := t.Required().Kind()
	hasFields := kind == value.KindRecord || kind == value.KindMap
	// These two parameters take the place of the content, unless they can be fields.
	switch texts, values := query["text"], query["value"]; {
	case badQuery != nil && givesValue().MatchString(c.Query):
		return nil, fmt.Errorf("the query: %w", badQuery)
	case !hasFields && len(texts)+len(values) > 1:
		return nil, errors.New("give one value, not several")
	case !hasFields && len(texts) == 1:
		if !utf8.ValidString(texts[0]) {
			return nil, errNotUTF8
		}
		c.ContentType, c.Content = "", value.StringType.AppendJSON(nil, value.String(texts[0]))
		if kind == value.KindBytes { // It must be Base64.
			_, err := t.FromJSON(nil, c.Content)
			return c.Content, err
		}
	case !hasFields && slices.Equal(values, []string{""}):
		return nil, fmt.Errorf("value= is empty: %w", ErrMissing)
	case len(values) == 1 && (!hasFields || isObject(values[0]) || values[0] == "null" && t.Nullable() && len(query) == 1):
		c.ContentType, c.Content = "", []byte(values[0])
		delete(query, "value")
	}
	exact := bytes.TrimSpace(bytes.TrimPrefix(InUTF8(c.Content, c.ContentType), []byte("\ufeff")))
	if _, err := t.FromJSON(nil, exact); err == nil && (!hasFields || !hasAnyField(t, query) && badQuery == nil) {
		return exact, nil
	}
	var v value.Value
	var err error
	switch {
	case len(c.Content) == 0 && kind == value.KindString:
		v, err = Read(t, []byte(c.Query), now)
	case badQuery != nil && (hasFields || len(c.Content) == 0):
		err = fmt.Errorf("the query: %w", badQuery)
	case hasFields:
		v, err = c.readObject(t, query, now)
	case len(c.Content) > 0:
		v, err = c.readContent(t, now)
	case len(query) == 1 && !strings.Contains(c.Query, "="): // as in ?on
		v, err = readOnlyField(t, url.Values{"": slices.Collect(maps.Keys(query))}, now)
	case len(query) > 0:
		v, err = readOnlyField(t, query, now)
	case t.Kind() == value.KindBool:
		v = value.Bool(true) // A doorbell says all that it has to say by calling.
	default:
		v, err = Read(t, nil, now)
	}
	if err != nil {
		return nil, err
	}
	return t.AppendJSON(nil, v), nil
}

var (
	givesValue = pattern.Lazy(`(^|&)(text|value)=`)
	// startsForm tells a form from XML and prose, which can have a = too.
	startsForm = pattern.Lazy(`^[^\s<>{}"=]+=`)
)

func hasAnyField(t *value.Type, fields url.Values) bool {
	return t.Required().Kind() == value.KindMap && len(fields) > 0 || slices.ContainsFunc(t.Required().FieldNames(), fields.Has)
}

func isObject(text string) bool {
	return strings.HasPrefix(strings.TrimSpace(strings.TrimPrefix(text, "\ufeff")), "{")
}

// readObject reads a record or a map. The content's fields go before the query's.
func (c Call) readObject(t *value.Type, query url.Values, now time.Time) (value.Value, error) {
	object := node{{kind: jx.Object}}
	switch form, isForm, err := c.form(); {
	case err != nil:
		return value.Value{}, err
	case isForm:
		maps.Copy(query, form)
	case len(c.Content) > 0:
		if object, err = parse(trim(InUTF8(c.Content, c.ContentType))); err != nil || !object.is(jx.Object) {
			return Read(t, c.Content, now) // It has the words for that.
		}
	}
	given := object.fields()
	if len(given) == 0 && len(query) > 0 && !hasAnyField(t, query) {
		return value.Value{}, fmt.Errorf("%w: none of the fields %.200q is in %s", ErrMissing, strings.Join(slices.Sorted(maps.Keys(query)), ", "), t)
	}
	for name, texts := range query {
		if given[name] != nil {
			continue
		}
		field := t.Required().Elem()
		if at, known := t.Required().FieldIndex(name); known {
			field = t.Required().Fields()[at].Type
		} else if field == nil {
			continue
		}
		part, err := fieldNode(field, texts)
		if err != nil {
			return value.Value{}, value.AtField(name, err)
		}
		object = object.with(name, part)
	}
	return (&reading{now: now}).read(t, object, nil)
}

// readContent reads a type without fields. Text is taken whole, even if it is a form.
func (c Call) readContent(t *value.Type, now time.Time) (value.Value, error) {
	kind := t.Required().Kind()
	mediaType, _, _ := mime.ParseMediaType(c.ContentType)
	if kind != value.KindBytes && kind != value.KindString || mediaType == multipartForm {
		if form, isForm, err := c.form(); err != nil {
			return value.Value{}, err
		} else if isForm {
			return readOnlyField(t, form, now)
		}
	}
	if kind == value.KindBytes {
		return value.Bytes(c.Content), nil
	}
	return Read(t, InUTF8(c.Content, c.ContentType), now)
}

func readOnlyField(t *value.Type, fields url.Values, now time.Time) (value.Value, error) {
	names := slices.Sorted(maps.Keys(fields))
	if len(names) != 1 {
		return value.Value{}, fmt.Errorf("want %s, got the fields %.200q; make the input's type a record of those that it needs", t, strings.Join(names, ", "))
	}
	n, err := fieldNode(t, fields[names[0]])
	if err != nil {
		return value.Value{}, err
	}
	return (&reading{now: now}).read(t, n, nil)
}

// fieldNode turns what a form gives under one name into the tree that JSON would have, for a field of type t.
func fieldNode(t *value.Type, texts []string) (node, error) {
	if t = t.Required(); len(texts) > 1 {
		if t.Kind() == value.KindList {
			t = t.Elem()
		}
		list := node{{kind: jx.Array}}
		for i := range texts {
			item, err := fieldNode(t, texts[i:i+1])
			if err != nil {
				return nil, err
			}
			list = list.with("", item)
		}
		return list, nil
	}
	switch t.Kind() {
	case value.KindBytes:
		return textNode(base64.StdEncoding.EncodeToString([]byte(texts[0]))), nil
	case value.KindList:
		if !strings.HasPrefix(texts[0], "[") {
			return fieldNode(t.Elem(), texts)
		}
		fallthrough
	case value.KindRecord, value.KindMap:
		return parse(trim([]byte(texts[0])))
	}
	return textNode(texts[0]), nil
}

const multipartForm = "multipart/form-data"

// form returns the content's fields, if it is a form. Only a multipart one is known by its Content-Type,
// since curl calls everything a form, and many devices call their forms text.
func (c Call) form() (fields url.Values, isForm bool, err error) {
	mediaType, parameters, _ := mime.ParseMediaType(c.ContentType)
	if mediaType != multipartForm {
		text := string(trim(c.Content))
		if !startsForm().MatchString(text) {
			return nil, false, nil
		}
		if fields, err = url.ParseQuery(text); err != nil {
			return nil, true, fmt.Errorf("the form: %w", err)
		}
		for _, texts := range fields {
			for i, text := range texts {
				texts[i] = string(InUTF8([]byte(text), c.ContentType))
			}
		}
		return fields, true, nil
	}
	fields = url.Values{}
	for parts := multipart.NewReader(bytes.NewReader(c.Content), parameters["boundary"]); ; {
		part, err := parts.NextPart()
		if err == io.EOF { //nolint:errorlint // A form that is cut short wraps it.
			return fields, true, nil
		}
		var data []byte
		if err == nil {
			data, err = io.ReadAll(part)
		}
		if err != nil {
			return nil, true, fmt.Errorf("the form: %w", err)
		}
		if part.FileName() == "" {
			data = InUTF8(data, part.Header.Get("Content-Type"))
		}
		fields.Add(part.FormName(), string(data))
	}
}
