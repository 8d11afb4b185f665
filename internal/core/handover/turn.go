package handover

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Present values take their place in the order at the moment of their deploy, like any other value. So a component that has
// missed several deploys makes a call for each, with the values and timers of those times in between. Each such call
// adds one to the component's version and no other step does meanwhile, which tells how far it has got.
// See journal/bugs/presents-go-astray-in-an-absence.md.

// Turn is one of those calls, and says which values the component takes before it, since they are older.
type Turn struct {
	// Yields is unset if the call goes before all values. Nothing else counts then.
	Yields bool
	// At is the time of the deploy, as of Epoch, or zero if that is not known.
	At    int64
	Epoch uint64
	// Owed lists the inputs that get a present value.
	Owed []int
	// Ahead has, by input, the last value that was queued at the deploy. Settles is set if that is known.
	Ahead   map[int]uint64
	Settles bool
	// Direct lists the primed inputs on whose way nothing else was queued.
	Direct []int
	// Early lists the primed inputs on which all that entered the Body before that time is older than the present value.
	Early []int
	// Awaits, if it is owed nothing but kept slots that values were on their way to, names the components that those must pass.
	Awaits []string
	// Prepares is set if the call only gives what older values need.
	Prepares bool

	// number counts the calls before it.
	number int
}

// instalments lists what the component, which is at position c, is owed from each picture, oldest first.
func (p *Part) instalments(c int) []Debt {
	all := slices.Clone(p.Debts)
	if own := p.primed(); len(own) > 0 {
		all = append(all, Debt{Component: c, Inputs: own, Ahead: p.Ahead})
	}
	return all
}

// calls lists the instalments of each call.
func (p *Part) calls(c int) (calls [][]Debt) {
	all := p.instalments(c)
	switch {
	case !p.InTurn && len(all) > 0:
		return [][]Debt{all}
	case p.Prepares || len(all) == 0 && p.LacksTimers():
		calls = append(calls, nil)
	}
	return slices.AppendSeq(calls, slices.Chunk(all, 1))
}

// left returns the calls that a component has yet to make at this version.
func (p Plan) left(c int, version uint64) [][]Debt {
	if p[c] == nil {
		return nil
	}
	calls := p[c].calls(c)
	return calls[min(version-p[c].Version, uint64(len(calls))):]
}

// Due reports whether a component, at this version, has yet to be primed.
func (p Plan) Due(c int, version uint64) bool { return len(p.left(c, version)) > 0 }

// Owes counts the calls that a component has yet to make, at this version, up to the last that primes an input.
func (p Plan) Owes(c int, version uint64, input int) (calls int) {
	for i, call := range p.left(c, version) {
		if slices.ContainsFunc(call, func(debt Debt) bool { return debt.covers(input) }) {
			calls = i + 1
		}
	}
	return calls
}

// Act is a present value that a component is to emit for. Those behind it wait for that as for a value that is queued.
type Act struct {
	Inlet
	// At is the time of its deploy, as of Epoch. It is taken in the call that ends the component's Version.
	At             int64
	Epoch, Version uint64
	// Withheld is set if a component in front of it would have emitted the value, but for another reader.
	Withheld bool
}

// Acts lists those of a plan's components, oldest first for each.
func (p Plan) Acts(components []shape.Component) (acts []Act) {
	for c := range components {
		if p[c] == nil {
			continue
		}
		for i, call := range p[c].calls(c) {
			for _, debt := range call {
				then := p[at(debt.Picture, debt.Component)]
				for _, prime := range p.primesOf(debt) {
					if input := debt.Inputs[prime.Input]; prime.Acts && then.At != 0 && !components[c].IsSetting(input) && (!then.starts() || !components[c].Plain) {
						acts = append(acts, Act{Inlet{c, input}, then.At, then.Epoch, p[c].Version + uint64(i), prime.Only != nil})
					}
				}
			}
		}
	}
	return acts
}

// Advance takes out of the Part of a component that is Due what the calls up to this version have given it.
func (p *Part) Advance(version uint64) {
	made := int(version - p.Version)
	if made == 0 {
		return
	}
	if p.Prepares {
		made--
	}
	for i, prime := range p.Primes {
		if prime.Only == nil && slices.ContainsFunc(p.Debts[:made], func(debt Debt) bool { return debt.covers(prime.Input) }) {
			p.Primes[i] = Prime{Input: prime.Input, Kept: true, Again: prime.Again}
		}
	}
	p.Debts, p.Version, p.New, p.Aloud, p.Prepares, p.Holding = p.Debts[made:], version, false, false, false, nil
}

// TakeTurns completes the plan of an Edit with InTurn, once it has its debts and Holdings.
func (change Change) TakeTurns(plan Plan) {
	alone := change
	alone.Unprimed = nil
	own := alone.Plan()
	for c := range change.After {
		part := plan[c]
		if part == nil {
			continue
		}
		part.InTurn = true
		// A slot that follows its source needs nothing just because that has yet to run. All that it will emit is still to come.
		part.Primes = slices.DeleteFunc(part.Primes, func(prime Prime) bool {
			return change.Edit.Follows && prime.Kept && !prime.Acts && !part.inDebt(prime.Input) && own[c].prime(prime.Input) == nil
		})
		for i, prime := range part.Primes {
			part.Primes[i].Again = part.inDebt(prime.Input) && own[c].prime(prime.Input) == nil
		}
		isNews := func(prime Prime) bool {
			mine := own[c].prime(prime.Input)
			return prime.Acts && mine != nil && mine.Acts && !change.After[c].IsSetting(prime.Input)
		}
		isAloud := func(debt Debt) bool { return !plan[at(debt.Picture, debt.Component)].starts() }
		if part.Aloud = part.New && (change.hadReaders(c) && slices.ContainsFunc(part.Primes, isNews) || slices.ContainsFunc(part.Debts, isAloud)); part.Aloud {
			for i, prime := range part.Primes {
				part.Primes[i].Acts = isNews(prime)
			}
		}
		part.Prepares = change.prepares(plan, c)
	}
}

