package page

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/page-cannot-continue-after-restore.md.
func TestAPageThatOutlivedARestoreContinuesOnAnotherHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b, old := NewBrowser(t), NewDevice(t, "old").Found("storage")
	b.Open(Link(t, old.Dir))
	b.Sees("#subtitle", "seen from old")
	file, heir := filepath.Join(t.TempDir(), "backup"), NewDevice(t, "heir")
	old.Do("backup", file)
	old.Kill()
	heir.Listen = old.Listen
	heir.Do("recover", file, "--keep-devices", "--name", "heir", "--listen", heir.Listen)
	NewDevice(t, "spare").Join(heir.Run(), "storage").AwaitUp("heir", "spare")
	b.Await("document.querySelectorAll('.member:not(.away)').length == 2")
	heir.Kill()
	b.Sees("#verdict", "Continue on spare")
	opened := chromedp.WaitNewTarget(b.Ctx, func(info *target.Info) bool { return info.URL != "" })
	b.Do(chromedp.Click("#verdict button"))
	select {
	case id := <-opened:
		NewTab(t, b.Ctx, chromedp.WithTargetID(id)).Sees("#subtitle", "seen from spare")
	case <-time.After(time.Minute):
		t.Fatal("no tab opened")
	}
}
