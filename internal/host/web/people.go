package web

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/screen"
	"github.com/hearthnet/bodyline/internal/host/access"
)

// shownTo returns the tiles that a sign-in may see. Every route of the family goes through it.
func (b *board) shownTo(grant access.Grant) *board {
	if grant.Role != api.Family || b.program == nil {
		return b
	} else if b.program.Tiles == nil { // Otherwise, removing the last tile would open every input to the family.
		return boardOf(nil)
	}
	person := grant.Person()
	narrowed, known := b.narrowed.Load(person)
	if !known {
		narrowed, _ = b.narrowed.LoadOrStore(person, b.narrow(person))
	}
	return narrowed.(*board)
}

func (b *board) narrow(person string) *board {
	among := func(people *[]string) bool { return people == nil || slices.Contains(*people, person) }
	own := &board{Version: b.Version, Name: b.Name, Tiles: []*boardTile{}, program: b.program, byName: map[string]*boardTile{}}
	for _, t := range b.Tiles {
		if !among(t.SeenBy) {
			own.hidden = append(own.hidden, b.program.Subjects(&t.Tile)...)
		}
	}
	for _, whole := range b.Tiles {
		if t := *whole; among(t.SeenBy) {
			if t.Why && own.hidden != nil {
				end, shows := b.program.Index(cmp.Or(t.traced, t.From))
				t.causes, t.Why = b.causesOf(&t), shows && !screen.Reveals(b.program.Graph, end, own.hidden)
			}
			t.Locked, t.SeenBy, t.SetBy = !among(t.SetBy), nil, nil
			own.Tiles, own.byName[t.Name] = append(own.Tiles, &t), &t
		}
	}
	return own
}

// causesOf names the components that can be in a tile's traces, as the program stands.
func (b *board) causesOf(t *boardTile) map[string]bool {
	causes := map[string]bool{}
	if end, traced := b.program.Index(t.traced); traced {
		b.program.Upstream(end, func(c int) bool {
			name := b.program.Components[c].Name
			again := causes[name]
			causes[name] = true
			return !again
		})
	}
	return causes
}

// showsOnly reports whether some steps have no values but those of these components. An earlier program's may have any, under any name.
func showsOnly(steps []api.TraceStep, components map[string]bool) bool {
	for _, step := range steps {
		var variables map[string]json.RawMessage
		if !components[step.Component] || step.Variables != nil && json.Unmarshal(step.Variables, &variables) != nil {
			return false
		}
		for name := range variables {
			if !components[name] {
				return false
			}
		}
		if slices.ContainsFunc(step.Sides, func(side api.TraceSide) bool { return !showsOnly(side.Steps, components) }) {
			return false
		}
	}
	return true
}

func (m moment) shownTo(grant access.Grant) moment {
	shown := m.board.shownTo(grant)
	m.Board, m.Values = shown.Version, maps.Clone(m.Values)
	maps.DeleteFunc(m.Values, func(tile string, _ tileValue) bool { return shown.byName[tile] == nil })
	return m
}
