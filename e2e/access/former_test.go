package access

import (
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAnUnconfirmedMemberHasNoRightsUntilItIsKept(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	laptop := NewDevice(t, "laptop").Join(pi, "", "--hold=false")
	laptop.AwaitUp("pi")
	stranger := NewDevice(t, "stranger").Join(laptop, "", "--hold=false")
	stranger.AwaitUp("pi")
	program := Write(t, "program.hcl", "input \"in\" { type = int }\noutput \"out\" { from = in }\n")
	pi.Do("deploy", program)
	token := Issue(t, stranger.Dir, "owner").Token
	laptop.Kill()
	pi.Do("remove", "laptop", "--shrink")
	stranger.Await("the question", func(s bodyline.Status) bool { return len(s.Troubles) > 0 && len(s.Members) == 2 })

	identity, err := hostdir.Require(pi.Dir)
	Must(t, err)
	for _, as := range [][]string{{"--dir", stranger.Dir}, {"--token", token, "--addr", pi.Listen, "--key", identity.Key.String()}} {
		for _, command := range [][]string{{"invite"}, {"token", "issue", "mine"}, {"deploy", program}, {"send", "in"}, {"recv", "out"}, {"backup", "-"}, {"remove", "pi"}} {
			Expect(t, 1, "bodyline keep", "1", append(command, as...)...)
		}
	}
	pi.Do("keep", "stranger")
	stranger.Await("the answer", func(s bodyline.Status) bool { return len(s.Troubles) == 0 })
	stranger.Send("in", "2")
	Values(t, stranger.Dir, "out", "2")
}

func TestAStolenHubLosesItsRightsWhileNoOtherMemberListens(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	hub := NewDevice(t, "hub").Found("storage")
	p := DialOnly(t, "p").Join(hub, "storage")
	q := DialOnly(t, "q").Join(hub, "storage")
	hub.HeldBy("hub", "p", "q")
	p.AwaitUp("q")
	p.Deploy("input \"in\" { type = int }\noutput \"out\" { from = in }\n")
	p.Send("in", "1")
	Expect(t, 1, "--strand", "", "remove", "hub", "--shrink", "--dir", p.Dir)
	p.Do("remove", "hub", "--shrink", "--strand", "--keep", "q")
	if Attempt(t, "", "invite", "--dir", hub.Dir, "--timeout", "20s").Status == 0 {
		t.Error("the hub is still an owner")
	}

	hub.Kill()
	p.Host.Stop()
	addr := VacantAddr(t)
	p.Run("--listen", addr)
	q.Do("locate", "p", addr)
	q.AwaitUp("p")
	q.Send("in", "2")
	Values(t, p.Dir, "out", "1", "2")
}
