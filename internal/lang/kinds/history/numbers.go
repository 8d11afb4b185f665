package history

import (
	"strconv"

	"github.com/go-faster/jx"

	"github.com/hearthnet/bodyline/internal/core/wire"
)

// picker finds the numbers in values, with true as 1 and false as 0. It passes over lists.
type picker struct {
	json jx.Decoder
	path []byte
}

// pick gives a value's numbers. Each field's name is valid only during the call.
func (p *picker) pick(text []byte, visit func(field string, number float64)) error {
	p.path = p.path[:0]
	p.json.ResetBytes(text)
	return p.pickNext(visit)
}

func (p *picker) pickNext(visit func(string, float64)) (err error) {
	var number float64
	switch p.json.Next() {
	case jx.Number:
		var text jx.Raw
		if text, err = p.json.Raw(); err == nil {
			number, err = strconv.ParseFloat(wire.View(text), 64)
		}
	case jx.Bool:
		var set bool
		if set, err = p.json.Bool(); set {
			number = 1
		}
	case jx.Object:
		if len(p.path) > 0 {
			p.path = append(p.path, '.')
		}
		outer := len(p.path)
		return p.json.ObjBytes(func(_ *jx.Decoder, name []byte) error {
			p.path = append(p.path[:outer], name...)
			return p.pickNext(visit)
		})
	default:
		return p.json.Skip()
	}
	if err == nil {
		visit(wire.View(p.path), number)
	}
	return err
}
