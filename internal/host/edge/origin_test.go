package edge

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func TestOnlyRenamesAndRecoveriesSinceTheUpgradeAreUndone(t *testing.T) {
	ancestor := ident.Sum([]byte("old"))
	rename := func(was map[string]string) record.Command {
		return record.Command{Deploy: &record.Deploy{Edit: &shape.Edit{Exact: true, Was: was}}}
	}
	for want, commands := range map[[2]string][]record.Command{
		{"present", "c"}:         {{Found: &record.Found{Ancestor: ancestor}}, {Deploy: &record.Deploy{}}, {Rules: view.MendedRules}},
		{ancestor.String(), "b"}: {{Found: &record.Found{Ancestor: ancestor}, Rules: view.MendedRules}, rename(map[string]string{"c": "b", "b": "a"})},
		{"present", "a"}:         {rename(map[string]string{"b": "a"}), rename(nil), rename(map[string]string{"c": "b"})},
	} {
		var history []record.Link
		for _, c := range commands {
			history = append(history, record.Link{Record: wire.MustJSON(c)})
		}
		if founder, name, err := undoSinceUpgrade(history, "present", "c"); err != nil || [2]string{founder, name} != want {
			t.Errorf("got %s and %s (%v), want %s", founder, name, err, want)
		}
	}
}
