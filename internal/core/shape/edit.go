package shape

import "github.com/hearthnet/bodyline/internal/core/ident"

// Edit is what only a host that has built both programs can tell about a deploy.
type Edit struct {
	// From is the program that must still be deployed for the rest to hold.
	From ident.Hash `json:"from,omitzero"`
	// States is by the component's name in the new program, or in the old one if it is removed.
	States map[string]StateEdit `json:"states,omitempty"`
}

// StateEdit says what becomes of one component's saved state.
type StateEdit struct {
	// Type is the state's type under the old program.
	Type string `json:"type,omitempty"`
	// Converted keeps the state though its layout changes: by the expression Migrate, or else by widening.
	Converted bool   `json:"converted,omitempty"`
	Migrate   string `json:"migrate,omitempty"`
	// Note tells the owner why the state goes, or what stays.
	Note string `json:"note,omitempty"`
}

// Of returns what the edit, which may be nil, says about a component.
func (e *Edit) Of(name string) StateEdit {
	if e == nil {
		return StateEdit{}
	}
	return e.States[name]
}

// Slot returns the name under which the component remembers the latest value of an input, or "".
func (c *Component) Slot(input int) string {
	if input >= len(c.Slots) {
		return ""
	}
	return c.Slots[input]
}

// Relays reports whether the component's present value follows from that of its source. Nothing says
// which of several sources spoke last.
func (c *Component) Relays() bool {
	return len(c.From) == 1 && (c.Passes || c.Plain && c.State == "")
}
