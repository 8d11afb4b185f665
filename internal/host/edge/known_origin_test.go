package edge

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// journal/bugs/upgrade-drops-mqtt-session.md
func TestASourcesFirstNameOutlivesARenameAndThenARecovery(t *testing.T) {
	if known.Bug(t, `after the recovery, it looks for the session of "new"`) {
		return
	}
	found := record.Found{Founder: view.Member{Name: "a", Offers: []string{view.Storage}}}
	saved, err := ledger.New(testkit.Memory{}, 0, found, 1)
	testkit.Must(t, err)
	for _, names := range [][2]string{{"old", ""}, {"new", "old"}} {
		p, err := program.Compile("test.hcl", []byte("mqtt_in \""+names[0]+"\" {\nbroker = \"mqtt://127.0.0.1\"\ntopic = \"a\"\n}"), kinds.Builtin(), nil)
		testkit.Must(t, err)
		p.Edit = &shape.Edit{From: saved.View.Program, Exact: true, Was: map[string]string{names[0]: names[1]}}
		rec := saved.Encode(record.Command{Deploy: &record.Deploy{Program: p}})
		saved.Apply(saved.Index+1, saved.Term, wire.AppendBytes(record.BeginEntry(nil, saved.Time, 0), rec), func(_ record.Result, rejection *record.Rejection) {
			if rejection != nil {
				t.Fatal(rejection)
			}
		})
	}
	check := func(after string) {
		if _, name, err := undoSinceUpgrade(saved.History(), saved.View.Body.String(), "new"); err != nil || name != "old" {
			t.Fatalf("after the %s, it looks for the session of %q (%v)", after, name, err)
		}
	}
	check("rename")
	testkit.Must(t, saved.Refound(found, 2))
	check("recovery")
}
