// Package rehearsal makes up the next release, so that a rolling upgrade is tried before there is one to roll to.
//
// Its edits are also the worked example of how a version adds a record and a field.
package rehearsal

import (
	"fmt"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/version"
	"github.com/hearthnet/bodyline/internal/lab/overlay"
)

// Next is the version of the made-up release.
const Next = version.Newest + 1

// Edits turn this release into the next. Their files are under internal.
var Edits = []overlay.Edit{
	// The build can work at one more version, and speaks one more peer protocol.
	{File: "core/version/version.go", Old: fmt.Sprint("Newest Number = ", version.Newest), New: fmt.Sprint("Newest Number = ", Next)},
	after("host/transport/keys.go", "var Protocols = []string{", `"bodyline/next", `),

	// The new record and the new field say which version they need.
	after("core/record/command.go", "type Command struct {\n", "Cheer *struct{} `json:\"cheer,omitempty\" since:\"NEXT\"`\n"),
	after("core/record/command.go", "func (c *Command) LeaderOnly() bool {\n\treturn ", "c.Cheer != nil || "),
	after("core/view/view.go", "type Plan struct {\n", "Motto string `json:\"motto,omitempty\" since:\"NEXT\"`\n"),

	// The judge learns what the record means. It does not look at the version.
	after("core/judge/chain.go", "var rejection *record.Rejection\n\tswitch {\n", `case c.Cheer != nil:
		rejection = applyLabels(&next, map[string]string{"cheered": "yes"})
	`),

	// The writers do.
	after("core/leader/version.go", "l.versionsDue = false\n", `if v := l.speculative.View; v.Version >= NEXT && v.Labels["cheered"] == "" {
		l.decide(record.Command{Cheer: &struct{}{}}, nil)
	}
	`),
	after("core/leader/propose.go", "} else if command.Plan != nil {\n", `if l.speculative.View.Version >= NEXT {
		command.Plan.Motto = "onward"
	}
	`),
}

// after adds text behind an anchor. NEXT in it stands for that version.
func after(file, anchor, text string) overlay.Edit {
	return overlay.Edit{File: file, Old: anchor, New: anchor + strings.ReplaceAll(text, "NEXT", fmt.Sprint(Next))}
}
