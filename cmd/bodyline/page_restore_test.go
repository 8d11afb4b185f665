package main

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"
)

// See journal/bugs/page-cannot-continue-after-restore.md.
func TestAPageThatOutlivedARestoreContinuesOnAnotherHost(t *testing.T) {
	t.Parallel()
	b, old := newBrowser(t), newDevice(t, "old").found("storage")
	b.open(link(t, old.dir))
	b.sees("#subtitle", "seen from old")
	file, heir := filepath.Join(t.TempDir(), "backup"), newDevice(t, "heir")
	old.do("backup", file)
	old.kill()
	heir.listen = old.listen
	heir.do("recover", file, "--keep-devices", "--name", "heir", "--listen", heir.listen)
	newDevice(t, "spare").join(heir.run(), "storage").awaitUp("heir", "spare")
	b.await("document.querySelectorAll('.member:not(.away)').length == 2")
	heir.kill()
	b.sees("#verdict", "Continue on spare")
	opened := chromedp.WaitNewTarget(b.ctx, func(info *target.Info) bool { return info.URL != "" })
	b.do(chromedp.Click("#verdict button"))
	select {
	case id := <-opened:
		newTab(t, b.ctx, chromedp.WithTargetID(id)).sees("#subtitle", "seen from spare")
	case <-time.After(time.Minute):
		t.Fatal("no tab opened")
	}
}
