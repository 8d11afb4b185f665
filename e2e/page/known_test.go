package page

import (
	"strings"
	"testing"
	"time"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/known"
)

// Each of these has the name of its file in journal/bugs.
func TestKnownFaultsOfThePage(t *testing.T) {
	t.Parallel()
	const door = `input "bell" { type = int }; display "door" { from = bell }`
	screen := func(t *testing.T, dir string) *Tab {
		b := NewBrowser(t)
		b.TouchTablet()
		b.Open(HomeLink(t, dir, "--for", "hall", "--screen"))
		b.Sees("[data-display=door]", "Door")
		return b
	}
	ring := func(t *testing.T, dir string) { Expect(t, 0, "saved", "41", "send", "bell", "--dir", dir) }
	for _, c := range []struct {
		name, failure, program string
		shows                  func(t *testing.T, dir string) bool
	}{
		{"burst-to-a-screen-is-dropped", "an open screen missed values", door, func(t *testing.T, dir string) bool {
			b := screen(t, dir)
			b.Eval(`window.missed = false, new MutationObserver(() => (missed ||= document.body.textContent.includes("not kept"))).observe(document.body, { childList: true, subtree: true })`)
			Expect(t, 0, "saved", Numbers(1, 1000), "send", "bell", "--dir", dir)
			awaitShown(t, dir, "door", 1000)
			return b.Eval("missed") == "true"
		}},
		{"burst-to-a-screen-is-dropped, unreported", "losses leaves out what no screen showed", door, func(t *testing.T, dir string) bool {
			Expect(t, 0, "saved", Numbers(1, 30), "send", "bell", "--dir", dir)
			screen(t, dir)
			awaitShown(t, dir, "door", 30)
			return !strings.Contains(Succeed(t, "losses", "--dir", dir), "door")
		}},
		{"screen-lacks-the-time-of-a-ring, shown earlier", "the ring has no time", door, func(t *testing.T, dir string) bool {
			ring(t, dir)
			Values(t, dir, "door", "41")
			b := screen(t, dir)
			b.Sees("[data-display=door] li", "41")
			return !strings.Contains(b.Eval("document.querySelector('[data-display=door] .remarks').textContent"), ":")
		}},
		{"screen-lacks-the-time-of-a-ring, before pairing", "the ring has the time of pairing", door, func(t *testing.T, dir string) bool {
			Succeed(t, "offer", "--drop", "display", "--dir", dir)
			Eventually(t, "no host for the display", func() bool { return strings.Contains(Succeed(t, "why", "door", "--dir", dir), "does not run") })
			ring(t, dir)
			rung := time.Now()
			s, err := openScreen(SignedIn(t, Issue(t, dir, "watch"), HomeLink(t, dir, "--for", "hall", "--screen")))
			Must(t, err)
			defer s.close()
			s.expect(`"41"`)
			line := Decode[struct{ Values []struct{ Time int64 } }](t, s.lines.Text())[0]
			return line.Values[0].Time > rung.UnixMilli()
		}},
		{"picture-of-several-sources-is-not-kept", "the tile has no picture", `input "a" { type = bytes }; input "b" { type = bytes }; display "door" { from = [a, b] }; tile "door" {}`, func(t *testing.T, dir string) bool {
			sendPicture(t, dir, "a", noise(8))
			Succeed(t, "recv", "door", "--count", "1", "--dir", dir)
			b := screen(t, dir)
			b.Await("document.querySelector('.frame img')?.naturalWidth || document.querySelector('.frame')?.textContent.includes('not kept')")
			return b.Eval("document.querySelector('.frame img').naturalWidth") == "0"
		}},
		{"misspelt-screen-or-person-deploys", "the deploy says nothing of the names", door, func(t *testing.T, dir string) bool {
			SignedIn(t, Issue(t, dir, "watch"), HomeLink(t, dir, "--for", "mum", "--offer", "kitchen"))
			r := Attempt(t, "", "deploy", Write(t, "slips.hcl", lines(`input "bell" { type = int }; display "door" {; from = bell; prefer = ["kichen"];}; tile "bell" { seen_by = ["Mum"] }`)), "--dir", dir)
			return !strings.Contains(r.Stdout+r.Stderr, "kichen") || !strings.Contains(r.Stdout+r.Stderr, "Mum")
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			if known.Bug(t, c.failure) {
				return
			}
			dir, _ := Alone(t)
			Redeploy(t, dir, lines(c.program))
			if c.shows(t, dir) {
				t.Error(c.failure)
			}
		})
	}
}
