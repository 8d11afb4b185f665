package page

import (
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/page-offers-remote-holder.md
func TestThePageOffersNoRemoteHolderToContinueOn(t *testing.T) {
	testkit.Long(t)
	_, pi, _ := WithRemote(t)
	b := NewBrowser(t)
	b.Open(Link(t, pi.Dir))
	b.Sees("#verdict", "Carrying on without laptop")
	b.Await("document.querySelectorAll('.member:not(.away)').length == 3")
	pi.Kill()
	b.Sees("#verdict", "Continue on server")
	if offers := b.Eval("[...document.querySelectorAll('#verdict button')].map((e) => e.textContent)"); offers != "Continue on server" {
		t.Errorf("the page offers: %s", offers)
	}
}
