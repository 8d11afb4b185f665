package record

import (
	"encoding/json"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// Regrouping gives other variables to the values that a pairer has emitted.
type Regrouping struct {
	// Was has the former position of each variable. Where that is negative, the value is from Added, a record of all.
	Was   []int           `json:"was"`
	Added json.RawMessage `json:"added"`
}

// CanRegroup reports whether two types of pairs fit in the value, and in the variables that stay.
func CanRegroup(from, to string, was []int, fits func(from, to string) bool) bool {
	types, err := ParseWidening(Stage{Type: from}, Stage{Type: to})
	if err != nil {
		return false
	}
	before, after := types[0].Fields(), types[1].Fields()
	if len(before) != shape.PairFields || len(after) != shape.PairFields || !fits(before[shape.PairValue].Type.String(), after[shape.PairValue].Type.String()) {
		return false
	}
	had := before[shape.PairVariables].Type.Fields()
	return slices.EqualFunc(was, after[shape.PairVariables].Type.Fields(), func(position int, variable value.Field) bool {
		return position < 0 || position < len(had) && fits(had[position].Type.String(), variable.Type.String())
	})
}

// Regrouped returns the type of pairs that have the variables of the type to, but are not yet widened.
func Regrouped(from, to *value.Type, was []int) *value.Type {
	pair := slices.Clone(to.Fields())
	variables := slices.Clone(pair[shape.PairVariables].Type.Fields())
	for i, position := range was {
		if position >= 0 {
			variables[i].Type = from.Fields()[shape.PairVariables].Type.Fields()[position].Type
		}
	}
	pair[shape.PairValue], pair[shape.PairVariables].Type = from.Fields()[shape.PairValue], value.RecordOf(variables...)
	pair[shape.PairBefore].Type = value.ListOf(pair[shape.PairVariables].Type)
	return value.RecordOf(pair...)
}

// regrouper converts pairs between two types that CanRegroup.
func regrouper(text string, from, to *value.Type) (func([]byte) ([]byte, error), error) {
	var r Regrouping
	if err := json.Unmarshal([]byte(text), &r); err != nil {
		return nil, err
	}
	added, err := to.Fields()[shape.PairVariables].Type.ParseJSON(r.Added)
	narrow := Regrouped(from, to, r.Was)
	regroup := func(had value.Value) value.Value {
		variables := slices.Clone(added.Items())
		for i, position := range r.Was {
			if position >= 0 {
				variables[i] = had.Index(position)
			}
		}
		return value.Record(variables...)
	}
	return func(data []byte) ([]byte, error) {
		pair, err := from.Decode(data)
		if err != nil {
			return nil, err
		}
		before := pair.Index(shape.PairBefore)
		if before.Len() > 0 {
			before = value.List(regroup(before.Index(0)))
		}
		data = narrow.Append(nil, value.Record(before, pair.Index(shape.PairValue), regroup(pair.Index(shape.PairVariables))))
		return to.Widen(nil, narrow, data, MaxEncodedBytes)
	}, err
}
