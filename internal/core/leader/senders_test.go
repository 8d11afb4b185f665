package leader

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/service"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
	"github.com/hearthnet/bodyline/internal/lang/program"
)

// keyRig is a lone leader with an input, and three brief names of which some are shelved.
type keyRig struct {
	*Leader
	nonce uint64
}

func newKeyRig(t *testing.T) *keyRig {
	compiled, err := program.Compile("test.hcl", []byte(`input "in" { type = int }`), kinds.Builtin(), nil)
	if err != nil {
		t.Fatal(err)
	}
	r := &keyRig{Leader: solo(t)}
	r.clock.Lead(r.speculative, 1)
	r.member.Tuning.Senders = 1
	r.decide(record.Command{Deploy: &record.Deploy{Program: compiled}}, nil)
	for _, name := range []string{"~first", "~second", "~third"} {
		r.open(name)
		r.pollSenders()
	}
	r.saved.Apply(r.saved.Index+1, r.saved.Term, r.takeEntry(), func(record.Result, *record.Rejection) {})
	return r
}

func (r *keyRig) open(name string) (taken bool) {
	r.nonce++
	r.linkTo(r.peers.Me).submit(nil, r.nonce, record.Command{OpenSender: &record.OpenSender{Input: "in", Name: name, Nonce: r.nonce}})
	for _, s := range r.speculative.Senders {
		taken = taken || s.Nonce == r.nonce
	}
	return taken
}

// admits offers so many new names from one caller, and counts those that would be taken. They are only counted as shelved.
func (r *keyRig) admits(by *service.Caller, names int) (taken int) {
	for range names {
		open := record.OpenSender{Input: "in", Name: "~new"}
		if r.markKeyed(&open, by); !open.OnlyKnown {
			r.saved.Shelved[judge.BriefPool]++
			r.speculative.Shelved[judge.BriefPool]++
			taken++
		}
	}
	return taken
}

func (r *keyRig) pass(wait time.Duration) {
	env := r.member.Env.(*coretest.Env)
	env.Clock += wait
	r.member.Begin(env.Clock)
}

// See journal/bugs/examples-use-up-names.md.
func TestAYoungKeyOutlastsAnyNumberOfOthers(t *testing.T) {
	r := newKeyRig(t)
	r.saved.View.Settings.LimitBytes = 1 << 20
	r.admits(nil, leastKeyRoom)
	forgetsAfter := func(wait time.Duration) bool {
		r.pass(wait)
		r.pollSenders()
		return r.forgetting
	}
	if forgetsAfter(keyLife - time.Second) {
		t.Fatal("a young key is forgotten")
	}
	if r.open("~new") || !r.open("~second") || !r.open("lasting") {
		t.Error("with no room for keys, just a new one must be refused")
	}
	if !forgetsAfter(2 * time.Second) {
		t.Error("an old key is kept")
	}
}

// See journal/bugs/keys-shut-out-every-client.md.
func TestKeysAreRefusedOnlyForWantOfRoomAndOnlyToTheCallerThatTookIt(t *testing.T) {
	r := newKeyRig(t)
	busy, quiet := &service.Caller{Credential: view.Credential{Token: ident.Hash{1}}}, &service.Caller{Credential: view.Credential{Token: ident.Hash{2}}}
	if offered, taken := 300_000, r.admits(busy, 300_000); taken != offered {
		t.Errorf("a Body with room took %d keys of %d", taken, offered)
	}
	r.saved.View.Settings.LimitBytes = 1 << 20
	if taken := r.admits(busy, 10); taken > 0 {
		t.Errorf("a Body without room took %d more keys from the caller that had filled it", taken)
	}
	if taken := r.admits(quiet, leastKeyRoom); taken != leastKeyRoom/3 { // The rig's own names came from a third.
		t.Errorf("another caller's share was %d keys", taken)
	}
	if r.pass(keyLife); r.admits(quiet, 1) != 1 {
		t.Error("a share is never renewed")
	}
}
