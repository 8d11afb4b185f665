package ledger

import (
	"math"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

func secretOf(name string) ident.Hash { return ident.Sum([]byte(name)) }

func byToken(name string) Issuer { return Issuer{Token: secretOf(name)} }

// issuing gives a Body a laptop, which issued job, which issued helper, which made an invite.
func issuing(t *testing.T) (r *rig, laptop Issuer) {
	r = newRig(t)
	founder := Issuer{Member: r.host.Member}
	r.must(Command{Invite: &Invite{Secret: secretOf("code"), Expires: math.MaxInt64, Issuer: founder}})
	r.must(Command{Join: &Join{Secret: secretOf("code"), Member: Member{Name: "laptop", Key: secretOf("key")}}})
	laptop = Issuer{Member: r.View.MemberByName("laptop").ID}
	for _, token := range []Token{{Name: "old"}, {Name: "bell", Issuer: founder}, {Name: "job", Issuer: laptop}, {Name: "helper", Issuer: byToken("job")}} {
		token.Secret = secretOf(token.Name)
		r.must(Command{Grant: &token})
	}
	r.must(Command{Invite: &Invite{Secret: secretOf("spare"), Expires: math.MaxInt64, Issuer: byToken("helper")}})
	return r, laptop
}

func (r *rig) credentials() (names []string) {
	for _, token := range r.View.Tokens {
		names = append(names, token.Name)
	}
	for range r.View.Invites {
		names = append(names, "invite")
	}
	return names
}

func TestWhatWasIssuedEndsWithItsIssuer(t *testing.T) {
	r, laptop := issuing(t)
	r.restart()
	r.must(Command{Retire: &Retire{Name: "laptop", Ending: &Ending{Unnamed: true}}})
	want(t, r.credentials(), "bell")
	for _, late := range []Command{
		{Grant: &Token{Name: "late", Secret: secretOf("late"), Issuer: laptop}},
		{Invite: &Invite{Secret: secretOf("late"), Expires: math.MaxInt64, Issuer: byToken("job")}},
		{End: &Ending{}},
	} {
		if _, rejection := r.command(late); rejection == nil {
			t.Errorf("%+v was accepted", late)
		}
	}

	r, _ = issuing(t)
	r.must(Command{End: &Ending{Secret: secretOf("job")}})
	want(t, r.credentials(), "old", "bell")
}

func TestKeptTokensEndWithTheirHeir(t *testing.T) {
	r, _ := issuing(t)
	r.must(Command{Retire: &Retire{Name: "laptop", Ending: &Ending{Unnamed: true, Keep: true, Heir: byToken("bell")}}})
	want(t, r.credentials(), "old", "bell", "job", "helper", "invite")
	r.must(Command{End: &Ending{Secret: secretOf("bell")}})
	want(t, r.credentials())

	// A token that was its own ancestor would never end.
	r, _ = issuing(t)
	r.must(Command{End: &Ending{Secret: secretOf("job"), Keep: true, Heir: byToken("helper")}})
	r.must(Command{Retire: &Retire{Name: "laptop", Ending: &Ending{Unnamed: true}}})
	want(t, r.credentials(), "bell")
}

func TestAFormat1RemovalEndsNoToken(t *testing.T) {
	r, _ := issuing(t)
	r.must(Command{Retire: &Retire{Name: "laptop"}})
	want(t, r.credentials()[:1], "old")
}
