package leader

import (
	"fmt"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestACommandIsStaleIfWhatItReplacesMayHaveChangedSince(t *testing.T) {
	l, _ := looped(coretest.LedgerWithValues(t))
	v, credential := *l.speculative.View, view.Credential{Token: ident.Sum(nil), Key: ident.Key{9}}
	v.Tokens = []view.Token{{Secret: credential.Token, Role: "use"}}
	l.speculative.View, l.openedIndex = &v, 10
	reader := func(output string) *record.Command {
		return &record.Command{OpenReader: &record.OpenReader{Output: output}}
	}
	expect := func(when string, since uint64, command *record.Command, want service.Code) {
		t.Helper()
		var got service.Code
		if err := l.objection(&service.Caller{Credential: credential, Since: since}, command); err != nil {
			got = err.Code
		}
		if got != want {
			t.Errorf("%s, a command since %d got %q, not %q", when, since, got, want)
		}
	}
	expect("from an earlier leader", 9, reader("a"), service.Stale)
	expect("with nothing changed", 10, reader("a"), "")
	l.noteChange(reader("a"), 1)
	expect("behind an unsaved change", 99, reader("a"), service.Stale)
	l.saved.Index = 20
	l.noteChange(reader("a"), -1)
	expect("before a change", 19, reader("a"), service.Stale)
	expect("after it", 20, reader("a"), "")
	expect("for another output", 19, reader("b"), "")

	l.saved.Index = 30
	for n := range maxSubjects {
		l.noteChange(reader(fmt.Sprint(n)), 0)
	}
	expect("once that is forgotten", 19, reader("a"), service.Stale)

	v.Tokens, l.speculative.Nonces = nil, []uint64{7}
	expect("after a revocation", 30, reader("a"), service.Denied)
	expect("as a repeat", 9, &record.Command{Nonce: 7, Settings: &view.Settings{}}, "")
}
