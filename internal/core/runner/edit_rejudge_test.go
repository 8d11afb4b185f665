package runner

import (
	"strings"
	"testing"
)

const codeLock = `variable "typed" {; start = 0;}; variable "pin" {; start = 1111;}; map "right" {; from = typed; to = value == pin;}; input "reset" { type = int };
		input "handle" { type = int }; gate "lock" {; from = handle; by = right;}; output "opened" { from = lock }`

// See journal/bugs/deploy-rejudges-a-reading.md.
func TestNoEditJudgesAnOldReadingByANewVariable(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]struct{ from, to string }{
		"the block's needs":     {"from = typed;", `from = typed; needs = ["storage"];`},
		"the variable's start":  {"1111", "9999"},
		"the variable's source": {"start = 1111;", "start = 1111; set = reset;"},
		"the reading's start":   {"start = 0;", "start = 5;"},
		"the reading's needs":   {"start = 0;", `start = 0; needs = ["storage"];`},
		"the condition":         {"==", ">="},
	} {
		t.Run(name, func(t *testing.T) {
			edited := strings.Replace(codeLock, edit.from, edit.to, 1)
			for before, after := range map[string]string{codeLock: edited, edited: codeLock} {
				o := newOwner(t, before)
				o.tellLater("typed", "222")
				o.tellLater("pin", "222")
				o.put(after)
				o.tellLater("handle", "1")
				o.shows("opened", "")
			}
		})
	}
}

func TestReadersFollowAnEditedStartOnlyIfTheVariableHasYetToRun(t *testing.T) {
	t.Parallel()
	const handle = `input "handle" { type = int };`
	const source = handle + `variable "open" { start = true }; gate "lock" {; from = handle; by = open;}; output "opened" { from = lock };
		map "see" {; from = handle; to = open;}; output "seen" { from = see }`
	for absent, want := range map[string][2]string{"open": {"", "false"}, "": {"1", "true"}} {
		o := newOwner(t, handle)
		o.putScattered(source, absent)
		o.putScattered(strings.Replace(source, "true", "false", 1), absent)
		o.scatter("")
		o.tellLater("handle", "1")
		o.shows("opened", want[0])
		o.shows("seen", want[1])
	}
}

func TestRenamingAVariableJudgesNoOldReadingAgain(t *testing.T) {
	t.Parallel()
	o := newOwner(t, codeLock)
	o.tellLater("typed", "222")
	o.tellLater("pin", "222")
	o.put(strings.NewReplacer(`"pin" {`, `"code" {; renamed_from = "pin"`, "== pin", "== code").Replace(codeLock))
	o.tellLater("handle", "1")
	o.shows("opened", "")
}
