package device

import (
	"net/url"
	"testing"
)

func TestAKeyInAHostNameIsHidden(t *testing.T) {
	var s Secrets
	s.AddURL(&url.URL{Scheme: "https", Host: "Xk29fPq81LmZ.hooks.example"})
	if got := s.hideAll("lookup Xk29fPq81LmZ.hooks.example"); got != "lookup [secret].hooks.example" {
		t.Error(got)
	}
}
