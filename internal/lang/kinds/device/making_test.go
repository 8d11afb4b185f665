package device_test

import (
	"fmt"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

// See journal/bugs/waiting-action-mixes-programs.md.
func TestAWaitingActionThatReadVariablesIsMadeAgainWithThem(t *testing.T) {
	url := echoPath(t)
	block := func(variables, more string) string {
		return fmt.Sprintf(`%s ; request "it" { ; from = in ; url = %q ; %s ; }`, variables, url, more)
	}
	const both = `variable "city" { start = "Rome" } ; variable "days" { start = 1 }`
	for name, c := range map[string]struct{ variables, more, want, failure string }{
		"another path":       {both, `url_path = ["new", city, "${days}"]`, `"/new/Oslo/3"`, ""},
		"and another emit":   {both, `url_path = ["new", city] ; emit = upper(value)`, `"/NEW/OSLO"`, ""},
		"only the second":    {both, `url_path = ["new", "${days}"]`, `"/new/3"`, ""},
		"a wider variable":   {`variable "days" { start = 1.5 }`, `url_path = ["new", "${days / 2}"]`, `"/new/1.5"`, ""},
		"a renamed variable": {`variable "town" { ; renamed_from = "city" ; start = "" ; }`, `url_path = ["new", town]`, `"/new/Oslo"`, ""},
		"a new variable":     {`variable "unit" { start = "C" }`, `url_path = ["new", unit]`, `"/old/Oslo/3"`, ""},
		"and a new emit":     {`variable "unit" { start = "C" }`, `url_path = ["new", unit] ; emit = upper(value)`, "", "from before an edit"},
	} {
		t.Run(name, func(t *testing.T) {
			r := rig.Waits(t, `{"before":[],"value":["on"],"variables":{"city":"Oslo","days":3}}`, block(both, `url_path = ["old", city, "${days}"]`), block(c.variables, c.more))
			endsIn(t, r, c.want, c.failure)
		})
	}
}

func TestAWaitingActionIsNotMadeAgainForAnotherSource(t *testing.T) {
	url := echoPath(t)
	block := func(sources, from, path, more string) string {
		return fmt.Sprintf(`%s ; request "it" { ; from = %s ; url = "%s%s" ; %s ; }`, sources, from, url, path, more)
	}
	const (
		two            = `input "dark" { type = bool } ; input "bright" { type = bool }`
		usual, swapped = `url_path = [value ? "on" : "off"]`, `url_path = [value ? "off" : "on"]`
	)
	for name, c := range map[string]struct{ after, want, failure string }{
		"another source":         {block(two, "bright", "", swapped), `"/on"`, ""},
		"and another URL":        {block(two, "bright", "/v2", swapped), "", "no longer reads"},
		"and only another URL":   {block(two, "bright", "/v2", usual), `"/v2/on"`, ""},
		"and an emit of request": {block(two, "bright", "", usual+" ; emit = !request"), "", "no longer reads"},
		"one more source":        {block(two, "[bright, dark]", "", swapped), `"/off"`, ""},
		"a renamed source":       {block(`input "night" { ; renamed_from = "dark" ; type = bool ; }`, "night", "", swapped), `"/off"`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			endsIn(t, rig.Waits(t, "true", block(two, "dark", "", usual), c.after), c.want, c.failure)
		})
	}
	renamed := block(`input "night" { ; renamed_from = "dark" ; type = bool ; }`, "night", "", swapped)
	endsIn(t, rig.Waits(t, "true", renamed, block(two, "dark", "", usual)), `"/on"`, "") // its rollback
}

// endsIn carries out a rig's action, which must emit want, or else fail with these words.
func endsIn(t *testing.T, r *rig.Rig, want, failure string) {
	t.Helper()
	if err := r.CarryOut(); failure != "" {
		rig.Mentions(t, err, failure)
		rig.Equal(t, r.Emitted)
	} else {
		must(t, err)
		rig.Equal(t, r.Emitted, want)
	}
}
