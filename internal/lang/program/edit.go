package program

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/resident"
	"github.com/hearthnet/bodyline/internal/lang/value"
	"github.com/hearthnet/bodyline/internal/lang/zone"
)

// inTurnSince is the first language whose Bodies all know shape.Edit.InTurn and Widens, and shape.StateEdit.Reworded.
const inTurnSince = 5

// onceSince is the first whose Bodies all know shape.Edit.Once and shape.StateEdit.Readdressed.
const onceSince = 6

// followsSince is the first whose Bodies all know shape.Edit.Follows and Replays, and shape.StateEdit.Remaking.
const followsSince = 7

// Deployed is a program that is running, with the components that Load built for it.
type Deployed struct {
	Components []shape.Component
	Instances  []component.Instance
	// Since, if it is known, is what has become of the program that a rollback goes back to.
	Since *shape.Lineage
	// Bookmarks has those of the Changers, if they are known.
	Bookmarks map[string]string
}

// Edit works out what becomes of saved state when next replaces the deployed program. Going back to
// an earlier program ignores its migrate attributes, which were written for the one before it.
func (from Deployed) Edit(next *shape.Program, kinds *component.Registry, back bool) (*shape.Edit, error) {
	if !back {
		if err := handover.CheckRenames(from.Components, next.Components); err != nil {
			return nil, err
		}
	}
	edit, since := &shape.Edit{Exact: true, Spends: true, Ahead: true, Recalls: true, Counted: true, States: map[string]shape.StateEdit{}}, cmp.Or(from.Since, new(shape.Lineage))
	edit.InTurn, edit.Widens = next.Language >= inTurnSince, next.Language >= inTurnSince
	edit.Once, edit.Follows = next.Language >= onceSince, next.Language >= followsSince
	if edit.Was = since.Heirs; from.Since == nil {
		edit.Was = handover.Renames(from.Components, next.Components, back)
	}
	o := &outline{source: []byte(next.Source), language: next.Language, kinds: kinds, readFile: Among(next.Files), files: map[string][]byte{}, formerNames: edit.Was}
	// Most edits change no state's type, and so need no second reading of the text.
	declared := sync.OnceValue(func() map[string]*declaration {
		declared, err := o.restore(next)
		if err != nil {
			reject(startOf(next.Filename), "%v", err)
		}
		o.fingerprints = true
		return declared
	})
	named := make(map[string]bool, len(next.Components))
	for _, c := range next.Components {
		named[c.Name] = true
	}
	was, stays := handover.Match(from.Components, next.Components, edit), make([]bool, len(from.Components))
	for c, old := range was {
		if old == handover.None {
			continue
		}
		stays[old] = true
		after := &next.Components[c]
		e := editor{
			outline: o, before: &from.Components[old], after: after, running: from.instance(old), back: back,
			retyped: !slices.EqualFunc(from.Components[old].From, after.From, func(a, b shape.Link) bool {
				return from.Components[a.Component].Ports[a.Port].Type == next.Components[b.Component].Ports[b.Port].Type
			}),
			sources: func() map[string]string { return from.slotSources(next.Components, was, c) },
			built: sync.OnceValue(func() *declaration {
				fresh := declared()[after.Name].again()
				o.build(fresh)
				return fresh
			}),
		}
		if unknown, is := errors.AsType[zoneError](from.Instances[old].Err); is {
			e.formerZone = unknown.name
		}
		_, e.recast = slices.BinarySearch(since.Recast, e.before.Name)
		o.attempt(func() {
			state := e.withLegacy(e.state())
			state.Holding, state.Hears, state.Rewritten = e.holding(), e.hears(), e.rewritten()
			e.noteRewording(&state)
			gaps := e.gaps(from.Bookmarks[e.before.Name])
			if len(gaps) > 0 && e.before.Config == e.after.Config { // The note starts it anew.
				state.Note = cmp.Or(state.Note, "an earlier edit takes effect")
			}
			edit.Leftovers = slices.Concat(edit.Leftovers, gaps, e.disclosures(state))
			renamed := next.Language >= pairsHandedSince && after.Variables() != nil && !slices.Equal(variableNames(e.before), variableNames(after))
			if renamed || !slices.EqualFunc(e.before.Variables(), after.Variables(), func(a, b shape.Link) bool { return a.Component == was[b.Component] }) {
				state.Starts = e.built().startsInJSON()
			}
			if state.Grown = e.grown(); state.Grown {
				state.Fill = legacyFill(e.running)
			}
			if state.Same = readsRenamed(next.Components, after, edit.Was) && e.built().Config == e.before.Config; state != (shape.StateEdit{}) {
				edit.States[after.Name] = state
			}
			if state.Zone != "" && edit.ZoneRules == nil && next.Language >= view.ZoneRulesSince {
				edit.ZoneRules, _ = zone.Rules(state.Zone) // It has been loaded, so only UTC may have none.
			}
		})
	}
	for old, instance := range from.Instances {
		if name := from.Components[old].Name; !stays[old] && instance.State != nil && !named[name] {
			edit.States[name] = shape.StateEdit{Type: instance.State.String(), Spent: next.Language >= withdrawnSince && from.servesEntity(name)}
		}
	}
	build := func(c int) *component.Instance {
		fresh := declared()[next.Components[c].Name].again()
		o.build(fresh)
		return &fresh.instance
	}
	if next.Language >= withdrawnSince {
		o.attempt(func() {
			edit.Leftovers = append(edit.Leftovers, from.leftovers(next.Components, was, func(c int) entity { return entityOf(build(c)) })...)
		})
	}
	if next.Language >= followsSince && len(from.Components) > 0 {
		o.attempt(func() { edit.Replays = from.replays(next.Components, was, edit, back, build) })
	}
	return edit, o.mistakes.tidy()
}

