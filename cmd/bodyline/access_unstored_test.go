package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
)

func TestARevokedTokenCannotVouchAtMembersThatHaveOnlyLoggedThat(t *testing.T) {
	a, b, c := holdersWithSums(t)
	stolen := issue(t, a.dir, "owner")
	a.kill()
	b.await("a plan without a", func(s bodyline.Status) bool { return s.Majority && s.Leader != "" && s.Leader != "a" })
	c.do("label", "stored=yes")
	views, earlier := filepath.Join(c.dir, hostdir.IdentityFolder, hostdir.BodiesFolder), filepath.Join(t.TempDir(), "views")
	eventually(t, "a copy of c's View", func() bool { return os.RemoveAll(earlier) == nil && os.CopyFS(earlier, os.DirFS(views)) == nil })
	b.do("token", "revoke", "owner")
	killTogether(b, c)
	// That is c's folder if it dies between syncing the entry and storing its View.
	must(t, os.RemoveAll(views))
	must(t, os.Rename(earlier, views))

	c.run()
	waits := func(s bodyline.Status) bool {
		return strings.HasPrefix(s.Reason, "a rebooted, so the Body waits for b")
	}
	a.reboot().await("a wait", waits)
	expect(t, 1, "revoked", "", "vouch", "--token", stolen.token, "--addr", stolen.host.Addrs[0])
	a.await("the same wait", waits)
	a.do("vouch")
	a.await("a majority", hasMajority)
}
