package device

import (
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
		if got := hide(c.answer, s.known, shortestHidden); got != c.want {
			t.Errorf("with %q, got %s, want %s", c.secret, got, c.want)
		}
	}
}
