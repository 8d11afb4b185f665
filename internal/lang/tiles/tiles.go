// Package tiles has what the family's page does where its program says nothing: which face suits a type,
// how a name reads as a label, and which tiles a program without any gets.
package tiles

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// KeeperSuffix ends the name of the output that keeps a component's last value for its tiles.
const KeeperSuffix = ".tile"

// PersonRule says what IsPerson takes.
const PersonRule = "a name has letters, digits, - and _, and 40 bytes at most"

// IsPerson reports whether a sign-in can be for that name.
func IsPerson(name string) bool {
	return name != "" && len(name) <= 40 && !strings.ContainsFunc(name, func(r rune) bool { return !unicode.In(r, unicode.L, unicode.M, unicode.N) && r != '-' && r != '_' })
}

// Title makes "Living room" of living_room.
func Title(name string) string {
	first, size := utf8.DecodeRuneInString(name)
	if size == 0 {
		return ""
	}
	return string(unicode.ToTitle(first)) + strings.ReplaceAll(name[size:], "_", " ")
}

// Label makes "Hall night light" of the name hall.night_light.
func Label(name string) string { return Title(strings.ReplaceAll(name, ".", " ")) }

// HasNumbers reports whether a history of a type has anything to draw.
func HasNumbers(of *value.Type) bool {
	switch of = of.Required(); of.Kind() {
	case value.KindBool, value.KindInt, value.KindFloat:
		return true
	case value.KindMap:
		return HasNumbers(of.Elem())
	}
	return slices.ContainsFunc(of.Fields(), func(f value.Field) bool { return HasNumbers(f.Type) })
}

// CanGrow reports whether values of a type have no bound on their size.
func CanGrow(of *value.Type) bool {
	switch of = of.Required(); of.Kind() {
	case value.KindString, value.KindBytes, value.KindList, value.KindMap:
		return true
	}
	return slices.ContainsFunc(of.Fields(), func(f value.Field) bool { return CanGrow(f.Type) })
}

// Face returns the one that suits a tile which shows or, if it has Set, sends values of a type.
func Face(t *shape.Tile, of *value.Type) shape.Face {
	switch kind := of.Required().Kind(); {
	case kind == value.KindBytes:
		return shape.Picture
	case t.Set == "":
		return shape.Reading
	case t.Choices != nil || kind == value.KindEnum:
		return shape.Buttons
	case kind == value.KindBool:
		return shape.Switch
	case t.Min != nil && t.Max != nil:
		return shape.Slider
	case slices.Contains(Kinds[shape.Entry], kind):
		return shape.Entry
	}
	return shape.Reading
}

// Kinds has those that a face can show or send, if that is not all.
var Kinds = map[shape.Face][]value.Kind{
	shape.Switch:  {value.KindBool},
	shape.Slider:  {value.KindInt, value.KindFloat},
	shape.Entry:   {value.KindInt, value.KindFloat, value.KindString, value.KindDuration},
	shape.Clock:   {value.KindString},
	shape.Picture: {value.KindBytes},
}

// Members returns those of an enum in the order of the program's text, given shape.Program.Enums.
func Members(of *value.Type, written [][]string) []string {
	sorted := of.Required().Members()
	for _, members := range written {
		if len(members) == len(sorted) && slices.Equal(slices.Sorted(slices.Values(members)), sorted) {
			return members
		}
	}
	return sorted
}

// Choices offers each member of an enum.
func Choices(of *value.Type, written [][]string) (choices []shape.Choice) {
	for _, member := range Members(of, written) {
		choices = append(choices, shape.Choice{Label: Title(member), JSON: string(value.StringType.AppendJSON(nil, value.String(member)))})
	}
	return choices
}

// Of returns a program's own tiles, or else one for each place where it meets people and their devices.
func Of(p *shape.Program) []shape.Tile {
	if p.Tiles != nil {
		return p.Tiles
	}
	var all []shape.Tile
	// within counts the tiles in each use of a group, and in each block with for_each.
	within := map[string]int{}
	for i := range p.Components {
		if t, ok := unasked(p, i); ok && len(all) < shape.MaxTiles {
			all = append(all, t)
			within[parent(t.Name)]++
		}
	}
	for i := range all {
		name := all[i].Name
		if group := parent(name); group != "" && within[group] == 1 && all[i].Set == "" {
			name = group // A device's group is known by its own name.
		}
		if room, rest, grouped := strings.Cut(name, "."); grouped {
			all[i].Room, name = Title(room), rest
		}
		all[i].Label = Label(name)
	}
	ByRoom(all, nil)
	return all
}

func parent(name string) string { return name[:max(0, strings.LastIndexByte(name, '.'))] }

func unasked(p *shape.Program, position int) (shape.Tile, bool) {
	c := &p.Components[position]
	t := shape.Tile{Name: c.Name, From: c.Name}
	switch {
	case c.History:
		t.As = shape.Chart
		from := c.From[0]
		if pairer, paired := shape.Pairer(p.Components, position); paired {
			from = p.Components[pairer].From[0]
		}
		of, err := value.ParseType(p.Components[from.Component].Ports[from.Port].Type)
		return t, err == nil && HasNumbers(of)
	case c.TakesSends():
		t.Set, t.Type = c.Name, c.Inbox
	case c.Edge == shape.Output:
		t.Type = c.Outbox
	case len(c.Ports) > 0 && (c.Edge == shape.Source || c.Kind == "variable"):
		t.Type = c.Ports[0].Type
	}
	of, err := value.ParseType(t.Type)
	if err != nil {
		return t, false
	}
	switch t.As = Face(&t, of); t.As {
	case shape.Reading, shape.Picture:
		t.Set = ""
	case shape.Buttons:
		t.Choices = Choices(of, p.Enums)
	}
	return t, t.As != shape.Picture || c.Edge == shape.Output // Only an output keeps a value of that size.
}

// ByRoom gathers the tiles of each room: first those without one, then the given rooms, then the others as they come.
func ByRoom(all []shape.Tile, rooms []string) {
	place := map[string]int{"": 0}
	note := func(room string) {
		if _, known := place[room]; !known {
			place[room] = len(place)
		}
	}
	for _, room := range rooms {
		note(room)
	}
	for _, t := range all {
		note(t.Room)
	}
	slices.SortStableFunc(all, func(a, b shape.Tile) int { return place[a.Room] - place[b.Room] })
}
