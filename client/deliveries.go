package client

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Deliveries is saved values that came together, still encoded. Decode reads them.
type Deliveries struct {
	// First and Last are sequence numbers. The rest is as in a Delivery.
	First, Last uint64
	Epoch       uint64
	Host        string
	Missed      uint64

	rows []byte
	// typ is nil for the error stream.
	typ *value.Type
}

// Decode appends the values to dst, as encoding/json would read them. Their strings share a buffer
// with others that came at the same time, so clone one that is to be kept for long.
func Decode[T any](dst []T, d Deliveries) ([]T, error) {
	start := len(dst)
	dst = slices.Grow(dst, int(d.Last+1-d.First))
	var bound value.Bound[T]
	if d.typ != nil {
		bound = value.Bind[T](d.typ)
	}
	for rows := wire.NewReader(d.rows); rows.More(); {
		dst = dst[:len(dst)+1]
		var err error
		if d.typ != nil {
			err = bound.To(&dst[len(dst)-1], rows.Bytes())
		} else {
			err = decodeFailure(&dst[len(dst)-1], rows.Bytes())
		}
		if err != nil {
			return dst[:len(dst)-1], fmt.Errorf("value %d: %w", d.First+uint64(len(dst)-1-start), err)
		}
	}
	return dst, nil
}

func decodeFailure[T any](v *T, row []byte) error {
	text, err := unpackFailure(nil, row)
	if err != nil {
		return err
	}
	*v = *new(T)
	return json.Unmarshal(text, v)
}
