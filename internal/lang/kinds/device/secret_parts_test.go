package device

import (
	"encoding/json"
	"net/url"
	"strings"
	"testing"
)

func knowing(t *testing.T, secret string) *Secrets {
	s := &Secrets{Site: echoingSite{}}
	if _, err := s.Get(secret); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestASecretWithABackslashIsHiddenAtEachDepthOfJSON(t *testing.T) {
	t.Parallel()
	for _, secret := range []string{`HOME\hunter2`, `a\\"hunter2\`} {
		answer := []byte(secret)
		for depth := range 5 {
			if got := string(knowing(t, secret).Masked(answer)); strings.Contains(got, "hunter2") || depth > 0 && !json.Valid([]byte(got)) {
				t.Errorf("at depth %d the answer is %s", depth, got)
			}
			answer, _ = json.Marshal(string(answer))
		}
	}
}

func TestAShortSecondWordOfAPasswordHidesNoReading(t *testing.T) {
	t.Parallel()
	for secret, want := range map[string]string{"Sommer 21": "21", "Monkey 21": "21", "Bearer 21": mask} {
		if got := string(knowing(t, secret).Masked([]byte("21"))); got != want {
			t.Errorf("with %q the reading is %s", secret, got)
		}
	}
}

func TestTheWordsOfASecretURLAreItsKeyIfItHasNoOther(t *testing.T) {
	t.Parallel()
	for address, want := range map[string]string{
		"https://push.example/purple-kitchen":               mask,
		"https://push.example/?topic=purple-kitchen":        mask,
		"https://push.example/purple-kitchen?key=hunter2":   "purple-kitchen",
		"https://me:hunter2@push.example/at/purple-kitchen": "purple-kitchen",
	} {
		parsed, err := url.Parse(address)
		if err != nil {
			t.Fatal(err)
		}
		s := knowing(t, address)
		s.AddURL(parsed)
		if got := string(s.Masked([]byte("purple-kitchen"))); got != want {
			t.Errorf("with %s the answer is %s", address, got)
		}
	}
}
