package wire

import (
	"bytes"
	"encoding/json"
)

// MustJSON encodes our own plain structs, which cannot fail.
func MustJSON(v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return text
}

// StrictJSON decodes one value, and fails on a field that v does not have, which would otherwise be dropped unseen.
func StrictJSON(text []byte, v any) error {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(v)
	if err == nil && decoder.InputOffset() != int64(len(text)) {
		return ErrMalformed
	}
	return err
}
