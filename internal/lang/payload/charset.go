package payload

import (
	"encoding/json"
	"mime"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// InUTF8 converts a text from the charset that its Content-Type names.
//
// Many servers label everything ASCII or Latin-1. Text that really is Latin-1 is hardly ever valid UTF-8, so what is valid is
// left alone. That also goes for JSON under any other charset of one byte, since JSON ought to be UTF-8. In a charset of two
// bytes, short words are often valid UTF-8 by chance, so that label is believed.
func InUTF8(data []byte, contentType string) []byte {
	_, parameters, _ := mime.ParseMediaType(contentType)
	named, err := htmlindex.Get(parameters["charset"])
	_, oneByte := named.(*charmap.Charmap)
	western := named == charmap.Windows1252 || named == charmap.ISO8859_15
	if err != nil || named == unicode.UTF8 || utf8.Valid(data) && (western || oneByte && json.Valid(data)) {
		return data
	}
	data, _, _ = transform.Bytes(unicode.BOMOverride(named.NewDecoder()), data) // A decoder replaces what it cannot read.
	return data
}
