package mosquitto

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/internal/host/password"
)

func TestAMistakeNamesItsLineAndNoPassword(t *testing.T) {
	good := "a:" + password.New(nil) + "\n"
	for text, want := range map[string]string{
		"# users\n\nlamp:secret": "3: the password is not hashed", "secret": "1: want NAME:HASH", "# users\r" + good: "1: a line ends in CR",
		good[:40]: "1: the hash is damaged", "a:$2y$10$secret": "1: the hash is of no kind",
	} {
		if _, _, err := ParsePasswords(text); err == nil || !strings.HasPrefix(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q gave %v", text, err)
		}
	}
	for text, want := range map[string]string{"# rules\rtopic a\r": "1: a line ends in CR", "user": "1: want", "\ntopic": "2: want", "group a": "1: want", "topic see a": "1: the access", "pattern a/#/b": `1: "a/#/b" is not`} {
		if _, _, err := ParseACL(text); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func TestLinesWithoutEffectInMosquittoArePassedOverWithARemark(t *testing.T) {
	first, last := password.New([]byte("one")), password.New([]byte("two"))
	users, remarks, err := ParsePasswords("a:" + first + "\nsecret\nb:\na:" + last + "\na\n")
	if err != nil || len(users) != 1 || users[0].Hash != last {
		t.Errorf("got %+v, %v", users, err)
	}
	if got := strings.Join(remarks, "; "); got != `2: want NAME:HASH; 3: want NAME:HASH; 1: "a" is also on line 4; 5: want NAME:HASH` {
		t.Errorf("it remarks %s", got)
	}
	acl, remarks, err := ParseACL("user a\ntopic read $share/loggers/#\ntopic write home/#\n")
	if err != nil || len(remarks) != 1 || !strings.HasPrefix(remarks[0], "2: ") {
		t.Fatalf("got %q, %v", remarks, err)
	}
	if rules := acl.rules("a"); len(rules) != 1 || rules[0].Topic != "home/#" {
		t.Errorf("the rules are %+v", rules)
	}
}

func FuzzPasswords(f *testing.F) {
	f.Add("\ufeff# users\r\nlamp : " + password.New(nil) + "\r\n")
	f.Fuzz(func(t *testing.T, text string) {
		users, _, _ := ParsePasswords(text)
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
		acl, _, err := ParseACL(text)
		if err != nil {
			return
		}
		users, _, _ := acl.Apply([]api.MQTTUser{{Name: "lamp"}})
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