// instance stands in for a component that this host cannot build, as far as the program tells of its state.
func (from Deployed) instance(c int) *component.Instance {
	if unknown, is := errors.AsType[zoneError](from.Instances[c].Err); is && unknown.standIns[c].Err == nil {
		return &unknown.standIns[c]
	}
	if !from.Instances[c].Built() {
		if state, err := value.ParseType(from.Components[c].StateType); err == nil {
			return &component.Instance{State: state, Slots: from.Components[c].Slots}
		}
	}
	return &from.Instances[c]
}

// formerLink names a link as the deployed program did.
func (o *outline) formerLink(l link) link {
	if name := o.formerNames[l.from.Name]; name != "" {
		l.from = &declaration{Component: shape.Component{Name: name}}
	}
	return l
}

// readsRenamed reports whether a component, or its pairer, reads one that has a former name.
func readsRenamed(all []shape.Component, c *shape.Component, formerNames map[string]string) bool {
	return slices.ContainsFunc(c.From, func(l shape.Link) bool {
		from := &all[l.Written(all).Component]
		return formerNames[from.Name] != "" || from.Kind == PairKind && readsRenamed(all, from, formerNames)
	})
}

// slotSources maps each slot of component c to an old slot that held one of its connections: its own, if that did.
func (from Deployed) slotSources(after []shape.Component, was []int, c int) map[string]string {
	type connection struct {
		from int
		port string
	}
	old, held := was[c], map[connection][]string{}
	for input, slot := range from.instance(old).Slots {
		if link := from.Components[old].From[input]; slot != "" {
			read := connection{link.Written(from.Components).Component, from.Components[link.Component].Ports[link.Port].Name}
			held[read] = append(held[read], slot)
		}
	}
	sources := map[string]string{}
	for input, slot := range after[c].Slots {
		link := after[c].From[input].Written(after)
		switch slots := held[connection{was[link.Component], after[link.Component].Ports[link.Port].Name}]; {
		case slot == "" || len(slots) == 0 || sources[slot] == slot:
		case slices.Contains(slots, slot):
			sources[slot] = slot
		default:
			sources[slot] = slots[0]
		}
	}
	return sources
}

// editor compares one component with the one that it continues.
type editor struct {
	*outline
	before, after *shape.Component
	running       *component.Instance
	// back is set in a rollback, and recast if a migrate has run since the program that it goes back to.
	back, recast bool
	built        func() *declaration
	sources      func() map[string]string
	// retyped is set if it reads other types.
	retyped bool
	// formerZone is that of the deployed program, if it cannot be used.
	formerZone string
}

