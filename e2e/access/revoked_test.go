package access

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestARevokedTokenCannotVouchAtAMemberThatHearsNoNews(t *testing.T) {
	testkit.Long(t)
	a, b, c := HoldersWithSums(t)
	stolen := Issue(t, a.Dir, "owner")
	KillTogether(a, c)
	a.Reboot()
	a.Await("a wait", func(s bodyline.Status) bool {
		return strings.HasPrefix(s.Reason, "a rebooted, so the Body waits for c")
	})
	a.Signal(syscall.SIGSTOP)
	b.Await("the session's end", func(s bodyline.Status) bool { // Otherwise the news would wait in its socket.
		return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Name == "a" && !m.Up })
	})
	c.Run()
	b.Await("a majority", HasMajority)
	b.Do("token", "revoke", "owner")
	KillTogether(b, c)
	a.Signal(syscall.SIGCONT)

	vouch := []string{"vouch", "--token", stolen.Token, "--addr", stolen.Host.Addrs[0]}
	Expect(t, 1, "may have been revoked", "", vouch...)
	b.Run()
	Expect(t, 1, " token ", "", vouch...) // It hears of the revocation either before this request or during it.
	a.Await("the same wait", func(s bodyline.Status) bool {
		return strings.HasPrefix(s.Reason, "a rebooted, so the Body waits for c")
	})
}

func TestAnUnusedLinkEndsWithItsNamesSignIn(t *testing.T) {
	t.Parallel()
	pi, laptop := WithLaptop(t)
	pi.Deploy(Read(t, Family))
	atPi, atLaptop := Issue(t, pi.Dir, "watch"), Issue(t, laptop.Dir, "use")
	unused := WithPass(t, atLaptop, HomeLink(t, laptop.Dir, "--for", "phone"))
	another := HomeLink(t, laptop.Dir, "--for", "tablet")
	SignedIn(t, atPi, HomeLink(t, pi.Dir, "--for", "phone"))
	pi.Do("token", "revoke", "page:phone")
	unused.Expect("POST /v1/page/login", "", 401, "by another link")
	SignedIn(t, atLaptop, another)
	SignedIn(t, atLaptop, HomeLink(t, laptop.Dir, "--for", "phone"))
}

func TestASpentLinkGivesNoVisitAtAMemberWithoutACopy(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	phone := NewDevice(t, "phone")
	phone.Join(pi, "", "--hold=false")
	pi.Deploy(Read(t, Family))
	atPi, atPhone := Issue(t, pi.Dir, "watch"), Issue(t, phone.Dir, "use")
	unused := WithPass(t, atPhone, HomeLink(t, phone.Dir, "--for", "guest"))
	SignedIn(t, atPi, HomeLink(t, pi.Dir, "--for", "guest"))
	phone.Do("token", "revoke", "page:guest")
	pi.Kill()
	unused.Expect("POST /v1/page/login", "", 503, "unavailable")
}
