package mosquitto

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/client/protocol"
	"github.com/hearthnet/bodyline/internal/host/password"
)

func TestAMistakeNamesItsLineAndNoPassword(t *testing.T) {
	good := "a:" + password.New(nil) + "\n"
	for text, want := range map[string]string{
		"# users\n\nlamp:secret": "3: the password is not hashed", "secret": "1: want NAME:HASH", good + good: `2: "a" is also on line 1`,
		good[:40]: "1: the hash is damaged", "a:$2y$10$secret": "1: the hash is of no kind",
	} {
		if _, err := ParsePasswords(text); err == nil || !strings.HasPrefix(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q gave %v", text, err)
		}
	}
	for text, want := range map[string]string{"user": "1: want", "\ntopic": "2: want", "group a": "1: want", "topic see a": "1: the access", "pattern a/#/b": `1: "a/#/b" is not`} {
		if _, err := ParseACL(text); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func FuzzPasswords(f *testing.F) {
	f.Add("\ufeff# users\r\nlamp : " + password.New(nil) + "\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		users, _ := ParsePasswords(text)
		for _, user := range users {
			if _, err := password.Parse(user.Hash); err != nil || user.Name == "" {
				t.Fatalf("got %+v", user)
			}
		}
	})
}

func FuzzACL(f *testing.F) {
	f.Add("topic read a/#\nuser lamp\ntopic deny a/b c\npattern write %u/%c/+\n")
	f.Fuzz(func(t *testing.T, text string) {
		acl, err := ParseACL(text)
		if err != nil {
			return
		}
		users, _, _ := acl.Apply([]protocol.MQTTUser{{Name: "lamp"}})
		for _, user := range users {
			if len(user.Rules) == 0 {
				t.Fatalf("%q may use every topic", user.Name)
			}
			for _, rule := range user.Rules {
				if err := CheckRule(rule); err != nil {
					t.Fatal(err)
				}
			}
		}
	})
}