// state looks at what the state means, and only then at its type.
func (e editor) state() shape.StateEdit {
	var edit shape.StateEdit
	if e.running.State != nil {
		edit.Type = e.running.State.String()
	}
	newMigrate, retyped := !sameSyntax(e.after.Migrate, e.before.Migrate), e.before.State != e.after.State
	migrates := newMigrate && !e.back && e.after.Migrate != ""
	switch {
	case retyped && e.onlyNamesZone():
		named := *e.before
		named.State, e.before = e.after.State, &named
		if edit = e.state(); !edit.Dropped {
			edit.Type, edit.Converted = e.built().instance.State.String(), true
		}
	case retyped && e.onlyGuards():
		same := *e.before
		same.State, e.before = e.after.State, &same
		if kept := e.state(); kept.Dropped {
			return kept
		}
		edit.Converted = true
	case !e.running.Built() && retyped && e.before.State != "" && e.before.Kind == e.after.Kind:
		edit.Note = "the type of its saved state was not recorded; to keep it, deploy once with the kind as it was"
	case e.before.State == "" || !e.running.Built():
		return shape.StateEdit{}
	case e.before.Kind != e.after.Kind:
		edit.Note = fmt.Sprintf("it was a %s", e.before.Kind)
	case e.recast || retyped && newMigrate && !migrates && e.running.State != nil:
		edit.Dropped, edit.Recast = true, true
		edit.Note = "a migrate has changed what its state means; say how to convert it with another"
	case e.running.KeyRecords != 0 && e.built().instance.KeyRecords != e.running.KeyRecords && (!migrates || e.after.Migrate != "state"):
		edit.Dropped, edit.Note = true, "its key is made from a record whose fields have changed; if that changes no key, say migrate = state"
	case e.running.State == nil:
		return shape.StateEdit{}
	case e.after.Plain && !e.after.Presents && len(e.after.Slots) > 0 && len(e.sources()) == 0:
		edit.Dropped, edit.Void, edit.Note = true, true, "it forgets the latest value of the source that it no longer reads"
	case retyped:
		return e.convert(edit, migrates)
	case isSlotted(e.running.State, e.stateSlots()) && e.rewired():
		return e.convert(edit, false)
	case migrates:
		edit.Note = "migrate is not used, since the type of its state is the same"
	case e.before.Start != e.after.Start && e.after.Start != "" && e.before.Config != e.after.Config:
		edit.Note = "its present value stays, so start takes effect only where there is none"
	default:
		return shape.StateEdit{}
	}
	return edit
}

// onlyNamesZone reports whether the state's fingerprint differs just by the name of a zone that cannot be used.
func (e editor) onlyNamesZone() bool {
	if e.formerZone == "" || e.recast || e.before.Kind != e.after.Kind || e.built().instance.State == nil {
		return false
	}
	probe, named := e.built().again(), e.zone
	defer func() { e.zone = named }()
	e.zone = time.FixedZone(e.formerZone, 0)
	e.build(probe)
	return probe.State == e.before.State
}

// rewritten reports whether a block may give other results for the same values. Where the deployed one has no Sense, any edit
// may, unless it is one of needs, names or the types that it reads.
func (e editor) rewritten() bool {
	switch {
	case e.after.Sense == "" || e.before.Config == e.after.Config || e.before.Sense == e.after.Sense && len(e.formerNames) == 0:
		return false
	case e.running.Retired: // It has given no results, and its owner has been told to edit it.
		return false
	case e.before.Sense != "":
		return e.before.Sense != e.built().Sense
	}
	return !e.retyped && cmp.Or(e.before.Gist, e.before.Config) != cmp.Or(e.built().Gist, e.built().Config)
}

