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
	// Ahead is the Part's there, by the inputs that continue its own.
	Ahead map[int]uint64 `json:"ahead,omitempty" since:"5"`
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

// prime returns that of an input, or nil. A nil Part has none.
func (p *Part) prime(input int) *Prime {
	for i := 0; p != nil && i < len(p.Primes); i++ {
		if p.Primes[i].Input == input {
			return &p.Primes[i]
		}
	}
	return nil
}

// primed maps each input that has a prime of this picture's own to itself.
func (p *Part) primed() map[int]int {
	inputs := map[int]int{}
	for _, prime := range p.Primes {
		if !prime.Again {
			inputs[prime.Input] = prime.Input
		}
	}
	return inputs
}

// Built is a program that is ready to be run.
type Built struct {
	Components []shape.Component
	Instances  []component.Instance
}

// Inlet is one input of a component.
type Inlet struct{ Component, Input int }

// Carry adds to a plan, whose saved data is filled in, what is still due of the last one, which was made for the
// stored program. Like queued values, present ones stay with a connection: heirs has the Inlet that takes over each old one, if any does.
func (change Change) Carry(plan, last Plan, program []byte, heirs map[Inlet]Inlet, version func(c int) uint64) {
	debts, programs := map[int][]Debt{}, last.Programs()
	programs[0] = program
	for _, old := range slices.Sorted(maps.Keys(change.Unprimed)) {
		change.addDebts(debts, last, old, heirs)
	}
	for c := range change.After {
		if IsNewTwin(change.After, change.Was, c) && debts[c-1] != nil {
			debts[c] = debts[c-1]
		}
	}
	change.Was = WithTwins(change.After, change.Was)
	numbers := carryPictures(plan, last, programs, debts)
	for c, all := range debts {
		for _, debt := range all {
			if debt.Picture = numbers[debt.Picture]; debt.Picture == 0 {
				continue
			}
			if due := change.Unprimed[change.Was[c]]; plan[c] == nil {
				plan[c] = &Part{New: change.Was[c] == None || due != nil && due.New, Version: version(c)}
			}
			plan[c].Debts = append(plan[c].Debts, debt)
		}
		if plan[c] != nil {
			slices.SortStableFunc(plan[c].Debts, func(a, b Debt) int { return a.Picture - b.Picture })
		}
	}
}

// addDebts adds what a component is still owed, by the last plan's pictures and oldest first, for those that take over its connections.
func (change Change) addDebts(debts map[int][]Debt, last Plan, old int, heirs map[Inlet]Inlet) {
	before, c, due := &change.Before[old], slices.Index(change.Was, old), change.Unprimed[old]
	afresh, taken := c != None && !due.New && !KeepsState(before, &change.After[c], change.Edit), map[Inlet]bool{}
	for _, debt := range due.instalments(old) {
		shares, starts := map[int]Debt{}, last[at(debt.Picture, debt.Component)].starts()
		if afresh && (starts || !change.Edit.InTurn) {
			continue // its readers work out what it emits
		}
		for first, was := range debt.Inputs {
			heir, stays := heirs[Inlet{old, was}]
			if change.Edit.InTurn && starts {
				heir, stays = change.heirOfStart(Inlet{old, was}, c, heirs)
			}
			if !stays || change.After[heir.Component].Slot(heir.Input) != before.Slot(was) || !change.Edit.InTurn && (heir.Component != c || taken[heir]) {
				continue
			}
			if shares[heir.Component].Inputs == nil {
				shares[heir.Component] = Debt{debt.Picture, debt.Component, map[int]int{}, change.ahead(debt, old, heir.Component, heirs)}
			}
			shares[heir.Component].Inputs[first], taken[heir] = heir.Input, true
		}
		for heir, share := range shares {
			debts[heir] = append(debts[heir], share)
		}
	}
}

// heirOfStart is the heir for a value that component c has yet to begin with. Its readers may have worked out what comes
// of that, so it stays with c, even if that gains or loses its pairer.
func (change Change) heirOfStart(old Inlet, c int, heirs map[Inlet]Inlet) (heir Inlet, stays bool) {
	if heir, stays = heirs[old]; c == None || stays && heir.Component == c {
		return heir, c != None
	}
	if pairer, paired := shape.Pairer(change.Before, old.Component); paired && old.Input == 0 {
		_, stays = heirs[Inlet{pairer, 0}]
	}
	return Inlet{c, 0}, stays && standsIn(&change.Before[old.Component], &change.After[c])
}

// standsIn reports whether a call of one component stores and emits what the other can have.
func standsIn(before, after *shape.Component) bool {
	return before.Kind == after.Kind && before.State == after.State && before.Outbox == after.Outbox && slices.Equal(before.Ports, after.Ports)
}

// ahead returns the Ahead of a debt that goes from the component old to c.
func (change Change) ahead(debt Debt, old, c int, heirs map[Inlet]Inlet) map[int]uint64 {
	var queued Part
	for input, last := range debt.Ahead {
		if heir, stays := heirs[Inlet{old, input}]; stays && heir.Component == c && change.Edit.InTurn {
			queued.Queue(heir.Input, last)
		}
	}
	return queued.Ahead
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
	if picture == 0 {
		return p
	}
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
	latest := len(p.part(c).Debts) > 0 && p.onlyTurn(c).Settles
	for _, debt := range p.part(c).Debts {
		primes := slices.DeleteFunc(p.Plan.primesOf(debt), func(prime Prime) bool { return latest && p.isOutdated(c, debt, prime) })
		if err := p.pay(ctx, c, debt, primes, act); err != nil {
			return err
		}
	}
	return nil
}

// primesOf returns those that a debt is still for, by the inputs of its picture.
func (p Plan) primesOf(debt Debt) []Prime {
	return slices.DeleteFunc(p[at(debt.Picture, debt.Component)].afterDebts(nil), func(prime Prime) bool {
		_, kept := debt.Inputs[prime.Input]
		return !kept
	})
}

// variables names those that a component's values come with.
func (p *Primer) variables(c int) []string {
	pairer, paired := shape.Pairer(p.Components, c)
	if !paired {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(p.Components[pairer].Slots), func(slot string) bool { return slot == "" })
}

// pay gives component c some present values of one picture.
func (p *Primer) pay(ctx component.Context, c int, debt Debt, primes []Prime, act bool) error {
	earlier, was := p.asPictured(debt.Picture), debt.Component
	if then := earlier.part(was); p.TimeOf != nil && then.At != 0 {
		earlier.deployed = p.TimeOf(then.At, then.Epoch)
	}
	remembered, acts := earlier.sort(ctx, was, primes)
	// A value that lacks the block's variables can be taken only by the block as it was.
	if earlier == p || !slices.Equal(earlier.variables(was), p.variables(c)) && standsIn(&earlier.Components[was], &p.Components[c]) && earlier.Instances[was].Built() {
		return earlier.give(ctx, was, earlier.manner(was, act), remembered, acts)
	}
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
	return p.give(ctx, c, earlier.manner(was, act), remembered, acts)
}
