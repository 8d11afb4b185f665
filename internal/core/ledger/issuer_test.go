package ledger

import (
	"math"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func secretOf(name string) ident.Hash { return ident.Sum([]byte(name)) }

func byToken(name string) view.Issuer { return view.Issuer{Token: secretOf(name)} }

// issuing gives a Body a laptop, which issued job, which issued helper, which made an invite.
func issuing(t *testing.T) (r *rig, laptop view.Issuer) {
	r = newRig(t)
	founder := view.Issuer{Member: r.host.Member}
	r.must(record.Command{Invite: &view.Invite{Secret: secretOf("code"), Expires: math.MaxInt64, Issuer: founder}})
	r.must(record.Command{Join: &record.Join{Secret: secretOf("code"), Member: view.Member{Name: "laptop", Key: secretOf("key")}}})
	laptop = view.Issuer{Member: r.View.MemberByName("laptop").ID}
	for _, token := range []view.Token{{Name: "old"}, {Name: "bell", Issuer: founder}, {Name: "job", Issuer: laptop}, {Name: "helper", Issuer: byToken("job")}} {
		token.Secret = secretOf(token.Name)
		r.must(record.Command{Grant: &token})
	}
	r.must(record.Command{Invite: &view.Invite{Secret: secretOf("spare"), Expires: math.MaxInt64, Issuer: byToken("helper")}})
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
	r.must(record.Command{Retire: &record.Retire{Name: "laptop", Ending: &view.Ending{Unnamed: true}}})
	want(t, r.credentials(), "bell")
	for _, late := range []record.Command{
		{Grant: &view.Token{Name: "late", Secret: secretOf("late"), Issuer: laptop}},
		{Invite: &view.Invite{Secret: secretOf("late"), Expires: math.MaxInt64, Issuer: byToken("job")}},
		{End: &view.Ending{}},
	} {
		if _, rejection := r.command(late); rejection == nil {
			t.Errorf("%+v was accepted", late)
		}
	}

	r, _ = issuing(t)
	r.must(record.Command{End: &view.Ending{Secret: secretOf("job")}})
	want(t, r.credentials(), "old", "bell")
}

func TestKeptTokensEndWithTheirHeir(t *testing.T) {
	r, _ := issuing(t)
	r.must(record.Command{Retire: &record.Retire{Name: "laptop", Ending: &view.Ending{Unnamed: true, Keep: true, Heir: byToken("bell")}}})
	want(t, r.credentials(), "old", "bell", "job", "helper", "invite")
	r.must(record.Command{End: &view.Ending{Secret: secretOf("bell")}})
	want(t, r.credentials())

	// A token that was its own ancestor would never end.
	r, _ = issuing(t)
	r.must(record.Command{End: &view.Ending{Secret: secretOf("job"), Keep: true, Heir: byToken("helper")}})
	r.must(record.Command{Retire: &record.Retire{Name: "laptop", Ending: &view.Ending{Unnamed: true}}})
	want(t, r.credentials(), "bell")
}

func TestAFormat1RemovalEndsNoToken(t *testing.T) {
	r, _ := issuing(t)
	r.must(record.Command{Retire: &record.Retire{Name: "laptop"}})
	want(t, r.credentials()[:1], "old")
}
