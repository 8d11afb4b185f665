package client

import (
	"bytes"
	"encoding/json"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// unpackFailure appends a value of the error stream, with any packed value turned into JSON.
func unpackFailure(dst, text []byte) ([]byte, error) {
	var failure record.Failure
	if bytes.Contains(text, []byte(`"packed":`)) {
		if err := json.Unmarshal(text, &failure); err != nil {
			return dst, err
		}
	}
	if failure.Packed == nil {
		return append(dst, text...), nil
	}
	if err := failure.Unpack(); err != nil {
		return dst, err
	}
	return append(dst, wire.MustJSON(failure)...), nil
}
