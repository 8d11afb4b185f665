package leader

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// See journal/bugs/examples-use-up-names.md.
func TestAYoungKeyOutlastsAnyNumberOfOthers(t *testing.T) {
	compiled, err := program.Compile("test.hcl", []byte(`input "in" { type = int }`), kinds.Builtin(), nil)
	if err != nil {
		t.Fatal(err)
	}
	l := solo(t)
	l.clock.Lead(l.speculative, 1)
	l.member.Tuning.Senders = 1
	save := func() {
		l.saved.Apply(l.saved.Index+1, l.saved.Term, l.takeEntry(), func(record.Result, *record.Rejection) {})
	}
	var nonce uint64
	open := func(name string) (taken bool) {
		nonce++
		l.linkTo(l.peers.Me).submit(nil, nonce, record.Command{OpenSender: &record.OpenSender{Input: "in", Name: name, Nonce: nonce}})
		for _, s := range l.speculative.Senders {
			taken = taken || s.Nonce == nonce
		}
		return taken
	}
	l.decide(record.Command{Deploy: &record.Deploy{Program: compiled}}, nil)
	for _, name := range []string{"~first", "~second", "~third"} {
		open(name)
		l.pollSenders()
	}
	save()
	l.saved.Shelved[judge.BriefPool], l.speculative.Shelved[judge.BriefPool] = mostKeys, mostKeys // These stand for later keys.
	forgetsAfter := func(wait time.Duration) bool {
		env := l.member.Env.(*coretest.Env)
		env.Clock += wait
		l.member.Begin(env.Clock)
		l.pollSenders()
		return l.forgetting
	}
	if forgetsAfter(keyLife - time.Second) {
		t.Fatal("a young key is forgotten")
	}
	if open("~new") || !open("~second") || !open("lasting") {
		t.Error("with no room for keys, just a new one must be refused")
	}
	if !forgetsAfter(2 * time.Second) {
		t.Error("an old key is kept")
	}
}
