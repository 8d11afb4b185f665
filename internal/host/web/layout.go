package web

import (
	"github.com/hearthnet/bodyline/internal/core/body"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host/report"
	"github.com/hearthnet/bodyline/internal/lang/tiles"
	"github.com/hearthnet/bodyline/internal/lang/value"
)

// layout is what changes only with the program, the plan or the screens.
type layout struct {
	Version    string `json:"version"`
	Program    string `json:"program"`
	Components []node `json:"components"`
	// Forms has one entry for each type of input, however many inputs share it.
	Forms    []field        `json:"forms"`
	Refusals []view.Refusal `json:"refusals"`
}

// node is one component. Host is empty if it is not placed.
type node struct {
	Name  string   `json:"name"`
	Kind  string   `json:"kind"`
	Host  string   `json:"host,omitempty"`
	From  []int    `json:"from,omitempty"`
	Needs []string `json:"needs,omitempty"`
	// Form is set for an input, to a position in Forms.
	Form *int `json:"form,omitempty"`
}

// field describes how to ask a person for a value. Only the outermost record has Fields.
type field struct {
	Name     string   `json:"name,omitempty"`
	Kind     string   `json:"kind"`
	Type     string   `json:"type"`
	Optional bool     `json:"optional,omitempty"`
	Choices  []string `json:"choices,omitempty"`
	Fields   []field  `json:"fields,omitempty"`
}

func layOut(version string, s body.Status, program *body.Program) layout {
	l := layout{Version: version, Components: []node{}}
	if program == nil {
		return l
	}
	var places map[int]string
	if l.Program = program.Name; s.View.Plan.Program == program.Hash { // Otherwise the plan for this program is on its way.
		l.Refusals = report.Refusals(s, program)
		places, _ = report.Places(s, program)
	}
	forms := map[string]*int{}
	for i := range program.Components {
		c := &program.Components[i]
		n := node{Name: c.Name, Kind: c.Kind, Needs: c.Needs, Host: places[i]}
		for _, link := range c.From {
			n.From = append(n.From, link.Component)
		}
		if c.TakesSends() {
			if forms[c.Inbox] == nil {
				forms[c.Inbox], l.Forms = new(len(l.Forms)), append(l.Forms, formOf(c.Inbox, program.Enums))
			}
			n.Form = forms[c.Inbox]
		}
		l.Components = append(l.Components, n)
	}
	return l
}

func formOf(typeText string, enums [][]string) field {
	typ, err := value.ParseType(typeText)
	if err != nil {
		return field{Type: typeText} // A type of a later version can still be sent as JSON.
	}
	form := fieldOf("", typ, enums)
	for _, f := range typ.Fields() {
		form.Fields = append(form.Fields, fieldOf(f.Name, f.Type, enums))
	}
	return form
}

func fieldOf(name string, typ *value.Type, enums [][]string) field {
	required := typ.Required()
	return field{Name: name, Kind: required.Kind().String(), Type: required.String(), Optional: typ.Nullable(), Choices: tiles.Members(typ, enums)}
}
