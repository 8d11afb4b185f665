package handover

import (
	"bytes"
	"encoding/json"

	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Decode reads a stored Plan. Only one from the first builds of format 3 needs the stored program that it was made for.
func Decode(stored []byte, program func() []byte) (plan Plan, err error) {
	if err = json.Unmarshal(stored, &plan); err != nil || !bytes.Contains(stored, []byte(`"owed":`)) && !bytes.Contains(stored, []byte(`"former":`)) {
		return plan, err
	}
	var parts map[int]firstPart
	if err = json.Unmarshal(stored, &parts); err == nil {
		plan.migrate(parts, program())
	}
	return plan, err
}

// firstPart is what only those builds stored of a Part: the picture that it was owed, and whether it had been rewired since that.
type firstPart struct {
	Owed   int       `json:"owed"`
	Former *struct{} `json:"former"`
}

// migrate gives the plan debts. Its earlier pictures went by the present program, so a component that had been rewired in one gives no value.
func (p Plan) migrate(parts map[int]firstPart, program []byte) {
	for c, first := range parts {
		switch {
		case first.Owed == 0:
		case c >= shape.MaxComponents:
			p[c].Debts = []Debt{{}} // in an earlier picture, it only matters that there are some
		case p[at(first.Owed, c)] != nil:
			p[c].Debts = []Debt{{Picture: first.Owed, Component: c, Inputs: p[at(first.Owed, c)].primed()}}
			p[programAt(first.Owed)] = programPart(program)
		}
	}
	for c, first := range parts {
		if first.Former != nil && len(p[c].Primes) == 0 {
			delete(p, c)
		}
	}
}
