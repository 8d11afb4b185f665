package shape

import (
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/version"
)

// This file has all that the core knows of kinds by their names. It is only for programs from before version 4,
// whose components lack some of today's fields.

// Complete fills in those fields, in a program that has been read from storage.
func (p *Program) Complete() {
	if p.Language >= version.FirstLanguage {
		return
	}
	for i := range p.Components {
		switch c := &p.Components[i]; c.Kind {
		case "script", "wasm":
			c.Slow = true
		case "mqtt_in":
			c.Notices = true
		case "delay":
			c.Delays = true
		case "file":
			if c.Outbox == "{line = string, request = optional(bytes)}" { // Before format 3, it had the bare line.
				c.LineField = "line"
			}
		}
	}
}

// IsFormerNotice stands in for NoticeField. It reports whether a message lacks its last field, the topic, which never ends in a zero byte.
func IsFormerNotice(value []byte) bool { return len(value) == 0 || value[len(value)-1] == 0 }

// NeedsCauses reports whether an edit of the component can change the meaning of an action of format 2,
// which does not say what it was made from.
func (c *Component) NeedsCauses() bool {
	return c.Edge == Effect && slices.Contains([]string{"http", "request", "notify", "exec"}, c.Kind)
}

// FormerKey returns the owner's key for a key of the component's state. A window's items, which have keys of their own, have none.
func (c *Component) FormerKey(stored string) (key string, found bool) {
	if c.Kind == "window" {
		return strings.CutPrefix(stored, ":")
	}
	return stored, true
}
