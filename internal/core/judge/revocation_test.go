package judge

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

type noUsers struct{ Storage }

func (noUsers) BrokerUsers() []record.BrokerUser { return nil }

// Each record may or may not be accepted. A credential that Outlasts them must keep its rights all the way.
func TestNoCredentialOutlastsARevocationThatWouldEndIt(t *testing.T) {
	const members, tokens = 4, 6
	random, spared := rand.New(rand.NewPCG(1, 2)), 0
	coin := func() bool { return random.IntN(2) == 0 }
	issuer := func(members, tokens int) view.Issuer {
		n := random.IntN(1 + members + tokens)
		if n <= members {
			return view.Issuer{Member: view.MemberID(n)}
		}
		return view.Issuer{Token: ident.Hash{byte(n - members)}}
	}
	for range 5000 {
		v := &view.View{}
		for i := range members {
			id := view.MemberID(i + 1)
			v.Members = append(v.Members, view.Member{ID: id, Name: string(rune('a' + i)), Key: ident.Key{byte(id)}, Inviter: issuer(i, tokens)})
			v.Plan.Hosts = append(v.Plan.Hosts, view.Host{Member: id})
		}
		for i := range tokens {
			v.Tokens = append(v.Tokens, view.Token{Secret: ident.Hash{byte(i + 1)}, Role: view.OwnerRole, Issuer: issuer(members, i)})
		}
		var pending []Revocation
		for range 1 + random.IntN(3) {
			ending := &view.Ending{Secret: v.Tokens[random.IntN(tokens)].Secret, Unnamed: coin(), Keep: coin(), Heir: issuer(members, tokens)}
			r := Revocation{End: ending}
			if coin() {
				r = Revocation{Retire: &record.Retire{Name: v.Members[random.IntN(members)].Name, Ending: ending}}
				if coin() {
					r.Retire.Question = &record.Question{Decider: 1}
				}
			}
			pending = append(pending, r)
		}
		c := view.Credential{Token: v.Tokens[random.IntN(tokens)].Secret}
		if !Outlasts(c, v, pending) {
			continue
		}
		spared++
		next := *v
		next.Members = slices.Clone(v.Members)
		for _, r := range pending {
			b := &Metadata{View: v, shelf: noUsers{}}
			switch {
			case random.IntN(4) == 0:
			case r.End != nil:
				_ = b.endIssuer(&next, view.Issuer{Token: r.End.Secret}, r.End)
			case applyRetire(&next, r.Retire) == nil:
				_ = b.endIssuer(&next, view.Issuer{Member: next.MemberByName(r.Retire.Name).ID}, r.Retire.Ending)
			}
			if !next.Admits(c) || next.Suspends(c) {
				t.Fatalf("token %d is said to outlast %s after %s", c.Token[0], wire.MustJSON(pending), wire.MustJSON(v))
			}
		}
	}
	if spared < 1500 {
		t.Errorf("only %d credentials were spared", spared)
	}
}
