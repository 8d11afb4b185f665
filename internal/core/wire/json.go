package wire

import "encoding/json"

// MustJSON encodes our own plain structs, which cannot fail.
func MustJSON(v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	return text
}
