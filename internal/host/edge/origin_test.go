package edge

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

func TestOnlyRenamesAndRecoveriesSinceTheUpgradeAreUndone(t *testing.T) {
	ancestor := ident.Sum([]byte("old"))
	rename := func(was map[string]string) ledger.Command {
		return ledger.Command{Deploy: &ledger.Deploy{Edit: &shape.Edit{Exact: true, Was: was}}}
	}
	for want, commands := range map[[2]string][]ledger.Command{
		{"present", "c"}:         {{Found: &ledger.Found{Ancestor: ancestor}}, {Deploy: &ledger.Deploy{}}, {Rules: ledger.CurrentRules}},
		{ancestor.String(), "b"}: {{Found: &ledger.Found{Ancestor: ancestor}, Rules: ledger.CurrentRules}, rename(map[string]string{"c": "b", "b": "a"})},
		{"present", "a"}:         {rename(map[string]string{"b": "a"}), rename(nil), rename(map[string]string{"c": "b"})},
	} {
		var history []ledger.Link
		for _, c := range commands {
			history = append(history, ledger.Link{Record: wire.MustJSON(c)})
		}
		if founder, name, err := undoSinceUpgrade(history, "present", "c"); err != nil || [2]string{founder, name} != want {
			t.Errorf("got %s and %s (%v), want %s", founder, name, err, want)
		}
	}
}
