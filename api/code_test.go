package api

import (
	"reflect"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

var testInvite = Invite{Body: ident.Sum([]byte("b")), Inviter: ident.Sum([]byte("k")), Secret: make([]byte, secretBytes), Addrs: []string{"pi:1", "[::1]:2"}}

func TestAnInviteSurvivesFoldingButNoSlip(t *testing.T) {
	code := testInvite.Code()
	if got, err := ParseInvite(" " + code[:40] + "\r\n" + code[40:] + "\n"); err != nil || !reflect.DeepEqual(got, testInvite) {
		t.Fatalf("got %+v, %v", got, err)
	}
	for i := range code {
		other := "A"
		if code[i] == 'A' {
			other = "B"
		}
		for _, slip := range []string{code[:i], code[:i] + other + code[i+1:]} {
			if _, err := ParseInvite(slip); err == nil {
				t.Errorf("accepted %s", slip)
			}
		}
	}
	if _, err := ParseBearer(code); err == nil {
		t.Error("took an invite for a token")
	}
}

func FuzzCodes(f *testing.F) {
	f.Add(testInvite.Code())
	f.Add(Bearer{Secret: make([]byte, secretBytes)}.Token())
	f.Fuzz(func(t *testing.T, text string) {
		invite, inviteErr := ParseInvite(text)
		bearer, bearerErr := ParseBearer(text)
		if inviteErr == nil && len(invite.Secret) != secretBytes || bearerErr == nil && len(bearer.Secret) != secretBytes {
			t.Fatal("accepted a secret of the wrong size")
		}
	})
}
