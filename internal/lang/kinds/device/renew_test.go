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
