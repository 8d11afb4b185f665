package access

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestRemovingAStolenDeviceEndsAllThatItIssued(t *testing.T) {
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	laptop := NewDevice(t, "laptop").Join(pi, "")
	pi.AwaitUp("laptop")
	bell := Fetch[bodyline.Token](t, "token", "issue", "bell", "--dir", pi.Dir)
	job := Fetch[bodyline.Token](t, "token", "issue", "job", "--role", "owner", "--dir", laptop.Dir)
	Eventually(t, "pi knows the token", func() bool { return strings.Contains(pi.Do("token", "list"), "by member laptop") })
	Expect(t, 1, "give --key", "", "status", "--addr", pi.Listen, "--token", job.Token)
	helper := Fetch[bodyline.Token](t, pi.As(job, "token", "issue", "helper", "--role", "owner")...)
	spare := Fetch[bodyline.Invitation](t, pi.As(helper, "invite", "--ttl", "720h")...)
	NewDevice(t, "stranger").Enrol(strings.TrimSpace(Succeed(t, pi.As(helper, "invite")...)), "")
	link := func() Caller {
		url := strings.Fields(Succeed(t, pi.As(helper, "page")...))[0]
		return Caller{T: t, Host: bell.Hosts[0], Token: url[strings.Index(url, "#")+1:]}
	}
	browser, unused := Decode[bodyline.Token](t, link().Expect("POST /v1/page/login", "", 200, "browser:"))[0], link()
	Expect(t, 0, "by token helper", "", "invite", "list", "--dir", pi.Dir)
	laptop.Kill()

	said := pi.Do("remove", "laptop", "--shrink")
	for _, want := range []string{"job, helper, " + browser.Name, spare.ID, "stay: stranger"} {
		if !strings.Contains(said, want) {
			t.Errorf("remove said %q, without %q", said, want)
		}
	}
	for _, token := range []bodyline.Token{job, helper, browser} {
		Expect(t, 1, "revoked", "", pi.As(token, "status")...)
	}
	unused.Expect("POST /v1/page/login", "", 401, "denied")
	Expect(t, 1, "the invite is used", "", "join", spare.Code, "--dir", t.TempDir(), "--listen", "none")
	Succeed(t, pi.As(bell, "status")...)

	own := Fetch[bodyline.Invitation](t, "invite", "--dir", pi.Dir)
	pi.Do("invite", "revoke", own.ID)
	Expect(t, 1, "no open invite", "", "invite", "revoke", own.ID, "--dir", pi.Dir)
	Expect(t, 1, "the invite is used", "", "join", own.Code, "--dir", t.TempDir(), "--listen", "none")
}

func TestTheTokensOfARetiredDeviceCanBeKept(t *testing.T) {
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	old := NewDevice(t, "old").Join(pi, "")
	pi.AwaitUp("old")
	bell := Fetch[bodyline.Token](t, "token", "issue", "bell", "--dir", old.Dir)
	pi.Do("remove", "old", "--keep-tokens")
	Expect(t, 0, "by member pi", "", "token", "list", "--dir", pi.Dir)
	Succeed(t, pi.As(bell, "status")...)
}

func TestTheOwnerMustDecideOnEachMemberThatAStolenDeviceLetIn(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	laptop := NewDevice(t, "laptop").Join(pi, "", "--hold=false")
	laptop.AwaitUp("pi")
	NewDevice(t, "phone").Enrol(laptop.Invite(), "")
	NewDevice(t, "tablet").Enrol(laptop.Invite(), "")
	stranger := NewDevice(t, "stranger").Join(laptop, "", "--hold=false")
	stranger.AwaitUp("pi")
	NewDevice(t, "friend").Enrol(stranger.Invite(), "")
	unused := stranger.Invite()
	laptop.Kill()

	Expect(t, 1, `no member is named "fone"`, "", "remove", "laptop", "--keep", "fone", "--dir", pi.Dir)
	Expect(t, 0, "a thief's: tablet, stranger, friend.", "", "remove", "laptop", "--keep", "phone", "--shrink", "--dir", pi.Dir)
	stranger.Await("the question", func(s bodyline.Status) bool { return len(s.Troubles) > 0 && len(s.Members) == 5 })
	Expect(t, 1, "cannot confirm", "", "keep", "stranger", "--dir", stranger.Dir)
	NewDevice(t, "latecomer").Enrol(unused, "")
	pi.Do("keep", "tablet")
	pi.Kill()
	pi.Run().Await("a majority", HasMajority)
	Expect(t, 0, "let in stranger, friend and latecomer,", "", "status", "--dir", pi.Dir)
	Expect(t, 1, "need attention", "", "health", "--dir", pi.Dir)

	for _, name := range []string{"stranger", "friend", "latecomer"} {
		pi.Do("remove", name, "--shrink")
	}
	pi.Await("no trouble", func(s bodyline.Status) bool { return len(s.Troubles) == 0 && len(s.Members) == 3 })
}

// The heir's invite is from before the theft, so its joining says nothing of who had the device by then.
func TestMembersFromBeforeTheOneThatAsksAreInQuestionToo(t *testing.T) {
	t.Parallel()
	old := NewDevice(t, "old").Found("storage")
	heir, invite := NewDevice(t, "heir"), old.Invite()
	NewDevice(t, "earlier").Enrol(old.Invite(), "")
	heir.Enrol(invite, "storage")
	NewDevice(t, "later").Enrol(old.Invite(), "")
	heir.Run().AwaitUp("old")
	Expect(t, 0, "a thief's: earlier, later.", "", "remove", "old", "--shrink", "--dir", heir.Dir)
	Expect(t, 1, "earlier", "", "health", "--dir", heir.Dir)
}
