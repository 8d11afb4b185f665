package handover

import (
	"fmt"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A component that has not run since a deploy is still owed that deploy's present values: the values that have
// queued for it since follow from those. So the next Plan keeps that picture beside its own, with the program of the time.

// These bound the earlier pictures in a Plan. The oldest are kept.
const keptPictures, keptPictureBytes = 64, 4 << 20

// at is the key of component c in a picture, by its position in that picture's program. The Plan's own is picture 0.
func at(picture, c int) int { return picture*shape.MaxComponents + c }

// programAt is the key of the Part whose only state is an earlier picture's program.
func programAt(picture int) int { return at(keptPictures+1, picture) }

// Debt is what a component is owed from one earlier picture.
type Debt struct {
	Picture int `json:"picture"`
	// Component is its position there, and Inputs maps the primed inputs that it had there to those that continue them.
	Component int         `json:"component"`
	Inputs    map[int]int `json:"inputs"`
}

func (d Debt) covers(input int) bool {
	return slices.Contains(slices.Collect(maps.Values(d.Inputs)), input)
}

// OwedSince returns the time of the first deploy that a component which is Due is owed present values from, or zero if that is not known.
func (p Plan) OwedSince(c int) int64 {
	if debts := p[c].Debts; len(debts) > 0 {
		return p[at(debts[0].Picture, debts[0].Component)].At
	}
	return p[c].At
}

// pictures returns those that some components' debts name.
func pictures(debts map[int][]Debt) map[int]bool {
	named := map[int]bool{}
	for _, all := range debts {
		for _, debt := range all {
			named[debt.Picture] = true
		}
	}
	return named
}

// Programs returns the stored programs of the earlier pictures, by number.
func (p Plan) Programs() map[int][]byte {
	programs := map[int][]byte{}
	for picture := 1; picture <= keptPictures; picture++ {
		if part := p[programAt(picture)]; part != nil {
			programs[picture] = part.States[0]
		}
	}
	return programs
}

// For returns the plan without the earlier pictures that these components, which are Due, have no debts in.
func (p Plan) For(components []int) Plan {
	debts := map[int][]Debt{}
	for _, c := range components {
		debts[c] = p[c].Debts
	}
	named := pictures(debts)
	named[0] = true
	needed := maps.Clone(p)
	maps.DeleteFunc(needed, func(key int, _ *Part) bool { return !named[key/shape.MaxComponents] && !named[key-programAt(0)] })
	return needed
}

func programPart(stored []byte) *Part { return &Part{Keys: []string{""}, States: [][]byte{stored}} }

// primed maps each input that has a prime to itself.
func (p *Part) primed() map[int]int {
	inputs := map[int]int{}
	for _, prime := range p.Primes {
		inputs[prime.Input] = prime.Input
	}
	return inputs
}

// Built is a program that is ready to be run.
type Built struct {
	Components []shape.Component
	Instances  []component.Instance
}

// Carry adds to a plan, whose saved data is filled in, what is still due of the last one, which was made for the
// stored program. Like queued values, present ones stay with a connection: continues gives the input of c that
// takes over an old one, or None.
func (change Change) Carry(plan, last Plan, program []byte, continues func(c, oldInput int) int) {
	debts, programs := map[int][]Debt{}, last.Programs()
	programs[0] = program
	for c, old := range change.Was {
		if old != None && change.Unprimed[old] != nil {
			debts[c] = change.debts(last, old, c, continues)
		}
	}
	numbers := carryPictures(plan, last, programs, debts)
	for c, all := range debts {
		for _, debt := range all {
			if debt.Picture = numbers[debt.Picture]; debt.Picture == 0 {
				continue
			}
			if due := last[change.Was[c]]; plan[c] == nil {
				plan[c] = &Part{New: due.New, Version: due.Version}
			}
			plan[c].Debts = append(plan[c].Debts, debt)
		}
	}
}

// debts returns what a component is still owed, by the last plan's pictures and oldest first.
func (change Change) debts(last Plan, old, c int, continues func(c, oldInput int) int) (kept []Debt) {
	before, after, due := &change.Before[old], &change.After[c], last[old]
	if !due.New && !KeepsState(before, after, change.Edit) {
		return nil // it starts afresh, and its readers work out what it emits
	}
	latest, taken := Debt{Component: old, Inputs: due.primed()}, map[int]bool{}
	for _, debt := range append(slices.Clone(due.Debts), latest) {
		inputs := map[int]int{}
		for first, was := range debt.Inputs {
			if now := continues(c, was); now != None && !taken[now] && after.Slot(now) == before.Slot(was) {
				inputs[first], taken[now] = now, true
			}
		}
		if debt.Inputs = inputs; len(inputs) > 0 {
			kept = append(kept, debt)
		}
	}
	return kept
}

// carryPictures copies the pictures that debts name, and returns their new numbers.
func carryPictures(plan, last Plan, programs map[int][]byte, debts map[int][]Debt) map[int]int {
	named, numbers, room := pictures(debts), map[int]int{}, keptPictureBytes
	for age := range len(programs) {
		picture, parts := (age+1)%len(programs), Plan{}
		if !named[picture] || len(numbers) == keptPictures || room <= 0 {
			continue
		}
		number := len(numbers) + 1
		parts[programAt(number)] = programPart(programs[picture])
		for key, part := range last {
			if c := key - at(picture, 0); c >= 0 && c < shape.MaxComponents {
				parts[at(number, c)] = part
			}
		}
		numbers[picture], room = number, room-len(wire.MustJSON(parts))
		maps.Copy(plan, parts)
	}
	return numbers
}

// asPictured returns a Primer for an earlier picture. Readers that were awake got what that program gave, so it runs unedited.
func (p *Primer) asPictured(picture int) *Primer {
	if p.pictured == nil || p.pictured.picture != picture { // one at a time, for the memory
		then := p.Earlier[picture]
		p.pictured = &Primer{Plan: p.Plan, Components: then.Components, Instances: then.Instances, picture: picture}
	}
	return p.pictured
}

// payDebts gives component c the present values of all earlier pictures. Such a picture's own debts name
// pictures by numbers that no longer hold, and so cannot be paid. Nor can those of a source, if a leader of version 4 has left their pictures out.
func (p *Primer) payDebts(ctx component.Context, c int, act bool) error {
	if p.picture != 0 || slices.ContainsFunc(p.part(c).Debts, func(debt Debt) bool { return p.Plan[programAt(debt.Picture)] == nil }) {
		return nil
	}
	for _, debt := range p.part(c).Debts {
		if err := p.pay(ctx, c, debt, act); err != nil {
			return err
		}
	}
	return nil
}

// pay gives component c the present values of one earlier picture.
func (p *Primer) pay(ctx component.Context, c int, debt Debt, act bool) error {
	turn, _ := p.Turn(c)
	earlier := p.asPictured(debt.Picture)
	part := earlier.part(debt.Component)
	primes := slices.DeleteFunc(slices.Clone(part.Primes), func(prime Prime) bool {
		_, kept := debt.Inputs[prime.Input]
		return !kept || turn.Latest && p.isOutdated(c, debt, prime)
	})
	remembered, acts := earlier.sort(ctx, debt.Component, primes)
	for _, deliveries := range [][]delivery{remembered, acts} {
		for i := range deliveries {
			d := &deliveries[i]
			from := earlier.typeOf(debt.Component, d.input)
			d.input = debt.Inputs[d.input]
			to := p.Instances[c].From[d.input]
			data, err := to.Widen(nil, from, from.Append(nil, d.value), shape.MaxValueBytes)
			if err == nil {
				d.value, err = to.Decode(data)
			}
			if err != nil {
				return fmt.Errorf("with a present value of an earlier program: %w", err)
			}
		}
	}
	return p.give(ctx, c, part, remembered, acts, act)
}
