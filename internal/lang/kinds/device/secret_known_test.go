package device

import (
	"net/url"
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/known"
)

// See journal/bugs/url-secret-answer.md.
func TestAKeyOfPlainWordsIsHiddenBesideAnotherKey(t *testing.T) {
	if t.Parallel(); known.Bug(t, "the answer still has purple-kitchen") {
		return
	}
	address := &url.URL{Scheme: "https", Host: "push.example", Path: "/purple-kitchen", RawQuery: "key=hunter2"}
	s := knowing(t, address.String())
	s.AddURL(address)
	if got := string(s.Masked([]byte("purple-kitchen"))); got != mask {
		t.Errorf("the answer still has %s", got)
	}
}