// hadReaders reports whether a component, or the block that it is the pairer of, goes on from an earlier deploy.
func (change Change) hadReaders(c int) bool {
	for block := c + 1; len(change.After[c].Variables()) > 0 && block < len(change.After); block++ {
		if from := change.After[block].From; len(from) > 0 && from[0].Component == c {
			c = block
		}
	}
	c = shape.Link{Component: c}.Written(change.After).Component
	old := change.Was[c]
	return old != None && (KeepsState(&change.Before[old], &change.After[c], change.Edit) || change.Edit.Of(change.After[c].Name).Void)
}

// prepares reports whether older values need something of a component's calls, while something else must follow them.
func (change Change) prepares(plan Plan, c int) bool {
	all := plan[c].instalments(c)
	if len(all) == 0 || plan[at(all[0].Picture, all[0].Component)].starts() {
		return false
	}
	needed, follows := plan[c].LacksTimers(), len(all) > 1
	for _, debt := range all {
		for _, prime := range plan.primesOf(debt) {
			slot := change.After[c].Slot(debt.Inputs[prime.Input]) != ""
			needed, follows = needed || slot && !prime.Kept, follows || !slot
		}
	}
	return needed && follows
}

// Turns returns those that a component has yet to take at this version.
func (p *Primer) Turns(c int, version uint64) (turns []Turn) {
	part, left := p.Plan[c], p.Plan.left(c, version)
	for i, call := range left {
		turn, number := Turn{Prepares: true}, int(version-part.Version)+i
		switch {
		case !part.InTurn:
			turn = p.onlyTurn(c)
		case len(call) > 0:
			first := call[0]
			turn = p.turnOf(first)
			turn.Yields = number > 0 || !p.Plan[at(first.Picture, first.Component)].starts() && !part.LacksTimers() && len(p.newSlots(c, first)) == 0
		}
		turn.number = number
		for _, debt := range call {
			turn.Owed = slices.AppendSeq(turn.Owed, maps.Values(debt.Inputs))
		}
		turns = append(turns, turn)
	}
	return turns
}

// turnOf says where one instalment belongs, as the picture of its deploy tells.
func (p *Primer) turnOf(debt Debt) Turn {
	earlier, c := p.asPictured(debt.Picture), debt.Component
	turn, awaits := Turn{At: earlier.part(c).At, Epoch: earlier.part(c).Epoch, Ahead: debt.Ahead, Settles: true}, true
	for _, prime := range p.Plan.primesOf(debt) {
		slot, way := earlier.Components[c].Slot(prime.Input) != "", earlier.wayTo(c, prime.Input)
		if (slot || prime.Only != nil) && way.busy && !way.stirred {
			turn.Early = append(turn.Early, debt.Inputs[prime.Input])
		}
		if !way.busy {
			turn.Direct = append(turn.Direct, debt.Inputs[prime.Input])
		}
		awaits = awaits && slot && way.busy && prime.Kept
		for _, through := range way.through {
			turn.Awaits = append(turn.Awaits, earlier.Components[through].Name)
		}
	}
	if !awaits {
		turn.Awaits = nil
	}
	return turn
}

// newSlots returns the primes of a debt that fill a slot for the first time.
func (p *Primer) newSlots(c int, debt Debt) []Prime {
	return slices.DeleteFunc(p.Plan.primesOf(debt), func(prime Prime) bool {
		return prime.Kept || p.Components[c].Slot(debt.Inputs[prime.Input]) == ""
	})
}

// Take is Prime for the call of one Turn. The first also fills the new slots of all later ones, since older values need those.
func (p *Primer) Take(ctx component.Context, c int, turn Turn, act bool, settled ...int) error {
	if !p.Plan[c].InTurn {
		return p.Prime(ctx, c, act, settled...)
	}
	calls := p.Plan[c].calls(c)
	for i := 1; turn.number == 0 && i < len(calls); i++ {
		if err := p.pay(ctx, c, calls[i][0], p.newSlots(c, calls[i][0]), false); err != nil {
			return err
		}
	}
	if turn.Prepares {
		return nil
	}
	debt := calls[turn.number][0]
	primes := p.Plan.primesOf(debt)
	for i, prime := range primes {
		primes[i].settled = slices.Contains(settled, debt.Inputs[prime.Input])
	}
	return p.pay(ctx, c, debt, primes, act)
}

// way is the stretch from where a present value stems from up to an input, without what is queued on that.
type way struct {
	through []int
	// busy is set if values were queued there, and stirred if one of its beginnings is.
	busy, stirred bool
}

func (p *Primer) wayTo(c, input int) (w way) {
	seen := map[int]bool{}
	var walk func(from int)
	walk = func(from int) {
		part := p.part(from)
		if part == nil || seen[from] {
			return
		}
		if seen[from] = true; !part.New && p.Components[from].Presents {
			w.stirred = w.stirred || part.Stirred
			return
		}
		w.through, w.busy = append(w.through, from), w.busy || part.Busy
		for _, link := range p.Components[from].From {
			walk(link.Component)
		}
	}
	walk(p.Components[c].From[input].Component)
	return w
}

// onTheirWay reports whether values were queued between an input and where its present value stems from.
func (p *Primer) onTheirWay(c, input int) bool {
	return slices.Contains(p.part(c).Waits, input) || p.wayTo(c, input).busy
}
