package program

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/hashicorp/hcl/v2/hclsyntax"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/expr"
	"github.com/hearthnet/bodyline/internal/lang/tiles"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

const (
	maxTileText = 200
	maxChoices  = 100
	maxDigits   = 10
	// peopleSince is the first language in which a tile can name people.
	peopleSince = 6
	// namesakeSince is the first in which a tile with set shows the component of its name, and picturesSince the first that keeps an output's picture.
	namesakeSince, picturesSince = 7, 7
)

// Every tile may have the commonAttributes, and those of its face.
var (
	commonAttributes = []string{"for_each", "from", "as", "room", "label", "order", "why", "seen_by", "set_by"}
	faceAttributes   = map[shape.Face][]string{
		shape.Switch:  {"set", "field", "on", "off"},
		shape.Slider:  {"set", "field", "min", "max", "step", "unit", "digits"},
		shape.Buttons: {"set", "field", "choices"},
		shape.Entry:   {"set", "field", "min", "max", "unit", "digits"},
		shape.Clock:   {"set", "field"},
		shape.Reading: {"field", "unit", "digits", "on", "off"},
		shape.Picture: {"field"},
		shape.Chart:   {"field", "key", "unit", "digits"},
	}
)

// tileReader checks one tile.
type tileReader struct {
	*outline
	placedTile
	tile shape.Tile
	rank int64
	// source is what from names. shown and sent are nil if the tile shows or sends no single value.
	source      link
	shown, sent *value.Type
}

func (r *tileReader) read() {
	r.refuseUnknown()
	r.readWords()
	r.connect()
	r.readLimits()
	r.chooseFace()
	r.checkFace()
	r.readPeople()
	if r.shown != nil {
		r.tile.Type = r.shown.String()
		r.budget.Hold(r.block.DefRange(), int64(len(r.tile.Type)))
		r.keepValue()
	}
}

func (r *tileReader) find(name string) (term, bool) {
	if attribute := r.block.Body.Attributes[name]; attribute != nil {
		return r.follow(term{attribute.Expr, r.scope}), true
	}
	return term{}, false
}

func (r *tileReader) has(name string) bool { return r.block.Body.Attributes[name] != nil }

func (r *tileReader) fail(attribute, format string, args ...any) {
	at := r.block.DefRange()
	if t, found := r.find(attribute); found {
		at = t.Range()
	}
	reject(at, "tile %q: "+format, append([]any{r.placedTile.name()}, args...)...)
}

// given returns null for an attribute that is missing.
func (r *tileReader) given(name string, want *value.Type) value.Value {
	t, found := r.find(name)
	if !found {
		return value.Null()
	}
	v, _ := r.constant(t, want)
	return v
}

func (r *tileReader) text(name string) string {
	v := r.given(name, value.StringType)
	if v.IsNull() {
		return ""
	} else if len(v.Text()) > maxTileText {
		r.fail(name, "%s may have %d bytes at most", name, maxTileText)
	}
	return v.Text()
}

func (r *tileReader) refuseUnknown() {
	known := slices.Clone(commonAttributes)
	for _, names := range faceAttributes {
		known = append(known, names...)
	}
	slices.Sort(known)
	for _, attribute := range flat(r.block) {
		if !slices.Contains(known, attribute.Name) {
			reject(attribute.NameRange, "tile has no attribute %q%s", attribute.Name, expr.Suggest(attribute.Name, known))
		}
	}
}

func (r *tileReader) readWords() {
	t := &r.tile
	t.Name, t.Room, t.Label = r.placedTile.name(), tiles.Title(r.text("room")), r.text("label")
	t.Unit, t.On, t.Off, t.Field, t.Key = r.text("unit"), r.text("on"), r.text("off"), r.text("field"), r.text("key")
	if rooms := r.page.rooms; rooms != nil && t.Room != "" && !slices.Contains(rooms, t.Room) {
		r.fail("room", "%q is not among the program's rooms%s", t.Room, expr.Suggest(t.Room, rooms))
	}
	// Under the heading "Hall", hall.lamp is just "Lamp".
	steps := slices.DeleteFunc(strings.Split(t.Name, "."), func(step string) bool { return tiles.Title(step) == t.Room })
	t.Label = cmp.Or(t.Label, tiles.Label(strings.Join(steps, ".")), t.Room)
	if order := r.given("order", value.IntType); !order.IsNull() {
		r.rank = order.Int()
	}
	if why := r.given("why", value.BoolType); !why.IsNull() {
		t.Why = why.Bool()
	}
	if digits := r.given("digits", value.IntType); !digits.IsNull() {
		if t.Digits = new(digits.Int()); *t.Digits < 0 || *t.Digits > maxDigits {
			r.fail("digits", "digits is from 0 to %d", maxDigits)
		}
	}
}

