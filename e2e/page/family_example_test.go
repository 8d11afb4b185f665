package page

import (
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestTheExampleHousesPageWorksThroughALostLeader(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	k := Up(t, t.TempDir(), "../../examples/house/program.hcl")
	dir := k.Dir("host5")
	leader := Await(t, dir, "three holders", func(s bodyline.Status) bool { return s.Survives == 1 }).Leader
	b.TouchPhone()
	b.Open(HomeLink(t, dir, "--for", "phone"))
	b.Sees(InTile("target", ".big"), "20.5 °C")
	b.Touch(InTile("away", "button"))
	ComesToStand(t, dir, "away", "true")

	k.Signal(syscall.SIGKILL, leader)
	b.Enter(InTile("target", "input"), kb.ArrowRight)
	ComesToStand(t, dir, "target", "21")
	Await(t, dir, "another leader", func(s bodyline.Status) bool { return s.Leader != "" && s.Leader != leader })
	b.Await("!document.querySelector('.sending, .failure, .stale')")
	b.Sees(InTile("away", ".big"), "Yes")
	time.Sleep(bounce)
	b.Touch(InTile("away", "button"))
	ComesToStand(t, dir, "away", "false")
	b.Sees(InTile("away", ".big"), "No")
	b.Photograph("house")
}
