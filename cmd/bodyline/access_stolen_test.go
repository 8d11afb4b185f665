package main

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
)

// as gives the flags with which a token is used at a device.
func (d *device) as(token bodyline.Token, args ...string) []string {
	for _, host := range token.Hosts {
		if host.Name == d.name {
			args = append(args, "--addr", host.Addrs[0], "--key", host.Key.String())
		}
	}
	return append(args, "--token", token.Token)
}

func TestRemovingAStolenDeviceEndsAllThatItIssued(t *testing.T) {
	t.Parallel()
	pi := newDevice(t, "pi").found("storage")
	laptop := newDevice(t, "laptop").join(pi, "")
	pi.awaitUp("laptop")
	bell := fetch[bodyline.Token](t, "token", "issue", "bell", "--dir", pi.dir)
	job := fetch[bodyline.Token](t, "token", "issue", "job", "--role", "owner", "--dir", laptop.dir)
	eventually(t, "pi knows the token", func() bool { return strings.Contains(pi.do("token", "list"), "by member laptop") })
	expect(t, 1, "give --key", "", "status", "--addr", pi.listen, "--token", job.Token)
	helper := fetch[bodyline.Token](t, pi.as(job, "token", "issue", "helper", "--role", "owner")...)
	spare := fetch[bodyline.Invitation](t, pi.as(helper, "invite", "--ttl", "720h")...)
	newDevice(t, "stranger").enrol(strings.TrimSpace(succeed(t, pi.as(helper, "invite")...)), "")
	link := func() caller {
		url := strings.Fields(succeed(t, pi.as(helper, "page")...))[0]
		return caller{t: t, host: bell.Hosts[0], token: url[strings.Index(url, "#")+1:]}
	}
	browser, unused := decode[bodyline.Token](t, link().expect("POST /v1/page/login", "", 200, "browser:"))[0], link()
	expect(t, 0, "by token helper", "", "invite", "list", "--dir", pi.dir)
	laptop.kill()

	said := pi.do("remove", "laptop", "--shrink")
	for _, want := range []string{"job, helper, " + browser.Name, spare.ID, "stay: stranger"} {
		if !strings.Contains(said, want) {
			t.Errorf("remove said %q, without %q", said, want)
		}
	}
	for _, token := range []bodyline.Token{job, helper, browser} {
		expect(t, 1, "revoked", "", pi.as(token, "status")...)
	}
	unused.expect("POST /v1/page/login", "", 401, "denied")
	expect(t, 1, "the invite is used", "", "join", spare.Code, "--dir", t.TempDir(), "--listen", "none")
	succeed(t, pi.as(bell, "status")...)

	own := fetch[bodyline.Invitation](t, "invite", "--dir", pi.dir)
	pi.do("invite", "revoke", own.ID)
	expect(t, 1, "no open invite", "", "invite", "revoke", own.ID, "--dir", pi.dir)
	expect(t, 1, "the invite is used", "", "join", own.Code, "--dir", t.TempDir(), "--listen", "none")
}

func TestTheTokensOfARetiredDeviceCanBeKept(t *testing.T) {
	t.Parallel()
	pi := newDevice(t, "pi").found("storage")
	old := newDevice(t, "old").join(pi, "")
	pi.awaitUp("old")
	bell := fetch[bodyline.Token](t, "token", "issue", "bell", "--dir", old.dir)
	pi.do("remove", "old", "--keep-tokens")
	expect(t, 0, "by member pi", "", "token", "list", "--dir", pi.dir)
	succeed(t, pi.as(bell, "status")...)
}

func TestTheOwnerMustDecideOnEachMemberThatAStolenDeviceLetIn(t *testing.T) {
	t.Parallel()
	pi := newDevice(t, "pi").found("storage")
	laptop := newDevice(t, "laptop").join(pi, "", "--hold=false")
	laptop.awaitUp("pi")
	newDevice(t, "phone").enrol(laptop.invite(), "")
	newDevice(t, "tablet").enrol(laptop.invite(), "")
	stranger := newDevice(t, "stranger").join(laptop, "", "--hold=false")
	stranger.awaitUp("pi")
	newDevice(t, "friend").enrol(stranger.invite(), "")
	unused := stranger.invite()
	laptop.kill()

	expect(t, 1, `no member is named "fone"`, "", "remove", "laptop", "--keep", "fone", "--dir", pi.dir)
	expect(t, 0, "a thief's: tablet, stranger, friend.", "", "remove", "laptop", "--keep", "phone", "--shrink", "--dir", pi.dir)
	stranger.await("the question", func(s bodyline.Status) bool { return len(s.Troubles) > 0 && len(s.Members) == 5 })
	expect(t, 1, "cannot confirm", "", "keep", "stranger", "--dir", stranger.dir)
	newDevice(t, "latecomer").enrol(unused, "")
	pi.do("keep", "tablet")
	pi.kill()
	pi.run().await("a majority", hasMajority)
	expect(t, 0, "let in stranger, friend and latecomer,", "", "status", "--dir", pi.dir)
	expect(t, 1, "need attention", "", "health", "--dir", pi.dir)

	for _, name := range []string{"stranger", "friend", "latecomer"} {
		pi.do("remove", name, "--shrink")
	}
	pi.await("no trouble", func(s bodyline.Status) bool { return len(s.Troubles) == 0 && len(s.Members) == 3 })
}

// The heir's invite is from before the theft, so its joining says nothing of who had the device by then.
func TestMembersFromBeforeTheOneThatAsksAreInQuestionToo(t *testing.T) {
	t.Parallel()
	old := newDevice(t, "old").found("storage")
	heir, invite := newDevice(t, "heir"), old.invite()
	newDevice(t, "earlier").enrol(old.invite(), "")
	heir.enrol(invite, "storage")
	newDevice(t, "later").enrol(old.invite(), "")
	heir.run().awaitUp("old")
	expect(t, 0, "a thief's: earlier, later.", "", "remove", "old", "--shrink", "--dir", heir.dir)
	expect(t, 1, "earlier", "", "health", "--dir", heir.dir)
}
