package password

import (
	"bytes"
	"encoding/base64"
	"testing"

	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// salted ends a hash of "password" as Mosquitto 2.0 writes it.
var salted = "$c29tZXNhbHQ=$" + base64.StdEncoding.EncodeToString(stretch([]byte("password"), []byte("somesalt"), 101))

const argon = "$argon2id$v=19$m=256,t=2,p=1$c29tZXNhbHQ$nf65EOgLrQMR/uIPnA4rEsF5h7TKyQwu9U1bMCHGi/4"

func TestOnlyThePasswordMatchesItsHash(t *testing.T) {
	for text, slow := range map[string]bool{New([]byte("password")): true, "$7$101" + salted: false, argon: true} {
		hash, err := Parse(text)
		if err != nil || hash.Slow != slow || !hash.Matches([]byte("password")) || hash.Matches([]byte("passwore")) || hash.Matches(nil) {
			t.Errorf("%s gave %+v and %v", text, hash, err)
		}
	}
}

func TestAHashCannotAskForEndlessWork(t *testing.T) {
	sum := "$c29tZXNhbHQ$nf65EOgLrQMR/uIPnA4rEsF5h7TKyQwu9U1bMCHGi/4"
	for _, text := range []string{"$7$2000000000" + salted, "$argon2id$v=19$m=4000000,t=1,p=1" + sum, "$argon2id$v=19$m=8,t=9999,p=1" + sum, "$argon2id$v=19$m=8,t=1,p=0" + sum} {
		if _, err := Parse(text); err == nil {
			t.Errorf("%s was taken", text)
		}
	}
}

func TestOnlyHostsThatServeAtHomeCanOpenASealAndOnlyForItsPassword(t *testing.T) {
	var keys [3]Key
	for i := range keys {
		keys[i] = NewKey()
	}
	home, remote, stranger := keys[0], keys[1], keys[2]
	readers := ReadersIn(&view.View{Members: []view.Member{{MQTTKey: home.Public()}, {MQTTKey: remote.Public(), Remote: true}, {}}})
	user := &record.BrokerUser{Stamp: []byte("first stamp!")}
	quick := Quick(user, []byte("glow"))
	if user.Seals = readers.Seal(user, quick); !readers.Have(user) || !bytes.Equal(home.Open(user), quick) {
		t.Fatalf("the host at home cannot open %v", user.Seals)
	}
	if remote.Open(user) != nil || stranger.Open(user) != nil {
		t.Error("another host has opened a seal")
	}
	if user.Stamp = []byte("second stamp"); home.Open(user) != nil {
		t.Error("the old password's seal is good for the new one")
	}
}

func FuzzParse(f *testing.F) {
	f.Add(argon)
	f.Add("$7$101" + salted)
	f.Add("$6" + salted)
	f.Fuzz(func(t *testing.T, text string) {
		if hash, err := Parse(text); err == nil && hash.Matches([]byte("no seed has this password")) {
			t.Fatalf("%q matches a stranger's password", text)
		}
	})
}

func TestAWrappedHashTakesTheSamePasswordAndIsWrappedOnce(t *testing.T) {
	for _, bare := range []string{"$7$101" + salted, argon} {
		wrapped, err := Wrap(bare)
		if err != nil {
			t.Fatal(err)
		}
		hash, err := Parse(wrapped)
		if err != nil || !hash.Slow || !hash.Matches([]byte("password")) || hash.Matches([]byte("passwore")) {
			t.Errorf("%s gave %+v and %v", wrapped, hash, err)
		}
		if again, _ := Wrap(wrapped); again != wrapped {
			t.Errorf("%s was wrapped again", wrapped)
		}
		if _, err := Parse(wrappedPrefix + wrapped); err == nil {
			t.Error("a hash was taken in two wrappings")
		}
	}
}
