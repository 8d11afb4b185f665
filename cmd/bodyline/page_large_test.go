package main

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
)

func TestThePageShowsASmallValueRightAfterALargeOne(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	dir := filepath.Join(t.TempDir(), "one")
	succeed(t, "init", "--dir", dir, "--offer", "storage,display", "--listen", "127.0.0.1:0")
	runHost(t, dir)
	succeed(t, "deploy", "--dir", dir, write(t, "wall.hcl", "input \"words\" { type = string }\ndisplay \"wall\" { from = words }\n"))
	client, err := bodyline.Connect(bodyline.Options{Dir: dir})
	must(t, err)
	defer client.Close()
	sender, err := client.Sender(t.Context(), "words", bodyline.SenderOptions{Timeout: time.Minute})
	must(t, err)
	b.open(link(t, dir))
	sender.Send(strings.Repeat("a", 15<<20)) // At a tile's pace, its bytes would take two minutes.
	b.sees(".tile", "(a value of 15 MiB)")
	sender.Send("supper")
	b.sees(".tile .value", "supper")
}
