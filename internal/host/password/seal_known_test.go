package password

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/lab/known"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/stolen-broker-host-allows-guesses.md.
func TestAHostsFolderAllowsNoQuickGuessAtAPassword(t *testing.T) {
	if known.Bug(t, "confirm a guess") {
		return
	}
	identity, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	testkit.Must(t, err)
	key, user, secret := KeyOf(identity), &record.BrokerUser{Name: "lamp", Stamp: []byte("a stamp of 16 bytes")}, []byte("hunter2")
	user.Seals = Readers{tag(key.Public()): string(key.Public())}.Seal(user, Quick(user, secret))
	const cheap = 128
	if opened := KeyOf(identity).Open(user); opened != nil && bytes.HasPrefix(stretch(secret, user.Stamp, cheap), opened) {
		t.Errorf("with the host's key, %d rounds confirm a guess", cheap)
	}
}
