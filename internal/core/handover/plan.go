package handover

import (
	"cmp"
	"encoding/binary"
	"math/big"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Plan holds, by component, all that is needed to start the changed ones from present values. It
// is a picture of the moment of the deploy, so it fits the values that queue up behind it.
type Plan map[int]*Part

// Part is one component that is given present values, or that some come from or through.
type Part struct {
	// Primes are due until the component has made its Calls, each of which adds one to its Version.
	Primes  []Prime `json:"primes,omitempty"`
	Version uint64  `json:"version,omitempty"`
	// Debts are primes in earlier pictures, which come first.
	Debts []Debt `json:"debts,omitempty"`
	// New is set if the component starts without state.
	New bool `json:"new,omitempty"`
	// Aloud is set if it is New, but stands where its readers already had a source. It then emits for its Primes itself.
	Aloud bool `json:"aloud,omitempty" since:"5"`
	// InTurn is the Edit's. Prepares is set if the component then needs a call ahead of older values, for new slots or for timers.
	InTurn   bool `json:"in_turn,omitempty" since:"5"`
	Prepares bool `json:"prepares,omitempty" since:"5"`
	// Busy is set if values were queued for it, and Timed if it had timers.
	Busy  bool `json:"busy,omitempty"`
	Timed bool `json:"timed,omitempty"`
	// Waits lists the inputs that values were queued on.
	Waits []int `json:"waits,omitempty"`
	// Ahead has, by input, the number of the last of those.
	Ahead map[int]uint64 `json:"ahead,omitempty"`
	// At is the time of the deploy, as of Epoch, if it has Primes.
	At    int64  `json:"at,omitempty"`
	Epoch uint64 `json:"epoch,omitempty"`
	// Stirred is set if it has a present value, which something from before the deploy may yet change.
	Stirred bool `json:"stirred,omitempty"`
	// Queued has, by input, the Fingerprints of the values that were queued, if they stem from keys.
	Queued map[int][]uint64 `json:"queued,omitempty"`
	// Unread lists the inputs that had more of those than a deploy reads. Any key may be among them, so none acts.
	Unread []int `json:"unread,omitempty" since:"5"`
	// Withheld are the primes that it goes without, since some of its readers have had their values.
	Withheld []Prime `json:"withheld,omitempty" since:"5"`
	// States holds the stored forms under Keys, and Earlier the layouts that they may have.
	Keys    []string `json:"keys,omitempty"`
	States  [][]byte `json:"states,omitempty"`
	Earlier []Layout `json:"earlier,omitempty"`
	// Like Primes, the timers that Holding needs are due until the component takes a step. Only a deploy of format 3 lists them in Untimed.
	Holding *shape.Holding `json:"holding,omitempty"`
	Untimed []string       `json:"untimed,omitempty"`
	// Heard is the last value in the inbox of an input or source.
	Heard []byte `json:"heard,omitempty"`
}

// Add puts the state under one key in the picture, unless there is none.
func (p *Part) Add(key string, stored []byte) {
	if len(stored) > 0 {
		p.Keys, p.States = append(p.Keys, key), append(p.States, stored)
	}
}

// Queue notes the last value that was queued on an input.
func (p *Part) Queue(input int, last uint64) {
	if p.Ahead == nil {
		p.Ahead = map[int]uint64{}
	}
	p.Ahead[input] = last
}

// Hold notes a key of state, if it needs a timer.
func (p *Part) Hold(key string) {
	if name, found := strings.CutPrefix(key, p.Holding.Prefix); found {
		p.Untimed = append(p.Untimed, name)
	}
}

// Fingerprint stands for a value in its binary form.
func Fingerprint(data []byte) uint64 {
	hash := ident.Sum(data)
	return binary.LittleEndian.Uint64(hash[:])
}

// Prime gives one input of a component the present value of what it reads, if there is one.
type Prime struct {
	Input int `json:"input"`
	// Acts lets the value have consequences. Otherwise the component only remembers it.
	Acts bool `json:"acts,omitempty"`
	// Kept is set if the slot has followed this connection, and so can be left to values that are on their way.
	Kept bool `json:"kept,omitempty"`
	// Again is set if it only repeats a debt. It then serves those that work out their present values through this component.
	Again bool `json:"again,omitempty" since:"5"`
	// Only, if it is set, limits it to what has been Withheld on the way, of the present values of these components.
	Only []int `json:"only,omitempty" since:"5"`
	// settled is set once none of those is left.
	settled bool
}

// Change is a deploy, as far as planning needs it.
type Change struct {
	Before, After []shape.Component
	// Was is what Match gave.
	Was  []int
	Edit *shape.Edit
	// Unprimed holds, by old position, the parts of the last deploy whose primes are still due.
	Unprimed Plan
	// Unstarted marks, by old position, the variables that have never run, and so have yet to save their start.
	Unstarted map[int]bool
}

// exact is false for a record of format 2, which must be planned as it was.
func (change Change) exact() bool { return change.Edit != nil && change.Edit.Exact }

// planner works with sets of origins: kept components that have a present value, by new position.
type planner struct {
	Change
	plan Plan
	// isNew marks those that start without state, and differs those whose present value the deploy may change.
	isNew, differs, gives []bool
	// timely marks those whose present value, if it is worked out again, may not be what they emitted.
	timely []bool
	// origins are those that a component's present value stems from. heard are those that reached it, or
	// anything after it, under the old program.
	origins, heard []big.Int
	// reached is heard without what comes after it.
	reached []big.Int
	// withheld has each component's Withheld.
	withheld [][]Prime
}

// Plan decides which inputs are primed. The caller fills in the saved data of each Part.
//
// A connection is primed if it is new, or if it fills a slot and the deploy has changed what it would
// hold. The value acts only if it stems from an origin that nothing downstream has heard from before.
func (change Change) Plan() Plan { return change.planned().plan }

func (change Change) planned() *planner {
	change.Was = WithTwins(change.After, change.Was)
	n := len(change.After)
	p := &planner{
		Change: change, plan: Plan{}, isNew: make([]bool, n), differs: make([]bool, n), gives: make([]bool, n), timely: make([]bool, n),
		origins: make([]big.Int, n), heard: make([]big.Int, n), reached: make([]big.Int, n), withheld: make([][]Prime, n),
	}
	for c, old := range p.Was {
		p.isNew[c] = old == None || !KeepsState(&p.Before[old], &p.After[c], p.Edit) || p.Unprimed[old] != nil && p.Unprimed[old].New
	}
	p.findHeard()
	for c := range p.After {
		p.visit(c)
	}
	p.includeSources()
	if p.exact() {
		p.closeLoops()
	}
	for c, part := range p.plan {
		part.Withheld = p.withheld[c]
	}
	return p
}

// closeLoops primes the components that come before what they read, now that that has been visited.
func (p *planner) closeLoops() {
	for c := range p.After {
		if slices.ContainsFunc(p.After[c].From, func(link shape.Link) bool { return link.Component >= c }) {
			if primes := p.primes(c); len(primes) > 0 {
				p.plan[c] = &Part{Primes: primes, New: p.isNew[c]}
			}
		}
	}
	p.includeSources()
}

func (p *planner) isOrigin(c int) bool { return !p.isNew[c] && p.After[c].Presents }

// relays reports whether a component's present value can be worked out from those of its inputs.
func (p *planner) relays(c int) bool {
	component := &p.After[c]
	if p.isNew[c] {
		return component.Plain
	}
	return component.Relays() || component.Merges() && p.exact()
}

func (p *planner) findHeard() {
	reached, stays := make([]big.Int, len(p.Before)), make([]bool, len(p.Before))
	for c, old := range p.Was {
		if old != None {
			if stays[old] = true; p.isOrigin(c) {
				reached[old].SetBit(&reached[old], c, 1)
			}
		}
	}
	spread(p.Before, func(from, to int) { reached[to].Or(&reached[to], &reached[from]) }, slices.All)
	// An effect that comes as one just like it goes is the same one under another name.
	removed, likeness := map[string]*big.Int{}, func(c *shape.Component) string {
		if p.exact() {
			return c.Kind + " " + c.Config
		}
		return c.Kind
	}
	for old := range p.Before {
		if kind := likeness(&p.Before[old]); !stays[old] && p.Before[old].Edge == shape.Effect {
			if removed[kind] == nil {
				removed[kind] = new(big.Int)
			}
			removed[kind].Or(removed[kind], &reached[old])
		}
	}
	for c, old := range p.Was {
		if old != None && (p.Unprimed[old] == nil || !p.Unprimed[old].New) {
			p.heard[c].Set(p.reached[c].Set(&reached[old]))
		}
		if like := removed[likeness(&p.After[c])]; like != nil && p.isNew[c] {
			p.heard[c].Or(&p.heard[c], like)
		}
	}
	spread(p.After, func(from, to int) { p.heard[from].Or(&p.heard[from], &p.heard[to]) }, slices.Backward)
}

// spread calls carry for every link, in an order of the components, and again for what came round a loop.
func spread[Order ~func(func(int, shape.Component) bool)](components []shape.Component, carry func(from, to int), order func([]shape.Component) Order) {
	for range 2 {
		for c, component := range order(components) {
			for _, link := range component.From {
				carry(link.Component, c)
			}
		}
	}
}

// Differs reports whether an edit may change a component's present value. A source then has none.
func Differs(before, after *shape.Component, edit *shape.Edit) bool {
	same := before.Gist+after.Gist != "" && cmp.Or(before.Gist, before.Config) == cmp.Or(after.Gist, after.Config)
	return Edited(before, after, edit) && !edit.Of(after.Name).Hears && !same
}

func (p *planner) visit(c int) {
	component, old := &p.After[c], p.Was[c]
	p.differs[c] = p.isNew[c] || Differs(&p.Before[old], component, p.Edit) ||
		p.Unstarted[old] && component.Gist != "" && Edited(&p.Before[old], component, p.Edit)
	if p.isOrigin(c) {
		p.origins[c].SetBit(&p.origins[c], c, 1)
	}
	hears := !p.isNew[c] && (component.Edge == shape.Input || component.Edge == shape.Source && !p.differs[c])
	p.gives[c] = component.Presents || hears
	primes := p.primes(c)
	p.withhold(c, primes)
	for input, link := range component.From {
		from := link.Component
		// What a gate remembers decides which values pass, but none stems from it.
		if steers := component.Slot(input) != "" && !component.Presents; p.relays(c) && p.gives[from] && !steers {
			p.gives[c], p.differs[c] = true, p.differs[c] || p.differs[from]
			p.origins[c].Or(&p.origins[c], &p.origins[from])
			p.timely[c] = p.timely[c] || p.timely[from] || component.Timely || component.Variables() != nil && p.exact() && p.Edit.Once
		}
	}
	if len(primes) > 0 {
		p.plan[c], p.differs[c] = &Part{Primes: primes, New: p.isNew[c]}, true
	}
	if component.Plain && component.Variables() != nil && p.exact() && p.Edit.InTurn {
		p.differs[c] = p.differs[c] && p.pairsAnew(c)
	}
	if component.Twin { // to its readers it is no news
		p.differs[c] = p.differs[c-1]
	}
}

// pairsAnew reports whether a pairer has other connections or values. A change of a variable leaves what it has emitted as it is.
func (p *planner) pairsAnew(c int) bool {
	fresh, _ := p.freshInputs(c)
	for input, link := range p.After[c].From {
		if fresh[input] || !p.After[c].IsSetting(input) && p.differs[link.Component] {
			return true
		}
	}
	return len(fresh) != len(p.Before[p.Was[c]].From)
}

func (p *planner) primes(c int) (primes []Prime) {
	component := &p.After[c]
	fresh, owed := p.freshInputs(c)
	// A slot that keeps one of several sources may hold something later than the present value of another.
	sources, kept := map[string]int{}, map[string]bool{}
	for input, slot := range component.Slots {
		sources[slot], kept[slot] = sources[slot]+1, kept[slot] || !fresh[input]
	}
	for input, link := range component.From {
		from, slot := link.Component, component.Slot(input)
		if !p.gives[from] || slot != "" && sources[slot] > 1 && kept[slot] {
			continue
		}
		acts := owed[input] || p.mirrorsConverted(c, from) || fresh[input] && new(big.Int).AndNot(&p.origins[from], &p.heard[c]).Sign() != 0
		lacks := slot != "" && !fresh[input] && p.mayLack(p.Was[c], slot)
		var only []int
		if !p.isNew[c] && (!fresh[input] || owed[input]) {
			only = without(p.withheldBy(from), &p.heard[c])
		}
		if acts = acts || only != nil; acts || slot != "" && (fresh[input] || p.differs[from] && !p.timely[from] || lacks) {
			primes = append(primes, Prime{Input: input, Acts: acts, Kept: p.exact() && !fresh[input] && !lacks, Only: only})
		}
	}
	return primes
}

// mirrorsConverted reports whether component c keeps an outside copy of a value that the deploy converts. No emission tells of that.
func (p *planner) mirrorsConverted(c, from int) bool {
	return p.After[c].Kind == "announcement" && p.isOrigin(from) && p.Edit.Of(p.After[from].Name).Converted && p.Edit.InTurn
}

// mayLack reports whether a kept component's slot may never have been filled: its prime is
// still due, or it was deployed by a version that gave none. Without Ahead, any prime that is due counts.
func (p *planner) mayLack(old int, slot string) bool {
	before, due := &p.Before[old], p.Unprimed[old]
	if before.Slots == nil || due == nil || p.Edit == nil || !p.Edit.Ahead {
		return before.Slots == nil || due != nil
	}
	for input := range before.From {
		if before.Slot(input) == slot && p.Unprimed.Owes(old, due.Version, input) > 0 {
			return true
		}
	}
	return false
}

// freshInputs marks the links that the component has not read before, or not into the same slot. It is
// owed those on which the last deploy let it act, if it has not run since. To one that has never run, a link stays
// fresh only while a present value is due on it. See journal/bugs/second-deploy-arms-the-past.md.
func (p *planner) freshInputs(c int) (fresh, owed []bool) {
	component := &p.After[c]
	fresh, owed = slices.Repeat([]bool{true}, len(component.From)), make([]bool, len(component.From))
	if old := p.Was[c]; p.isNew[c] && (!p.exact() || old == None || !KeepsState(&p.Before[old], component, p.Edit)) {
		return fresh, owed
	}
	type connection struct {
		from int
		port string
	}
	before, slots := &p.Before[p.Was[c]], map[connection][]string{}
	unprimed, due, unfilled := p.Unprimed[p.Was[c]], map[connection]bool{}, map[connection]bool{}
	for input, link := range before.From {
		read := connection{link.Written(p.Before).Component, p.Before[link.Component].Ports[link.Port].Name}
		slots[read] = append(slots[read], before.Slot(input))
		due[read] = due[read] || unprimed != nil && slices.ContainsFunc(unprimed.Primes, func(prime Prime) bool {
			return prime.Input == input && prime.Acts && !prime.Kept && prime.Only == nil
		})
		unfilled[read] = unfilled[read] || p.isNew[c] && (!p.Edit.Follows || p.Unprimed.Owes(p.Was[c], unprimed.Version, input) > 0)
	}
	for input, link := range component.From {
		read := connection{p.Was[link.Written(p.After).Component], p.After[link.Component].Ports[link.Port].Name}
		held := slots[read]
		owed[input] = due[read]
		moved := before.Slots != nil && component.Slot(input) != "" && !slices.Contains(held, component.Slot(input))
		// The slots of one that copies variables have their names, and so follow a rename.
		renamed := component.Copies && slices.ContainsFunc(held, func(slot string) bool { return slot != "" })
		fresh[input] = unfilled[read] || owed[input] || len(held) == 0 || moved && !renamed
	}
	return fresh, owed
}

// includeSources adds the components that the present values of each Part come from.
func (p *planner) includeSources() {
	for c := range slices.Backward(p.After) {
		if part := p.plan[c]; part != nil {
			p.includeSourcesOf(c, part)
		}
	}
}

func (p *planner) includeSourcesOf(c int, part *Part) {
	for input, link := range p.After[c].From {
		needed := p.relays(c) || slices.ContainsFunc(part.Primes, func(prime Prime) bool { return prime.Input == input })
		if from := link.Component; needed && p.gives[from] && p.plan[from] == nil {
			p.plan[from] = &Part{New: p.isNew[from]}
		}
	}
}
