package main

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
)

func TestARevokedTokenCannotVouchAtAMemberThatHearsNoNews(t *testing.T) {
	a, b, c := holdersWithSums(t)
	stolen := issue(t, a.dir, "owner")
	killTogether(a, c)
	a.reboot()
	a.await("a wait", func(s bodyline.Status) bool {
		return strings.HasPrefix(s.Reason, "a rebooted, so the Body waits for c")
	})
	a.signal(syscall.SIGSTOP)
	b.await("the session's end", func(s bodyline.Status) bool { // Otherwise the news would wait in its socket.
		return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Name == "a" && !m.Up })
	})
	c.run()
	b.await("a majority", hasMajority)
	b.do("token", "revoke", "owner")
	killTogether(b, c)
	a.signal(syscall.SIGCONT)

	vouch := []string{"vouch", "--token", stolen.token, "--addr", stolen.host.Addrs[0]}
	expect(t, 1, "may have been revoked", "", vouch...)
	b.run()
	expect(t, 1, " token ", "", vouch...) // It hears of the revocation either before this request or during it.
	a.await("the same wait", func(s bodyline.Status) bool {
		return strings.HasPrefix(s.Reason, "a rebooted, so the Body waits for c")
	})
}

func TestAnUnusedLinkEndsWithItsNamesSignIn(t *testing.T) {
	t.Parallel()
	pi, laptop := withLaptop(t)
	pi.deploy(read(t, family))
	atPi, atLaptop := issue(t, pi.dir, "watch"), issue(t, laptop.dir, "use")
	unused := withPass(t, atLaptop, homeLink(t, laptop.dir, "--for", "phone"))
	another := homeLink(t, laptop.dir, "--for", "tablet")
	signedIn(t, atPi, homeLink(t, pi.dir, "--for", "phone"))
	pi.do("token", "revoke", "page:phone")
	unused.expect("POST /v1/page/login", "", 401, "by another link")
	signedIn(t, atLaptop, another)
	signedIn(t, atLaptop, homeLink(t, laptop.dir, "--for", "phone"))
}

func TestASpentLinkGivesNoVisitAtAMemberWithoutACopy(t *testing.T) {
	t.Parallel()
	pi := newDevice(t, "pi").found("storage")
	phone := newDevice(t, "phone")
	phone.join(pi, "", "--hold=false")
	pi.deploy(read(t, family))
	atPi, atPhone := issue(t, pi.dir, "watch"), issue(t, phone.dir, "use")
	unused := withPass(t, atPhone, homeLink(t, phone.dir, "--for", "guest"))
	signedIn(t, atPi, homeLink(t, pi.dir, "--for", "guest"))
	phone.do("token", "revoke", "page:guest")
	pi.kill()
	unused.expect("POST /v1/page/login", "", 503, "unavailable")
}