// hears reports whether an edited source says that it still hears all that it did.
func (e editor) hears() bool {
	if was, is := e.before.Broker, e.after.Broker; was != nil && is != nil && e.after.Edge == shape.Source && e.before.Config != e.after.Config {
		return !slices.ContainsFunc(was.Filters, func(filter string) bool { return !slices.Contains(is.Filters, filter) })
	}
	type hearer interface{ HearsAllOf(component.Source) bool }
	if _, tells := e.running.Source.(hearer); !tells || e.before.Kind != e.after.Kind || e.before.Config == e.after.Config {
		return false
	}
	edited, tells := e.built().instance.Source.(hearer)
	return tells && edited.HearsAllOf(e.running.Source)
}

// gapsSince is the first language whose Bodies all know shape.Edit.Leftovers.
const gapsSince = 6

// changer is a source that can miss something while it changes over.
type changer interface {
	GapAfter(before component.Source, bookmark string) (risk, remedy string)
}

// Changers names the sources whose Bookmarks the deploy of a program reads.
func (from Deployed) Changers(next *shape.Program) (names []string) {
	for c, instance := range from.Instances {
		if _, is := instance.Source.(changer); is && next.Language >= gapsSince {
			names = append(names, from.Components[c].Name)
		}
	}
	return names
}

// gaps has what such a source says that it would miss. A Body that cannot ask about that refuses it.
func (e editor) gaps(bookmark string) []shape.Leftover {
	edited, tells := e.running.Source.(changer)
	if tells && e.before.Config != e.after.Config {
		edited, tells = e.built().instance.Source.(changer)
	}
	if !tells {
		return nil
	}
	risk, remedy := edited.GapAfter(e.running.Source, bookmark)
	if risk == "" {
		return nil
	}
	if e.language < gapsSince {
		reject(e.built().block.DefRange(), "%s would miss %s; finish the upgrade, and the deploy will ask about that", e.after.Name, risk)
	}
	return []shape.Leftover{{Component: e.before.Name, Risk: risk, Remedy: remedy}}
}

// noteRewording says what becomes of an effect's fingerprints. A Body that keeps no makers learns only of the last block's actions.
func (e editor) noteRewording(state *shape.StateEdit) {
	type worded interface {
		Fingerprints() (expressions string, own shape.Maker, all shape.Makers)
	}
	before, tells := e.running.Effect.(worded)
	if !tells || e.language < inTurnSince || e.before.Kind != e.after.Kind {
		return
	}
	said, was, were := before.Fingerprints()
	if e.before.Config == e.after.Config && !e.retyped && (was == were.Whole) == (e.language >= followsSince) {
		return
	}
	after, tells := e.built().instance.Effect.(worded)
	if !tells {
		return
	}
	says, is, are := after.Fingerprints()
	state.Reworded = said != says && e.before.Config != e.after.Config
	switch {
	case was == is && were == are:
	case e.language >= followsSince:
		state.Remaking = &shape.Remaking{Was: was, Is: are}
	case e.language >= onceSince:
		state.Readdressed = are.Refuse(was)
	}
}

// grown reports whether a standard device has other types than before. Those depend on the language alone.
func (e editor) grown() bool {
	device := (e.after.Edge == shape.Source || e.after.Edge == shape.Effect) && e.after.KindNeed() == ""
	return device && e.before.Kind == e.after.Kind && (e.before.Inbox != e.after.Inbox || e.before.Outbox != e.after.Outbox)
}

// rewired reports whether any slot holds what another connection gave.
func (e editor) rewired() bool {
	sources := e.sources()
	return slices.ContainsFunc(e.after.Slots, func(slot string) bool { return sources[slot] != slot })
}

// widenedTypeSince is the first language that sets shape.StateEdit.To.
const widenedTypeSince = 5

