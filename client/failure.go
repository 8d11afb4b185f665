package client

import (
	"bytes"
	"encoding/json"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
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
	typ, err := value.ParseType(failure.Packed.Type)
	if err != nil {
		return dst, err
	}
	failure.Value, _ = typ.ToJSON(nil, failure.Packed.Data) // A malformed value must not block the stream.
	failure.Packed = nil
	return append(dst, wire.MustJSON(failure)...), nil
}
