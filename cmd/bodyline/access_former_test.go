package main

import (
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client"
)

func TestAnUnconfirmedMemberHasNoRightsUntilItIsKept(t *testing.T) {
	t.Parallel()
	pi := newDevice(t, "pi").found("storage")
	laptop := newDevice(t, "laptop").join(pi, "", "--hold=false")
	laptop.awaitUp("pi")
	stranger := newDevice(t, "stranger").join(laptop, "", "--hold=false")
	stranger.awaitUp("pi")
	program := write(t, "program.hcl", "input \"in\" { type = int }\noutput \"out\" { from = in }\n")
	pi.do("deploy", program)
	token := issue(t, stranger.dir, "owner").token
	laptop.kill()
	pi.do("remove", "laptop", "--shrink")
	stranger.await("the question", func(s bodyline.Status) bool { return len(s.Troubles) > 0 && len(s.Members) == 2 })

	identity, err := client.Inspect(pi.dir)
	must(t, err)
	for _, as := range [][]string{{"--dir", stranger.dir}, {"--token", token, "--addr", pi.listen, "--key", identity.Key.String()}} {
		for _, command := range [][]string{{"invite"}, {"token", "issue", "mine"}, {"deploy", program}, {"send", "in"}, {"recv", "out"}, {"backup", "-"}, {"remove", "pi"}} {
			expect(t, 1, "bodyline keep", "1", append(command, as...)...)
		}
	}
	pi.do("keep", "stranger")
	stranger.await("the answer", func(s bodyline.Status) bool { return len(s.Troubles) == 0 })
	stranger.send("in", "2")
	values(t, stranger.dir, "out", "2")
}

func TestAStolenHubLosesItsRightsWhileNoOtherMemberListens(t *testing.T) {
	t.Parallel()
	hub := newDevice(t, "hub").found("storage")
	p := dialOnly(t, "p").join(hub, "storage")
	q := dialOnly(t, "q").join(hub, "storage")
	hub.heldBy("hub", "p", "q")
	p.awaitUp("q")
	p.deploy("input \"in\" { type = int }\noutput \"out\" { from = in }\n")
	p.send("in", "1")
	expect(t, 1, "--strand", "", "remove", "hub", "--shrink", "--dir", p.dir)
	p.do("remove", "hub", "--shrink", "--strand", "--keep", "q")
	if attempt(t, "", "invite", "--dir", hub.dir, "--timeout", "20s").status == 0 {
		t.Error("the hub is still an owner")
	}

	hub.kill()
	p.host.stop()
	addr := vacantAddr(t)
	p.run("--listen", addr)
	q.do("locate", "p", addr)
	q.awaitUp("p")
	q.send("in", "2")
	values(t, p.dir, "out", "1", "2")
}
