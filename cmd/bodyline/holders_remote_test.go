package main

import (
	"crypto/tls"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client"
)

// withRemote is nightfall for a home whose third holder is then a host 20 ms away.
func withRemote(t *testing.T) (server, pi, coop *device) {
	server, pi, _ = nightfall(t)
	invited := attempt(t, "", "invite", "--remote", "--dir", server.dir)
	if !strings.Contains(invited.stderr, "can read all of this Body's data") {
		t.Fatalf("the owner is not told: %+v", invited)
	}
	coop = mains(t, "coop")
	coop.impose("link", "20ms")
	coop.enrol(strings.TrimSpace(invited.stdout), "storage,sensor,display")
	coop.run().heldBy("server", "pi", "coop")
	server.await("a margin", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 && s.SleepRisk == "" })
	return server, pi, coop
}

func TestARemoteHolderTakesAHomeThroughADeathAndAPowerCut(t *testing.T) {
	server, pi, _ := withRemote(t)
	for i, pair := range [][2]*device{{server, pi}, {pi, server}} {
		lost, left := pair[0], pair[1]
		lost.kill()
		s := left.await("the lead and the work", func(s bodyline.Status) bool {
			return ledBy(left.name)(s) && s.Placement["total"] == left.name
		})
		if len(s.Refused) > 0 {
			t.Errorf("some components do not run: %v", s.Refused)
		}
		sendNumbers(t, left.dir, 4+i, 4+i)
		lost.reboot().await("its return", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 })
	}
	killTogether(server, pi)
	server.reboot()
	pi.reboot().await("the end of the power cut", ledBy("server", "pi"))
	sendNumbers(t, pi.dir, 6, 6)
	receiveSums(t, server.dir, 1, 6)
}

func TestAHomeWithARemoteHolderWorksWithoutItsUplink(t *testing.T) {
	server, pi, coop := withRemote(t)
	coop.freeze()
	sendNumbers(t, pi.dir, 4, 4)
	pi.shutDown()
	pi.reboot().await("a majority after a clean reboot", ledBy("server", "pi"))
	sendNumbers(t, pi.dir, 5, 5)

	killTogether(server, pi)
	server.reboot()
	pi.reboot().await("the price, which is a wait after a power cut", waitsFor("coop"))
	pi.do("vouch")
	server.await("a majority", hasMajority)
	receiveSums(t, server.dir, 1, 5)

	operator := t.TempDir()
	admitted := fetch[struct{ Addr, Key string }](t, "coop", "admit", fetch[struct{ Key string }](t, "coop", "init", "--operator", operator).Key, "--dir", server.dir)
	succeed(t, "coop", "add", admitted.Addr, admitted.Key, "--operator", operator)
	if listed := attempt(t, "", "coop", "list", "--operator", operator); !strings.Contains(listed.stdout, "/4") || listed.status != 1 {
		t.Errorf("an operator is not told of the remote holder: %+v", listed)
	}
}

func TestARemoteHolderHasNoOtherRight(t *testing.T) {
	server, _, coop := withRemote(t)
	owner, address := issue(t, server.dir, "owner"), server.listen
	for _, command := range [][]string{{"invite"}, {"token", "add", "mine"}, {"deploy", sums}, {"remove", "pi"}, {"send", "numbers"}, {"vouch"}, {"set", "trust-reboots", "true"}} {
		r := attempt(t, "4\n", append(command, "--dir", coop.dir, "--timeout", "3s")...)
		if r.status != 1 || !strings.Contains(r.stdout+r.stderr, "remote holder") {
			t.Errorf("%s on the remote holder: %+v", command[0], r)
		}
	}
	identity, err := client.Inspect(coop.dir)
	must(t, err)
	home := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{Certificates: []tls.Certificate{identity.Certificate}, InsecureSkipVerify: true}}, Timeout: time.Minute}
	answer, err := home.Post("https://"+address+"/v1/invite", "application/json", nil)
	must(t, err)
	if must(t, answer.Body.Close()); answer.StatusCode != http.StatusUnauthorized {
		t.Errorf("a host at home answers the remote holder's key with %s", answer.Status)
	}
	if token := fetch[bodyline.Token](t, "token", "add", "app", "--dir", server.dir); slices.ContainsFunc(token.Hosts, func(c bodyline.Contact) bool { return c.Name == "coop" }) {
		t.Error("clients are sent to the remote holder with their tokens")
	}
	expect(t, 1, "remote holder", "", "invite", "--token", owner.token, "--addr", coop.listen, "--key", identity.Key.String(), "--timeout", "2s")
	expect(t, 1, "at most one remote holder", "", "invite", "--remote", "--dir", server.dir)
}

func TestARemoteHolderGivesWayToAThirdHostAtHomeAndCanBeRemoved(t *testing.T) {
	server, _, coop := withRemote(t)
	mains(t, "board").join(server, "sensor").heldBy("server", "pi", "board")
	coop.await("that it keeps no copy", func(s bodyline.Status) bool { return s.Settled && !slices.Contains(s.Standbys, "coop") })
	server.do("remove", "coop")
	receiveSums(t, server.dir, 1, 3)
}
