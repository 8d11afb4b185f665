package device_test

import (
	"fmt"
	"testing"

	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

// These tests are for journal/bugs/waiting-action-mixes-programs.md.

// waitsWithAVariable returns a request that has these attributes, and an action that was made for /old/Oslo.
func waitsWithAVariable(t *testing.T, edited string) *rig.Rig {
	const block = `variable "city" { start = "Rome" } ; request "it" { ; from = in ; url = %q ; %s ; }`
	url := echoPath(t)
	return rig.Waits(t, `{"before":[],"value":["on"],"variables":{"city":"Oslo"}}`, fmt.Sprintf(block, url, `url_path = ["old", city]`), fmt.Sprintf(block, url, edited))
}

func TestAnEditedEmitDoesNotReadTheAnswerToAnActionThatStayedOld(t *testing.T) {
	rig.Mentions(t, waitsWithAVariable(t, `url_path = ["new", city] ; emit = upper(value)`).CarryOut(), `"/old/Oslo" is from before an edit`)
	must(t, waitsWithAVariable(t, `url_path = ["new", city]`).CarryOut())
	r := waitsWithAVariable(t, `url_path = ["old", city] ; emit = upper(value)`)
	must(t, r.CarryOut())
	rig.Equal(t, r.Emitted, `"/OLD/OSLO"`)
}

func TestAnEditedEmitDoesNotReadTheAnswerToAnActionOfAnotherType(t *testing.T) {
	const block = `input "v" { type = %s } ; request "it" { ; from = v ; url = %q ; %s ; }`
	url := echoPath(t)
	r := rig.Waits(t, "hall", fmt.Sprintf(block, `enum("hall", "study")`, url, "url_path = [value]"), fmt.Sprintf(block, "int", url, "emit = upper(value)"))
	rig.Mentions(t, r.CarryOut(), "from before an edit")
	rig.Equal(t, r.Emitted)
}

func TestAnEditChangesOnlyWhereAWaitingActionGoes(t *testing.T) {
	url := echoPath(t)
	block := func(to, more string) string {
		return fmt.Sprintf(`request "it" { ; from = in ; url = "%s%s" ; %s ; }`, url, to, more)
	}
	const path, other = `url_path = [value]`, `url_path = ["not", value]`
	for name, c := range map[string]struct{ after, want, fails string }{
		"its expressions":             {after: block("/v1", other), want: `"/v1/on"`},
		"its address":                 {after: block("/v2", path), want: `"/v2/on"`},
		"its address and its wording": {after: block("/v2", `url_path = [lower(value)]`), want: `"/v2/on"`},
		"its address and its emit":    {after: block("/v2", path+" ; emit = upper(value)"), want: `"/V2/ON"`},
		"both":                        {after: block("/v2", other), fails: "both what the action says and where it goes"},
		"its expressions and emit":    {after: block("/v1", other+" ; emit = upper(value)"), fails: `"/v1/on" is from before an edit`},
	} {
		t.Run(name, func(t *testing.T) {
			r := rig.Waits(t, "on", block("/v1", path), c.after)
			if err := r.CarryOut(); c.fails != "" {
				rig.Mentions(t, err, c.fails)
				rig.Equal(t, r.Emitted)
			} else {
				must(t, err)
				rig.Equal(t, r.Emitted, c.want)
			}
		})
	}
}
