package main

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestThePageSaysWhatStopsWithEachHost(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	siren := httptest.NewServer(http.NotFoundHandler())
	defer siren.Close()
	server, _, board := fragileHome(t, siren.URL)
	server.do("set", "address", "local")
	b.open(link(t, board.dir))
	b.sees("#verdict", "But some work would stop with server or pi")
	b.sees("#stops", `this host has no secret named "ntfy-url"`)
	b.sees("#address", ".local")
	b.look("stops")
}

// tryToVouch goes round the page's form, and returns what the host says.
func (b *tab) tryToVouch() string {
	b.eval(`import("/page/session.js").then(({ call }) => call("/v1/page/vouch", { method: "POST" })).then(() => "done", (error) => error.message).then((said) => (window.said = said))`)
	b.await("window.said")
	return b.eval("said")
}

func TestAnOwnerEndsTheWaitAfterAPowerCutFromAPhone(t *testing.T) {
	server, pi, _ := nightfall(t)
	owner := newBrowser(t)
	guest := newTab(t, owner.ctx, chromedp.WithNewBrowserContext())
	owner.open(link(t, server.dir, "--role", "owner"))
	owner.sees("#verdict", "Carrying on without laptop")
	guest.open(link(t, server.dir))
	guest.sees("#verdict", "Carrying on without laptop")

	killTogether(server, pi)
	server.reboot()
	pi.reboot().await("a wait", waitsFor("laptop"))
	guest.sees("#vouch", "not signed in as one")
	guest.look("wait-guest")
	if said := guest.tryToVouch(); said != "this token's role is use, and that takes owner" {
		t.Errorf("to a guest's vouch, the host says %q", said)
	}

	owner.open(owner.eval("location.href"))
	owner.sees("#verdict", "Waiting for laptop after a restart")
	owner.look("wait")
	owner.phone()
	owner.await(`document.querySelector("#vouch button").disabled`)
	owner.click("#vouch input")
	owner.click("#vouch button")
	owner.sees("#verdict", "Carrying on without laptop")
	sendNumbers(t, pi.dir, 4, 6)
	receiveSums(t, server.dir, 1, 6)
}

func TestALinkFromDuringTheWaitVouchesAndThePageAsksAboutTheKeeper(t *testing.T) {
	server, pi, laptop := nightfall(t)
	b := newBrowser(t)
	pi.shutDown()
	server.kill()
	laptop.run()
	pi.reboot().await("a wait", waitsFor("server"))
	b.open(link(t, pi.dir))
	b.sees("#vouch", "not signed in as one")
	if said := b.tryToVouch(); said == "done" {
		t.Error("a visitor with a link for use has vouched")
	}

	b.open(link(t, pi.dir, "--role", "owner"))
	b.sees("#vouch", "server is switched off or has restarted")
	b.look("wait-keeper")
	b.phone()
	b.click("#vouch label:nth-of-type(1) input")
	b.await(`document.querySelector("#vouch button").disabled`)
	b.click("#vouch label:nth-of-type(2) input")
	b.click("#vouch button")
	b.sees("#verdict", "Carrying on without server")
	receiveSums(t, pi.dir, 1, 3)
}
