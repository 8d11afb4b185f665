package main

import "testing"

// journal/bugs/page-offers-remote-holder.md
func TestThePageOffersNoRemoteHolderToContinueOn(t *testing.T) {
	_, pi, _ := withRemote(t)
	b := newBrowser(t)
	b.open(link(t, pi.dir))
	b.sees("#verdict", "Carrying on without laptop")
	b.await("document.querySelectorAll('.member:not(.away)').length == 3")
	pi.kill()
	b.sees("#verdict", "Continue on server")
	if offers := b.eval("[...document.querySelectorAll('#verdict button')].map((e) => e.textContent)"); offers != "Continue on server" {
		t.Errorf("the page offers: %s", offers)
	}
}
