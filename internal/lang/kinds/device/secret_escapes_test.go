package device

import (
	"net/url"
	"testing"
)

func TestTheFragmentOfASecretURLHidesNothing(t *testing.T) {
	t.Parallel()
	address := &url.URL{Scheme: "https", Host: "push.example", RawQuery: "key=hunter2", Fragment: "kitchen"}
	s := knowing(t, address.String())
	s.AddURL(address)
	if got := string(s.Masked([]byte("smoke in the kitchen hunter2"))); got != "smoke in the kitchen [secret]" {
		t.Errorf("the answer is %s", got)
	}
}

func TestASecretIsHiddenInAURLInsideAURL(t *testing.T) {
	t.Parallel()
	for _, secret := range []string{"a/b+c=def", "élan vital", "ends in %", "%41 and %2541", "door🔑", "4711", "owl"} {
		for _, escape := range []func(string) string{url.QueryEscape, url.PathEscape} {
			before, spelt, after := "100%/", secret, "/%"
			for range 3 {
				before, spelt, after = escape(before), escape(spelt), escape(after)
				answer, want := "%"+before+spelt+after+before+spelt+"%", "%"+before+mask+after+before+mask+"%"
				if got := string(knowing(t, secret).Masked([]byte(answer))); got != want {
					t.Errorf("%s became %s", answer, got)
				}
			}
		}
	}
}
