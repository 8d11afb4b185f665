package access

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestARevokedTokenCannotVouchAtMembersThatHaveOnlyLoggedThat(t *testing.T) {
	testkit.Long(t)
	a, b, c := HoldersWithSums(t)
	stolen := Issue(t, a.Dir, "owner")
	waits := revokeUnseen(t, a, b, c)
	Expect(t, 1, "revoked", "", "vouch", "--token", stolen.Token, "--addr", stolen.Host.Addrs[0])
	a.Await("the same wait", waits)
	a.Do("vouch")
	a.Await("a majority", HasMajority)
}

// See journal/bugs/honest-token-cannot-vouch.md.
func TestATokenVouchesPastALoggedRevocationOfAnother(t *testing.T) {
	testkit.Long(t)
	a, b, c := HoldersWithSums(t)
	stolen, honest := Issue(t, a.Dir, "owner"), a.Confined("honest", "--role", "owner")
	child := Fetch[bodyline.Token](t, "token", "issue", "child", "--role", "owner", "--token", stolen.Token, "--addr", stolen.Host.Addrs[0])
	waits := revokeUnseen(t, a, b, c)
	Expect(t, 1, "revoked", "", "vouch", "--token", child.Token, "--addr", stolen.Host.Addrs[0])
	a.Await("the same wait", waits)
	Succeed(t, "vouch", "--token", honest.Token, "--addr", honest.Host.Addrs[0])
	a.Await("a majority", HasMajority)
}

// revokeUnseen leaves a rebooted and waiting for b, and the revocation of the token "owner" only in c's log.
func revokeUnseen(t *testing.T, a, b, c *Device) func(bodyline.Status) bool {
	a.Kill()
	b.Await("a plan without a", func(s bodyline.Status) bool { return s.Majority && s.Leader != "" && s.Leader != "a" })
	c.Do("label", "stored=yes")
	views, earlier := filepath.Join(c.Dir, hostdir.IdentityFolder, hostdir.BodiesFolder), filepath.Join(t.TempDir(), "views")
	Eventually(t, "a copy of c's View", func() bool { return os.RemoveAll(earlier) == nil && os.CopyFS(earlier, os.DirFS(views)) == nil })
	b.Do("token", "revoke", "owner")
	KillTogether(b, c)
	// That is c's folder if it dies between syncing the entry and storing its View.
	Must(t, os.RemoveAll(views))
	Must(t, os.Rename(earlier, views))

	c.Run()
	waits := func(s bodyline.Status) bool {
		return strings.HasPrefix(s.Reason, "a rebooted, so the Body waits for b")
	}
	a.Reboot().Await("a wait", waits)
	return waits
}

// See journal/bugs/revoked-token-vouches-unheard.md.
func TestARevokedTokenCannotVouchWhereItsLeaderDiedBeforeTellingTheOther(t *testing.T) {
	testkit.Long(t)
	a, b, c := HoldersWithSums(t)
	stolen := Issue(t, a.Dir, "owner")
	a.Kill()
	leader := b
	if b.Await("a leader", LedBy("b", "c")).Leader == "c" {
		leader = c
	}
	leader.Impose("link", "200ms")
	leader.Do("token", "revoke", "owner")
	leader.Kill() // The news that it is saved has yet to leave.
	a.Reboot().Await("a wait", WaitsFor(leader.Name))
	Expect(t, 1, "revoked", "", "vouch", "--token", stolen.Token, "--addr", stolen.Host.Addrs[0])
	a.Do("vouch")
	a.Await("a majority", HasMajority)
}

// The others have only logged the revocation, and their links are too slow for them to elect before they can answer each other.
func TestARevokedTokenCannotSetASecretBetweenTwoLeaders(t *testing.T) {
	testkit.Long(t)
	a, b, c := HoldersWithSums(t)
	stolen := Issue(t, a.Dir, "owner")
	a.Kill()
	leader, follower := b, c
	if b.Await("a leader", LedBy("b", "c")).Leader == "c" {
		leader, follower = c, b
	}
	a.Run().Await("a margin", Whole)
	if a.Await("a leader", HasMajority).Leader != leader.Name {
		t.Fatal("the lead has moved")
	}
	for _, d := range []*Device{leader, follower, a} {
		d.Impose("link", "200ms")
	}
	leader.Do("token", "revoke", "owner")
	leader.Kill() // The news that it is saved has yet to leave.
	const secret = `{"name": "door", "value": "sesame"}`
	response := stolen.Open("POST /v1/secrets", secret)
	if response.Body.Close(); response.StatusCode == 200 {
		t.Error("the revoked token has set a secret")
	}
	a.Confined("honest", "--role", "owner").Expect("POST /v1/secrets", secret, 200, "")
}
