package page

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/chromedp/chromedp"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestThePageSaysWhatStopsWithEachHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	siren := httptest.NewServer(http.NotFoundHandler())
	defer siren.Close()
	server, _, board := FragileHome(t, siren.URL)
	server.Do("set", "address", "local")
	b.Open(Link(t, board.Dir))
	b.Sees("#verdict", "But some work would stop with server or pi")
	b.Sees("#stops", `this host has no secret named "ntfy-url"`)
	b.Sees("#stops", "Give a second host what that needs")
	b.Sees("#address", ".local")
	b.Look("stops")
	b.Eval(`import("/page/stops.js").then(({ showStops }) => {
		showStops({ members: [{ name: "pi", stops: { components: [{ names: [..."abcdefghij"], why: "" }] } }] });
		window.folded = document.querySelector("#stops details").textContent;
	})`)
	b.Await("window.folded == 'and 2 morei, j'")
}

func TestAnOwnerEndsTheWaitAfterAPowerCutFromAPhone(t *testing.T) {
	testkit.Long(t)
	server, pi, _ := Nightfall(t)
	owner := NewBrowser(t)
	guest := NewTab(t, owner.Ctx, chromedp.WithNewBrowserContext())
	owner.Open(Link(t, server.Dir, "--role", "owner"))
	owner.Sees("#verdict", "Carrying on without laptop")
	guest.Open(Link(t, server.Dir))
	guest.Sees("#verdict", "Carrying on without laptop")

	KillTogether(server, pi)
	server.Reboot()
	pi.Reboot().Await("a wait", WaitsFor("laptop"))
	guest.Sees("#vouch", "not signed in as one")
	guest.Look("wait-guest")
	if said := guest.TryToVouch(); said != "this token's role is use, and that takes owner" {
		t.Errorf("to a guest's vouch, the host says %q", said)
	}

	owner.Open(owner.Eval("location.href"))
	owner.Sees("#verdict", "Waiting for laptop after a restart")
	owner.Look("wait")
	owner.Phone()
	owner.Await(`document.querySelector("#vouch button").disabled`)
	owner.Click("#vouch input")
	owner.Click("#vouch button")
	owner.Sees("#verdict", "Carrying on without laptop")
	SendNumbers(t, pi.Dir, 4, 6)
	ReceiveSums(t, server.Dir, 1, 6)
}

func TestALinkFromDuringTheWaitVouchesAndThePageAsksAboutTheKeeper(t *testing.T) {
	testkit.Long(t)
	server, pi, laptop := Nightfall(t)
	b := NewBrowser(t)
	pi.ShutDown()
	server.Kill()
	laptop.Run()
	pi.Reboot().Await("a wait", WaitsFor("server"))
	b.Open(Link(t, pi.Dir))
	b.Sees("#vouch", "not signed in as one")
	if said := b.TryToVouch(); said == "done" {
		t.Error("a visitor with a link for use has vouched")
	}

	b.Open(Link(t, pi.Dir, "--role", "owner"))
	b.Sees("#vouch", "server is switched off or has restarted")
	b.Look("wait-keeper")
	b.Phone()
	b.Click("#vouch label:nth-of-type(1) input")
	b.Await(`document.querySelector("#vouch button").disabled`)
	b.Click("#vouch label:nth-of-type(2) input")
	b.Click("#vouch button")
	b.Sees("#verdict", "Carrying on without server")
	ReceiveSums(t, pi.Dir, 1, 3)
}