// one resolves a connection, which must be to a single component that was built without a mistake.
func (r *tileReader) one(attribute string, t term) link {
	links := r.resolve(nil, t, 0)
	if len(links) != 1 {
		r.fail(attribute, "this names %d components, and a tile is for one; repeat the tile with for_each", len(links))
	}
	if r.ensure(links[0].from); links[0].from.progress == failed {
		panic(errElsewhere)
	}
	return links[0]
}

// connect reads from and set. With neither, the tile is for the component that has its name.
func (r *tileReader) connect() {
	from, shows := r.find("from")
	set, sets := r.find("set")
	if !shows && !sets {
		if in := r.scope.owning(r.path[0]); in.components[r.path[0]] == nil && in.groups[r.path[0]] == nil {
			r.fail("", "no component has that name, so say what it shows with from%s", expr.Suggest(r.path[0], r.scope.names()))
		}
		from, shows = term{pathAt(r.block.LabelRanges[0], r.path...), r.scope}, true
	}
	if shows {
		r.source = r.one("from", from)
	} else {
		r.source = r.namesake(r.one("set", set).from)
	}
	if r.source.from != nil {
		r.tile.From, r.shown = r.source.from.Name, r.typeShown()
	}
	target := r.source
	if sets {
		if target = r.one("set", set); !target.from.TakesSends() || target.port != "" {
			r.fail("set", "nothing can be sent to %s; set takes an input, or a variable without from", target)
		}
	}
	if target.from.TakesSends() && (sets || r.tile.Field == "") {
		r.tile.Set, r.sent = target.from.Name, target.from.instance.Inbox
	}
}

// namesake returns the component of the tile's name, if that has values such as the target takes. Otherwise the tile only sends.
func (r *tileReader) namesake(target *declaration) link {
	i := slices.IndexFunc(r.components, func(d *declaration) bool { return d.Name == r.tile.Name })
	if i < 0 || r.language < namesakeSince || !target.TakesSends() {
		return link{}
	}
	own := link{from: r.components[i], at: r.block.LabelRanges[0]}
	if r.ensure(own.from); own.from.progress == failed {
		panic(errElsewhere)
	}
	var of *value.Type
	if _, emits := own.from.portNumbers[""]; own.from.Edge == shape.Output {
		of = own.from.instance.Outbox
	} else if emits && !own.from.History && own.from.Edge != shape.Effect {
		_, of = r.port(own)
	}
	if of == nil || !r.part(of).Required().Equal(target.instance.Inbox.Required()) {
		return link{}
	}
	return own
}

func (r *tileReader) typeShown() (of *value.Type) {
	switch from := r.source.from; {
	case from.History && r.source.port == "":
		taker := from
		if before := from.links[0].from; before.pairs == from {
			taker = before
		}
		if kept := r.part(taker.instance.From[0]); !tiles.HasNumbers(kept) {
			r.fail("from", "a chart draws numbers, and %s keeps %s", from.Name, kept)
		} else if r.has("key") && from.block.Body.Attributes["key"] == nil {
			r.fail("key", "the history %s has no key", from.Name)
		}
		return nil
	case from.Edge == shape.Output && r.source.port == "":
		of = from.instance.Outbox
	default:
		_, of = r.port(r.source)
	}
	return r.part(of)
}

