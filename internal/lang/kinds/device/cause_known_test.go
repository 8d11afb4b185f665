package device_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lang/kinds/device/rig"
)

// See journal/bugs/waiting-action-mixes-programs.md.
func TestAnEditedEmitDoesNotReadTheAnswerToAnActionOfAnotherType(t *testing.T) {
	const mixed = "neither program gives"
	if known.Bug(t, mixed) {
		return
	}
	const block = `input "v" { type = %s } ; request "it" { ; from = v ; url = %q ; %s ; }`
	url := echoPath(t)
	r := rig.Waits(t, "hall", fmt.Sprintf(block, `enum("hall", "study")`, url, "url_path = [value]"), fmt.Sprintf(block, "int", url, "emit = upper(value)"))
	err := r.CarryOut()
	if slices.Contains(r.Emitted, `"/HALL"`) {
		t.Fatal(mixed, r.Emitted)
	}
	rig.Mentions(t, err, "from before an edit")
}