func (e editor) convert(edit shape.StateEdit, migrates bool) shape.StateEdit {
	fresh, saved := e.built(), e.running.State
	to := fresh.instance.State
	if !e.onlyRetypes() {
		edit.Note = "its key, or what its state means, has changed"
		return edit
	}
	saved, to = resident.Unguarded(saved), resident.Unguarded(to)
	switch {
	case migrates:
		edit.Migrate, edit.Recast, edit.Note = e.after.Migrate, true, "migrate converts its state"
		if e.zone != nil {
			edit.Zone = e.zone.String()
		}
	case isSlotted(to, e.stateSlots()):
		edit.Migrate, edit.Note = e.bySlot(to), "it keeps the latest value of each input that stays"
	default:
		edit.Note = fmt.Sprintf("its state widens from %.200s to %.200s", saved, to)
	}
	if edit.Migrate != "" {
		edit.Language = e.language
	}
	err := handover.LayoutOf(edit, 0).Check(to)
	if edit.Converted = err == nil; err != nil && migrates {
		reject(fresh.block.Body.Attributes["migrate"].Expr.Range(), "%v (the saved state is %.200s)", err, saved)
	} else if err != nil {
		edit.Migrate, edit.Language, edit.Note = "", 0, fmt.Sprintf("its state was %.200s and is now %.200s; say how to convert it with migrate", saved, to)
	} else if !migrates && e.language >= widenedTypeSince {
		edit.To = fresh.instance.State.String()
	}
	return edit
}

// onlyRetypes reports whether the state's fingerprint differs just by its type.
func (e editor) onlyRetypes() bool {
	fresh := e.built()
	to := fresh.instance.State
	return to != nil && stateDigest(strings.Replace(fresh.layout, "state "+to.String(), "state "+e.running.State.String(), 1)) == e.before.State
}

// stateSlots returns the slots that may make up the state. A pairer keeps nothing of the inputs that have none.
func (e editor) stateSlots() []string {
	return slices.DeleteFunc(slices.Clone(e.after.Slots), func(slot string) bool { return slot == "" && e.after.Copies })
}

// isSlotted reports whether a state is a record with a list for each slot.
func isSlotted(of *value.Type, slots []string) bool {
	return len(slots) > 1 && slices.Equal(of.FieldNames(), slices.Compact(slices.Sorted(slices.Values(slots)))) ||
		len(slots) == 1 && slices.Equal(of.FieldNames(), slots) && of.Fields()[0].Type.Kind() == value.KindList
}

// bySlot writes the migration in which a slot takes the value of the one that had its connection.
func (e editor) bySlot(to *value.Type) string {
	var fields []string
	sources := e.sources()
	for _, field := range to.Fields() {
		source, from := sources[field.Name], "[]"
		if i, found := e.running.State.FieldIndex(source); found && source != "" {
			if _, err := expr.Convert(e.running.State.Fields()[i].Type, field.Type); err == nil {
				from = fmt.Sprintf("state[%s]", expr.Quote(source))
			}
		}
		fields = append(fields, fmt.Sprintf("%s = %s", expr.Quote(field.Name), from))
	}
	return "{ " + strings.Join(fields, ", ") + " }"
}

func stateDigest(layout string) string {
	h := sha256.New()
	h.Write([]byte(layout))
	return digest(h)
}

// readEdits reads the attributes that matter only to a deploy, unless the kind has its own by those names.
func (b *builder) readEdits(processor component.Processor) {
	if !slices.Contains(b.known, "renamed_from") && b.Has("renamed_from") {
		b.d.RenamedFrom = b.d.scope.formerly + b.formerName(b.d.block, b.d.scope)
	} else if b.d.scope.formerly != b.d.scope.prefix {
		b.d.RenamedFrom = b.d.scope.formerly + b.d.block.Labels[0]
	}
	if b.instance.State == nil {
		return
	}
	if !b.kind.Standard {
		b.d.StateType = b.instance.State.String()
	}
	if !slices.Contains(b.known, "migrate") && b.Has("migrate") {
		t, _ := b.find("migrate")
		b.d.Migrate = string(t.Range().SliceBytes(b.sourceOf(t.Range())))
	}
	if _, dated := processor.(component.Dated); !dated && b.start.Len() > 0 {
		b.d.Start = stateDigest(b.start.String())
	}
}

// formerName returns the name that a block had under an earlier program.
func (o *outline) formerName(block *hclsyntax.Block, in *scope) string {
	attribute := block.Body.Attributes["renamed_from"]
	if attribute == nil {
		return block.Labels[0]
	}
	name, _ := o.constant(term{attribute.Expr, in}, value.StringType)
	return name.Text()
}
