// Package screen decides which of the open screens shows each display. It is a pure function.
//
// A screen is a browser whose token has offers. It is no member. Its tab keeps a session with one, which names that
// in its hello to the leader. The leader saves the moves that this package asks for, and tells all members the Roster.
package screen

import (
	"cmp"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/preview"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Open is the session of one visible tab.
type Open struct {
	// Session is random, and not 0. Token is the hashed secret of the tab's sign-in.
	Session uint64     `json:"session"`
	Token   ident.Hash `json:"token"`
	// The leader fills in the screen's Name, and the Member that serves it.
	Name   string        `json:"name,omitempty"`
	Member view.MemberID `json:"member,omitempty"`
}

// Held is a display that a screen has. Type is that of its values.
type Held struct {
	record.Showing
	Display string `json:"display"`
	Type    string `json:"type"`
}

// Roster is what the leader knows of screens. All that it says is Held has been saved.
type Roster struct {
	Open []Open `json:"open,omitempty"`
	Held []Held `json:"held,omitempty"`
}

// Holder returns the screen that has a display, or nil.
func (r Roster) Holder(display string) *Open {
	for _, held := range r.Held {
		if i := slices.IndexFunc(r.Open, func(o Open) bool { return o.Session == held.Session }); held.Display == display && i >= 0 {
			return &r.Open[i]
		}
	}
	return nil
}

// Paired returns the tokens of a Body's screens.
func Paired(v *view.View) []view.Token {
	return slices.DeleteFunc(slices.Clone(v.Tokens), func(t view.Token) bool { return len(t.Offers) == 0 })
}

// Fits reports whether a screen offers all that a component needs, and may see it.
func Fits(screen *view.Token, g *graph.Graph, c int) bool {
	display := &g.Components[c]
	if !display.IsDisplay() || slices.ContainsFunc(display.Needs, func(need string) bool { return !slices.Contains(screen.Offers, need) }) {
		return false
	}
	return screen.Role != view.FamilyRole || !isHidden(g, c, screen.ScreenName())
}

// isHidden goes by a display's own tiles. Without any, it is hidden from a person if anything that leads to it is.
func isHidden(g *graph.Graph, display int, person string) (hidden bool) {
	var secrets []int
	hasTile := false
	for i := range g.Tiles {
		t := &g.Tiles[i]
		own, hides := t.From == g.Components[display].Name, t.SeenBy != nil && !slices.Contains(*t.SeenBy, person)
		if hasTile, hidden = hasTile || own, hidden || own && hides; hides {
			secrets = append(secrets, g.Subjects(t)...)
		}
	}
	return hidden || !hasTile && Reveals(g, display, secrets)
}

// Reveals reports whether a component's values can tell of those of some Subjects, by connections or through the Body's broker.
// A failure or a trouble may quote any value.
func Reveals(g *graph.Graph, c int, subjects []int) (reveals bool) {
	seen := map[int]bool{}
	for ends := []int{c}; len(ends) > 0 && len(subjects) > 0; ends = ends[1:] {
		g.Upstream(ends[0], func(c int) bool {
			if seen[c] || reveals {
				return false
			}
			seen[c], ends = true, append(ends, preview.Feeders(g, c)...)
			reveals = g.Components[c].Hears || slices.Contains(subjects, shape.Link{Component: c}.Written(g.Components).Component)
			return true
		})
	}
	return reveals
}

// Showable lists, in order, the displays that one of the paired screens fits, whether or not it is open.
func Showable(v *view.View, g *graph.Graph) (displays []int) {
	paired := Paired(v)
	for c := 0; len(paired) > 0 && c < len(g.Components); c++ {
		if slices.ContainsFunc(paired, func(t view.Token) bool { return Fits(&t, g, c) }) {
			displays = append(displays, c)
		}
	}
	return displays
}

// Choose returns the session that should have a display, or 0. It is one that fits and that the display prefers most.
// Among equals it is the present one, or else the first.
func Choose(paired []view.Token, open []Open, g *graph.Graph, c int, present uint64) (session uint64) {
	prefers, best := g.Components[c].Prefers, 0
	for _, o := range open {
		i := slices.IndexFunc(paired, func(t view.Token) bool { return t.Secret == o.Token })
		if i < 0 || !Fits(&paired[i], g, c) {
			continue
		}
		rank := slices.IndexFunc(prefers, func(word string) bool {
			return word == paired[i].ScreenName() || slices.Contains(paired[i].Offers, word)
		})
		if rank < 0 {
			rank = len(prefers)
		}
		if session == 0 || rank < best || rank == best && o.Session == present {
			session, best = o.Session, rank
		}
	}
	return session
}

// Sort orders sessions by name, so that Choose does not depend on which member serves each.
func Sort(open []Open) {
	slices.SortFunc(open, func(a, b Open) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Session, b.Session)) })
}

// namedScreens bounds those that a refusal names.
const namedScreens = 4

// Refusals returns those of the plan, and those of its Relays that no screen has. The graph may be nil, or another program's.
func (r Roster) Refusals(v *view.View, g *graph.Graph) []view.Refusal {
	all := slices.Clip(v.Plan.Refusals)
	if g == nil || g.Hash != v.Plan.Program {
		return all
	}
	for _, c := range v.Plan.Relays {
		if r.Holder(g.Components[c].Name) != nil {
			continue
		}
		var names []string
		for _, token := range Paired(v) {
			if Fits(&token, g, c) {
				names = append(names, token.ScreenName())
			}
		}
		if len(names) > namedScreens {
			names = append(names[:namedScreens], "others")
		}
		reason := "it needs " + strings.Join(g.Components[c].Needs, ", ") + ", and no such screen is open; open the page on " + strings.Join(names, " or ")
		if i := slices.IndexFunc(all, func(r view.Refusal) bool { return r.Reason == reason }); i >= 0 {
			all[i].Components = append(all[i].Components, c)
		} else {
			all = append(all, view.Refusal{Reason: reason, Components: []int{c}})
		}
	}
	return all
}

// Strangers lists the people and screens that a program names, and that no sign-in has.
func Strangers(v *view.View, p *shape.Program) []string {
	people, screens := map[string]bool{}, map[string]bool{}
	for _, token := range v.Tokens {
		if person, is := strings.CutPrefix(token.Name, view.PersonPrefix); is {
			people[person] = true
		}
	}
	for _, token := range Paired(v) {
		for _, word := range append(slices.Clip(token.Offers), token.ScreenName()) {
			screens[word] = true
		}
	}
	var strangers []string
	note := func(names []string, known map[string]bool) {
		strangers = append(strangers, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return known[name] })...)
	}
	for c := range p.Components {
		note(p.Components[c].Prefers, screens)
	}
	for _, t := range p.Tiles {
		for _, names := range []*[]string{t.SeenBy, t.SetBy} {
			if names != nil {
				note(*names, people)
			}
		}
	}
	slices.Sort(strangers)
	return slices.Compact(strangers)
}
