package device

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/component"
)

// echoingSite has secrets that equal their names.
type echoingSite struct{ component.Site }

func (echoingSite) Secret(name string) (string, error) { return name, nil }

func TestASecretIsHiddenInNestedJSONButItsWordsAreNot(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ secret, answer, want string }{
		{"q8Zr/Lw0+x", `"{\"key\":\"q8Zr\\/Lw0\\u002bx\"}"`, `"{\"key\":\"[secret]\"}"`},
		{"purple kitchen", "kitchen, purple kitchen", "kitchen, [secret]"},
		{"Bearer kitchen", "kitchen", "[secret]"},
		{"SSWS 00aB3xYz", "00aB3xYz", "[secret]"},
	} {
		s := Secrets{Site: echoingSite{}}
		if _, err := s.Get(c.secret); err != nil {
			t.Fatal(err)
		}
		if got := s.Message([]byte(c.answer)).Payload; got != c.want {
			t.Errorf("with %q, got %s, want %s", c.secret, got, c.want)
		}
	}
}

func TestAShortSecretOrPINIsHiddenButSpoilsNoReading(t *testing.T) {
	t.Parallel()
	const unchanged = ""
	for _, c := range []struct{ secret, answer, want string }{
		{"000000", `{"volts":230.400000,"export":0.000000,"wh":1000000,"at":"20260714T000000Z"}`, unchanged},
		{"0000", `2026-07-14 04:30:00 +0000, 10000, 1.0000e3`, unchanged},
		{"2026", `2026-07-14 and 14.07.2026`, unchanged},
		{"1234", `[-1234,1234.5,0.1234,51234]`, unchanged},
		{"4711", `unlocked with 4711.`, `unlocked with [secret].`},
		{"4711", `user1:4711,4711 pin4711 door2-4711`, `user1:[secret],[secret] pin[secret] door2-[secret]`},
		{"471108", `{"say":"\"471108","pin":471108,"volts":230}`, `{"say":"\"[secret]","pin":"[secret]","volts":230}`},
		{"471108", `pin%20471108 pin\u0020471108`, `pin%20[secret] pin\u0020[secret]`},
		{"pass", `passage bypass`, unchanged},
		{"pass", `"pass", "a\npass", u%3Apass`, `"[secret]", "a\n[secret]", u%3A[secret]`},
		{"admin", `{"admin":true}`, unchanged},
		{"ab", "\xff\x00ab\x01", unchanged},
	} {
		s := Secrets{Site: echoingSite{}, Public: "[admin] bool"}
		if _, err := s.Get(c.secret); err != nil {
			t.Fatal(err)
		}
		if got, want := string(s.Message([]byte(c.answer)).Data()), cmp.Or(c.want, c.answer); got != want {
			t.Errorf("with %q, got %s, want %s", c.secret, got, want)
		}
	}
}

func FuzzHidingAPINKeepsJSONValid(f *testing.F) {
	f.Add(`{"a":[1234,-1234,1e1234,1e-1234,0.1234],"b":"\u1234\\","1234":1234}`, uint16(1234))
	f.Fuzz(func(t *testing.T, answer string, pin uint16) {
		s := Secrets{known: []string{fmt.Sprintf("%04d", pin)}}
		if got := s.Message([]byte(answer)).Data(); json.Valid([]byte(answer)) && strings.ContainsAny(answer[:1], "[{") && !json.Valid(got) {
			t.Fatalf("%s became %s", answer, got)
		}
	})
}