// part returns the type of the tile's field.
func (r *tileReader) part(of *value.Type) *value.Type {
	if r.tile.Field == "" {
		return of
	}
	for name := range strings.SplitSeq(r.tile.Field, ".") {
		i, found := of.Required().FieldIndex(name)
		if !found {
			r.fail("field", "%s has no field %q%s", of, name, expr.Suggest(name, of.Required().FieldNames()))
		}
		of = of.Required().Fields()[i].Type
	}
	return of
}

func (r *tileReader) readLimits() {
	t, whole := &r.tile, r.sent != nil && r.sent.Required().Kind() == value.KindInt
	number := func(name string) *float64 {
		v := r.given(name, value.FloatType)
		switch {
		case v.IsNull():
			return nil
		case r.sent == nil:
			r.fail(name, "%s limits what a control sends; %s", name, r.whyNoControl())
		case !whole && r.sent.Required().Kind() != value.KindFloat:
			r.fail(name, "%s is for numbers, and %s takes %s", name, t.Set, r.sent)
		case whole && v.Float() != math.Trunc(v.Float()):
			r.fail(name, "%s takes whole numbers, so %s must be one", t.Set, name)
		}
		return new(v.Float())
	}
	t.Min, t.Max = number("min"), number("max")
	step := number("step")
	switch {
	case step != nil && *step <= 0:
		r.fail("step", "step must be above 0")
	case t.Min == nil || t.Max == nil:
	case *t.Min >= *t.Max || !value.Finite(*t.Max-*t.Min):
		r.fail("max", "max must be above min, by a finite amount")
	case step != nil:
		t.Step = *step
	case whole:
		t.Step = 1
	default: // A power of ten that gives from 20 to 200 stops.
		t.Step = math.Pow10(int(math.Floor(math.Log10((*t.Max - *t.Min) / 20))))
	}
	r.readChoices()
}

func (r *tileReader) whyNoControl() string {
	return "nothing can be sent to " + r.source.String() + ", so name an input or a variable with set"
}

func (r *tileReader) readChoices() {
	given, found := r.find("choices")
	if !found {
		return
	} else if r.sent == nil {
		r.fail("choices", "%s", r.whyNoControl())
	}
	offer := func(label string, v value.Value) {
		choice := shape.Choice{Label: label, JSON: string(r.sent.AppendJSON(nil, v))}
		if len(r.tile.Choices) == maxChoices || max(len(choice.Label), len(choice.JSON)) > maxTileText {
			r.fail("choices", "there may be %d choices at most, of %d bytes each", maxChoices, maxTileText)
		}
		r.tile.Choices = append(r.tile.Choices, choice)
	}
	if object, labelled := given.Expression.(*hclsyntax.ObjectConsExpr); labelled {
		for _, entry := range entriesOf(object) {
			v, _ := r.constant(term{entry.value, given.scope}, r.sent)
			offer(entry.name, v)
		}
	} else {
		list, _ := r.constant(given, value.ListOf(r.sent))
		for _, v := range list.Items() {
			offer(tiles.Title(r.sent.Format(v)), v)
		}
	}
	if r.tile.Choices == nil {
		r.fail("choices", "there is nothing to choose from")
	}
}

func (r *tileReader) chooseFace() {
	t := &r.tile
	switch t.As = shape.Face(r.text("as")); {
	case r.has("as") && faceAttributes[t.As] == nil:
		var faces []string
		for face := range faceAttributes {
			faces = append(faces, string(face))
		}
		slices.Sort(faces)
		r.fail("as", "a tile cannot be shown as %q%s", t.As, expr.Suggest(string(t.As), faces))
	case r.has("as"):
	case r.shown == nil && r.source.from != nil:
		t.As = shape.Chart
	default:
		if t.As = tiles.Face(t, cmp.Or(r.sent, r.shown)); r.has("set") && !r.isControl() {
			r.fail("set", "nobody can enter %s on the page; offer some values with choices", r.sent)
		}
	}
}

func (r *tileReader) isControl() bool { return slices.Contains(faceAttributes[r.tile.As], "set") }

