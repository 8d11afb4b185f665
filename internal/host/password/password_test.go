package password

import "testing"

const argon = "$argon2id$v=19$m=256,t=2,p=1$c29tZXNhbHQ$nf65EOgLrQMR/uIPnA4rEsF5h7TKyQwu9U1bMCHGi/4"

func TestOnlyThePasswordMatchesItsHash(t *testing.T) {
	for text, slow := range map[string]bool{New([]byte("password")): false, argon: true} {
		hash, err := Parse(text)
		if err != nil || hash.Slow != slow || !hash.Matches([]byte("password")) || hash.Matches([]byte("passwore")) || hash.Matches(nil) {
			t.Errorf("%s gave %+v and %v", text, hash, err)
		}
	}
}

func TestAHashCannotAskForEndlessWork(t *testing.T) {
	sum := "$c29tZXNhbHQ$nf65EOgLrQMR/uIPnA4rEsF5h7TKyQwu9U1bMCHGi/4"
	for _, text := range []string{"$7$2000000000" + New(nil)[6:], "$argon2id$v=19$m=4000000,t=1,p=1" + sum, "$argon2id$v=19$m=8,t=9999,p=1" + sum, "$argon2id$v=19$m=8,t=1,p=0" + sum} {
		if _, err := Parse(text); err == nil {
			t.Errorf("%s was taken", text)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(argon)
	f.Add(New([]byte("a")))
	f.Add("$6" + New(nil)[6:])
	f.Fuzz(func(t *testing.T, text string) {
		if hash, err := Parse(text); err == nil && hash.Matches([]byte("no seed has this password")) {
			t.Fatalf("%q matches a stranger's password", text)
		}
	})
}
