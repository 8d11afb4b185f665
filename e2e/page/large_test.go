package page

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestThePageShowsASmallValueRightAfterALargeOne(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	b := NewBrowser(t)
	dir := filepath.Join(t.TempDir(), "one")
	Succeed(t, "init", "--dir", dir, "--offer", "storage,display", "--listen", "127.0.0.1:0")
	RunHost(t, dir)
	Succeed(t, "deploy", "--dir", dir, Write(t, "wall.hcl", "input \"words\" { type = string }\ndisplay \"wall\" { from = words }\n"))
	client, err := bodyline.Connect(bodyline.Options{Dir: dir})
	Must(t, err)
	defer client.Close()
	sender, err := client.Sender(t.Context(), "words", bodyline.SenderOptions{Timeout: time.Minute})
	Must(t, err)
	b.Open(Link(t, dir))
	sender.Send(strings.Repeat("a", 15<<20)) // At a tile's pace, its bytes would take two minutes.
	b.Sees(".tile", "(a value of 15 MiB)")
	sender.Send("supper")
	b.Sees(".tile .value", "supper")
}