func (r *tileReader) checkFace() {
	t := &r.tile
	for _, attribute := range flat(r.block) {
		if name := attribute.Name; !slices.Contains(commonAttributes, name) && !slices.Contains(faceAttributes[t.As], name) {
			r.fail(name, "it is shown as %q, which has no %s", t.As, name)
		}
	}
	switch history := r.source.from != nil && r.shown == nil; {
	case history && t.As != shape.Chart:
		r.fail("as", "a history is shown as a chart; for the present value, name what it reads")
	case !history && t.As == shape.Chart:
		r.fail("as", `a chart shows a history; add one, as in history "NAME" { from = ... }, and name that with from`)
	case !r.isControl():
		t.Set, r.sent = "", nil
	case r.sent == nil:
		r.fail("as", "%s", r.whyNoControl())
	}
	for _, of := range []*value.Type{r.sent, r.shown} {
		if kinds := tiles.Kinds[t.As]; of != nil && kinds != nil && !slices.Contains(kinds, of.Required().Kind()) {
			var names []string
			for _, kind := range kinds {
				names = append(names, kind.String())
			}
			r.fail("as", "a %s is for %s, not %s", t.As, english.WordSeries(names, "or"), of)
		}
	}
	if t.As == shape.Slider && (t.Min == nil || t.Max == nil) {
		r.fail("as", "a slider needs min and max")
	}
	if t.As == shape.Buttons && t.Choices == nil {
		if t.Choices = tiles.Choices(r.sent, r.page.enums); t.Choices == nil {
			r.fail("as", `buttons need an enum or choices, as in choices = { "Open" = true }`)
		}
	}
	for _, choice := range t.Choices {
		r.budget.Hold(r.block.DefRange(), int64(len(choice.Label)+len(choice.JSON)))
	}
}

func (r *tileReader) readPeople() {
	t := &r.tile
	t.SeenBy, t.SetBy = r.people("seen_by"), r.people("set_by")
	if t.SetBy == nil {
		return
	} else if t.Set == "" {
		r.fail("set_by", "it is no control, so nobody can set it")
	}
	for _, name := range *t.SetBy {
		if t.SeenBy != nil && !slices.Contains(*t.SeenBy, name) {
			r.fail("set_by", "%s is not in seen_by, and so would not get the tile", name)
		}
	}
}

func (r *tileReader) people(attribute string) *[]string {
	if !r.has(attribute) {
		return nil
	} else if r.language < peopleSince {
		r.fail(attribute, "%s needs a Body of version %d; `bodyline status` says which members it waits for", attribute, peopleSince)
	}
	names := []string{}
	for _, name := range r.given(attribute, value.ListOf(value.StringType)).Items() {
		if !tiles.IsPerson(name.Text()) {
			r.fail(attribute, "%q cannot be the name in `bodyline page --for NAME`: %s", name.Text(), tiles.PersonRule)
		}
		r.budget.Hold(r.block.DefRange(), int64(len(name.Text())))
		names = append(names, name.Text())
	}
	return &names
}

// keepValue has the tile show an output of its own, unless the Body keeps the value anyway. Of an input or a source, it keeps no picture.
// Traces end only at outputs and variables, so "Why?" needs that output too.
func (r *tileReader) keepValue() {
	from := r.source.from
	stands := from.TakesSends() || from.Edge == shape.Source || from.Kind == "variable" || from.Presents && from.Plain && !from.Keyed
	stands = stands && r.source.port == "" && r.tile.As != shape.Picture
	explained := from.Kind != "variable" && (r.tile.Why || from.Presents)
	if r.source.port == "" && from.Edge == shape.Output {
		for _, l := range from.links {
			if r.tile.As == shape.Picture && r.language >= picturesSince && l.from != nil { // A screen or a reader takes the output's own.
				keeper := r.keeperOf(l)
				r.ensure(keeper)
				keeper.Shown = true
			}
		}
		return
	} else if _, whole := r.port(r.source); stands && !explained && (r.tile.Field == "" || !tiles.CanGrow(whole)) {
		return
	}
	keeper := r.keeperOf(r.source)
	r.ensure(keeper)
	if keeper.Shown = true; !stands { // Otherwise the page turns to it only for a large record, or a trace.
		r.tile.From = keeper.Name
	}
}
