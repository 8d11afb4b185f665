package web

import (
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/core/shape"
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
	hidden := map[int]bool{}
	for _, t := range b.Tiles {
		for _, c := range b.subjects(t) {
			hidden[c] = hidden[c] || !among(t.SeenBy)
		}
	}
	for _, whole := range b.Tiles {
		if t := *whole; among(t.SeenBy) {
			t.Locked, t.Why = !among(t.SetBy), t.Why && !b.tellsOf(&t, hidden)
			t.SeenBy, t.SetBy = nil, nil
			own.Tiles, own.byName[t.Name] = append(own.Tiles, &t), &t
		}
	}
	return own
}

// subjects returns the components whose values a tile shows or sets. An output or a history repeats those that it reads.
func (b *board) subjects(t *boardTile) (all []int) {
	for _, name := range []string{t.From, t.Set} {
		if c, known := b.program.Index(name); known {
			all = append(all, c)
			if spec := &b.program.Components[c]; spec.Edge == shape.Output || spec.History {
				for _, link := range spec.From {
					all = append(all, link.Written(b.program.Components).Component)
				}
			}
		}
	}
	return all
}

// tellsOf reports whether a tile's traces can have values of some components.
func (b *board) tellsOf(t *boardTile, some map[int]bool) (tells bool) {
	seen := map[int]bool{}
	if end, traced := b.program.Index(t.traced); traced {
		b.program.Upstream(end, func(c int) bool {
			again := seen[c]
			seen[c], tells = true, tells || some[c]
			return !again
		})
	}
	return tells
}

func (m moment) shownTo(grant access.Grant) moment {
	shown := m.board.shownTo(grant)
	m.Board, m.Values = shown.Version, maps.Clone(m.Values)
	maps.DeleteFunc(m.Values, func(tile string, _ tileValue) bool { return shown.byName[tile] == nil })
	return m
}
