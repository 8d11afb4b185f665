package holders

import (
	"crypto/tls"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestARemoteHolderTakesAHomeThroughADeathAndAPowerCut(t *testing.T) {
	testkit.Long(t)
	server, pi, _ := WithRemote(t)
	for i, pair := range [][2]*Device{{server, pi}, {pi, server}} {
		lost, left := pair[0], pair[1]
		lost.Kill()
		s := left.Await("the lead and the work", func(s bodyline.Status) bool {
			return LedBy(left.Name)(s) && s.Placement["total"] == left.Name
		})
		if len(s.Refused) > 0 {
			t.Errorf("some components do not run: %v", s.Refused)
		}
		SendNumbers(t, left.Dir, 4+i, 4+i)
		lost.Reboot().Await("its return", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 })
	}
	KillTogether(server, pi)
	server.Reboot()
	pi.Reboot().Await("the end of the power cut", LedBy("server", "pi"))
	SendNumbers(t, pi.Dir, 6, 6)
	ReceiveSums(t, server.Dir, 1, 6)
}

func TestTwoHostsAtHomeReachEachOtherThroughTheBlindHolder(t *testing.T) {
	testkit.Long(t)
	testkit.Long(t)
	server, pi, _ := WithRemote(t)
	server.Do("offer", "--drop", "sensor")
	pi.Do("offer", "--drop", "display")
	pi.Impose("cut", []string{"server"})
	pi.Impose("deaf", []string{"server"})
	pi.Await("a way through the co-op", func(s bodyline.Status) bool {
		return slices.ContainsFunc(s.Members, func(m bodyline.MemberStatus) bool { return m.Name == "server" && m.Up && m.Via == "coop" })
	})
	SendNumbers(t, pi.Dir, 4, 6)
	ReceiveSums(t, server.Dir, 1, 6)
}

func TestAHomeWithARemoteHolderWorksWithoutItsUplink(t *testing.T) {
	testkit.Long(t)
	server, pi, coop := WithRemote(t)
	coop.Freeze()
	SendNumbers(t, pi.Dir, 4, 4)
	pi.ShutDown()
	pi.Reboot().Await("a majority after a clean reboot", LedBy("server", "pi"))
	SendNumbers(t, pi.Dir, 5, 5)

	KillTogether(server, pi)
	server.Reboot()
	pi.Reboot().Await("the price, which is a wait after a power cut", WaitsFor("coop"))
	pi.Do("vouch")
	server.Await("a majority", HasMajority)
	ReceiveSums(t, server.Dir, 1, 5)

	operator := t.TempDir()
	admitted := Fetch[struct{ Addr, Key string }](t, "coop", "admit", Fetch[struct{ Key string }](t, "coop", "init", "--operator", operator).Key, "--dir", server.Dir)
	Succeed(t, "coop", "add", admitted.Addr, admitted.Key, "--operator", operator)
	if listed := Attempt(t, "", "coop", "list", "--operator", operator); !strings.Contains(listed.Stdout, "/4") || listed.Status != 1 {
		t.Errorf("an operator is not told of the remote holder: %+v", listed)
	}
}

func TestARemoteHolderHasNoOtherRight(t *testing.T) {
	server, _, coop := WithRemote(t)
	owner, address := Issue(t, server.Dir, "owner"), server.Listen
	for _, command := range [][]string{{"invite"}, {"token", "add", "mine"}, {"deploy", Sums}, {"remove", "pi"}, {"send", "numbers"}, {"vouch"}, {"set", "trust-reboots", "true"}} {
		r := Attempt(t, "4\n", append(command, "--dir", coop.Dir, "--timeout", "3s")...)
		if r.Status != 1 || !strings.Contains(r.Stdout+r.Stderr, "remote holder") {
			t.Errorf("%s on the remote holder: %+v", command[0], r)
		}
	}
	identity, err := hostdir.Require(coop.Dir)
	Must(t, err)
	home := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{Certificates: []tls.Certificate{identity.Certificate}, InsecureSkipVerify: true}}, Timeout: time.Minute}
	answer, err := home.Post("https://"+address+"/v1/invite", "application/json", nil)
	Must(t, err)
	if Must(t, answer.Body.Close()); answer.StatusCode != http.StatusUnauthorized {
		t.Errorf("a host at home answers the remote holder's key with %s", answer.Status)
	}
	if token := Fetch[bodyline.Token](t, "token", "add", "app", "--dir", server.Dir); slices.ContainsFunc(token.Hosts, func(c bodyline.Contact) bool { return c.Name == "coop" }) {
		t.Error("clients are sent to the remote holder with their tokens")
	}
	Expect(t, 1, "remote holder", "", "invite", "--token", owner.Token, "--addr", coop.Listen, "--key", identity.Key.String(), "--timeout", "2s")
	Expect(t, 1, "at most one remote holder", "", "invite", "--remote", "--dir", server.Dir)
}

func TestARemoteHolderGivesWayToAThirdHostAtHomeAndCanBeRemoved(t *testing.T) {
	testkit.Long(t)
	server, _, coop := WithRemote(t)
	Mains(t, "board").Join(server, "sensor").HeldBy("server", "pi", "board")
	coop.Await("that it stands by", func(s bodyline.Status) bool { return s.Settled && slices.Contains(s.Standbys, "coop") })
	Expect(t, 0, "Its copy is deleted", "", "remove", "coop", "--dir", server.Dir)
	ReceiveSums(t, server.Dir, 1, 3)
}
