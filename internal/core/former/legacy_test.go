package former

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestOnlyRenamesAndRecoveriesOfFormat3AreUndone(t *testing.T) {
	ancestor := ident.Sum([]byte("old"))
	rename := func(was map[string]string) record.Command {
		return record.Command{Deploy: &record.Deploy{Edit: &shape.Edit{Exact: true, Was: was}}}
	}
	for want, history := range map[[2]string][]record.Command{
		{"present", "c"}:         {{Found: &record.Found{Ancestor: ancestor}}, {Deploy: &record.Deploy{}}, {Rules: view.MendedRules}},
		{ancestor.String(), "b"}: {{Found: &record.Found{Ancestor: ancestor}, Rules: view.MendedRules}, rename(map[string]string{"c": "b", "b": "a"})},
		{"present", "a"}:         {rename(map[string]string{"b": "a"}), rename(nil), rename(map[string]string{"c": "b"})},
	} {
		if got := SourceName(history, record.SourceName{Body: "present", Name: "c"}); [2]string{got.Body, got.Name} != want {
			t.Errorf("got %v, want %s", got, want)
		}
	}
}

func TestASignedZeroIsToldFromOtherText(t *testing.T) {
	for key, want := range map[string]bool{
		"-0": true, "hall -0.0": true, "hall-0.00C": true, `{"t":-0}`: true, "[1,-0,2]": true,
		"sensor-0": false, "-0.05": false, "2026-01-02": false, "1-0": false, "0.0": false,
	} {
		if HasSignedZero([]byte(key)) != want {
			t.Errorf("%q: want %v", key, want)
		}
	}
}
