package page

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/screen-shows-what-is-hidden.md.
func TestAScreenGetsNoDisplayOfWhatIsHiddenFromIt(t *testing.T) {
	onEachDevice(t, `
input "alarm" { type = string }
input "bell" { type = string }
map "worded" {
  from = alarm
  to   = "Alarm: ${value}"
}
display "panel" { from = alarm }
display "banner" { from = worded }
display "for_all" { from = worded }
display "door" { from = bell }
tile "alarm" { seen_by = ["mum"] }
tile "for_all" {}`, func(t *testing.T, b *Tab, dir string) {
		b.Open(HomeLink(t, dir, "--for", "kid", "--screen"))
		b.Sees("[data-display=door]", "Door")
		Expect(t, 0, "saved", `"cellar"`, "send", "alarm", "--dir", dir)
		b.Sees("[data-display=for_all]", "cellar")
		if held := b.Eval("[...document.querySelectorAll('[data-display]')].map((e) => e.dataset.display).sort()"); held != "door,for_all" {
			t.Fatalf("the child's screen has %s", held)
		}
		b.Open(HomeLink(t, dir, "--for", "mum", "--screen"))
		b.Sees("[data-display=panel] li:not(.again, .earlier)", "cellar")
	})
}

// See journal/bugs/sign-out-needs-its-host.md, also for the next.
func TestSigningOutWorksAfterThePagesOwnHostIsLost(t *testing.T) {
	testkit.Long(t)
	a, other, _ := HoldersWithSums(t)
	a.Deploy(Read(t, Sums) + controls)
	b := NewBrowser(t)
	b.TouchPhone()
	b.Open(HomeLink(t, other.Dir, "--for", "guest"))
	b.Sees(InTile("target", ".big"), "20.5")
	other.Kill()
	a.Await("a Body without it", func(s bodyline.Status) bool { return s.Settled && !s.Members[1].Up })
	a.Send("target", "17")
	b.Sees(InTile("target", ".big"), "17")
	b.Eval("window.confirm = () => true")
	b.Touch("#sign-out")
	Eventually(t, "the revocation", func() bool { return !strings.Contains(a.Do("token", "list"), "page:guest") })
}

func TestRevokingANameVoidsItsUnusedLinkAtAnyHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi, laptop := WithLaptop(t)
	pi.Deploy(controls)
	like, link := Issue(t, laptop.Dir, "watch"), HomeLink(t, laptop.Dir, "--for", "guest")
	Expect(t, 0, "Nobody is signed in as page:guest", "", "token", "revoke", "page:guest", "--dir", pi.Dir)
	WithPass(t, like, link).Expect("POST /v1/page/login", "", 401, "has been revoked")
	SignedIn(t, like, HomeLink(t, laptop.Dir, "--for", "guest")).Expect("GET /v1/page/now", "", 200, "")
}
