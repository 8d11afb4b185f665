package judge

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

func TestAMemberIsInQuestionUnlessItsInviteLeadsElsewhere(t *testing.T) {
	const retired, owner, stolen, gone, guest = 1, 2, 3, 4, 5
	tokenOf := func(id byte) view.Issuer { return view.Issuer{Token: ident.Hash{id}} }
	for name, c := range map[string]struct {
		inviter    view.Issuer
		questioned bool
	}{
		"the owner":                            {view.Issuer{Member: owner}, false},
		"the owner's token":                    {tokenOf(owner), false},
		"a founder that has retired":           {view.Issuer{Member: retired}, false},
		"nobody on record":                     {view.Issuer{}, false},
		"the stolen device":                    {view.Issuer{Member: stolen}, true},
		"its token":                            {tokenOf(stolen), true},
		"a later member that has been removed": {view.Issuer{Member: gone}, true},
		"a token that has been revoked":        {tokenOf(gone), true},
		"a token that it has taken over":       {tokenOf(guest), true},
	} {
		v := &view.View{Members: []view.Member{{ID: owner}, {ID: stolen}, {ID: guest, Inviter: c.inviter}}}
		for _, m := range v.Members {
			v.Tokens = append(v.Tokens, view.Token{Secret: tokenOf(byte(m.ID)).Token, Issuer: view.Issuer{Member: m.ID}})
		}
		if questionInvitees(v, stolen, &record.Question{Asker: owner}); v.Member(guest).Unconfirmed != c.questioned {
			t.Errorf("let in by %s, it should be in question: %v", name, c.questioned)
		}
	}
}
