package web

import (
	"cmp"
	"encoding/json"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/host/story"
	"github.com/hearthnet/bodyline/internal/lang/tiles"
)

// voice tells a trace in the words of the page: a component by its tile's label, and a value as that tile shows it.
func (b *board) voice() (voice story.Voice, labels map[string]string) {
	byComponent, labels := map[string]*boardTile{}, map[string]string{}
	for _, t := range slices.Backward(b.Tiles) {
		for _, name := range []string{t.From, strings.TrimSuffix(t.From, tiles.KeeperSuffix), t.From + tiles.KeeperSuffix, t.Set} {
			if _, known := b.program.Index(name); known && t.Field == "" && t.As != shape.Chart {
				byComponent[name], labels[name] = t, t.Label
			}
		}
	}
	return story.Voice{
		Name:  func(component string) string { return cmp.Or(labels[component], component) },
		Value: func(component, text string) string { return spoken(byComponent[component], json.RawMessage(text)) },
	}, labels
}

// spoken is a value without JSON's punctuation. The tile may be nil.
func spoken(t *boardTile, raw json.RawMessage) string {
	var on, off, unit string
	if t != nil {
		if i := slices.IndexFunc(t.Choices, func(c shape.Choice) bool { return c.JSON == string(raw) }); i >= 0 {
			return t.Choices[i].Label
		}
		on, off, unit = t.On, t.Off, t.Unit
	}
	var fields map[string]json.RawMessage
	var items []json.RawMessage
	var parts []string
	switch text := string(raw); {
	case text == "true":
		return cmp.Or(on, "On")
	case text == "false":
		return cmp.Or(off, "Off")
	case text == "null" || text == "[]" || text == "{}":
		return "nothing"
	case strings.HasPrefix(text, `"`):
		return "“" + plain(raw) + "”"
	case json.Unmarshal(raw, &fields) == nil:
		for _, name := range slices.Sorted(maps.Keys(fields)) {
			parts = append(parts, name+": "+spoken(nil, fields[name]))
		}
	case json.Unmarshal(raw, &items) == nil:
		for _, item := range items {
			parts = append(parts, spoken(nil, item))
		}
	default:
		if n, ok := new(big.Rat).SetString(text); ok && t != nil && t.Digits != nil {
			text = n.FloatString(int(*t.Digits))
		}
		return strings.TrimSpace(text + " " + unit)
	}
	return "(" + strings.Join(parts, ", ") + ")"
}
