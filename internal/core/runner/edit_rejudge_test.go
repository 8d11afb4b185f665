package runner

import (
	"strings"
	"testing"
)

// See journal/bugs/deploy-rejudges-a-reading.md.
func TestOnlyAnEditOfItsMeaningJudgesAnOldReadingByANewVariable(t *testing.T) {
	t.Parallel()
	const source = `variable "typed" {; start = 0;}; variable "pin" {; start = 1111;}; map "right" {; from = typed; to = value == pin;}; input "reset" { type = int };
		input "handle" { type = int }; gate "lock" {; from = handle; by = right;}; output "opened" { from = lock }`
	for name, edit := range map[string]struct{ from, to, want string }{
		"the block's needs":     {"from = typed;", `from = typed; needs = ["storage"];`, ""},
		"the variable's start":  {"1111", "9999", ""},
		"the variable's source": {"start = 1111;", "start = 1111; set = reset;", ""},
		"the reading's start":   {"start = 0;", "start = 5;", ""},
		"the reading's needs":   {"start = 0;", `start = 0; needs = ["storage"];`, ""},
		"the condition":         {"==", ">=", "1"},
	} {
		t.Run(name, func(t *testing.T) {
			edited := strings.Replace(source, edit.from, edit.to, 1)
			for before, after := range map[string]string{source: edited, edited: source} {
				o := newOwner(t, before)
				o.tellLater("typed", "222")
				o.tellLater("pin", "222")
				o.put(after)
				o.tellLater("handle", "1")
				o.shows("opened", edit.want)
			}
		})
	}
}
