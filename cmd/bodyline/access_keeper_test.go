package main

import (
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/client/protocol"
)

// byTokenOf returns the flags that ask one host with an owner's token from another, or from itself.
func byTokenOf(t *testing.T, issuer, asked *device) []string {
	identity, err := client.Inspect(asked.dir)
	must(t, err)
	return []string{"--token", issue(t, issuer.dir, "owner").token, "--addr", asked.listen, "--key", identity.Key.String()}
}

func TestTheTokenThatRemovedADeviceCanKeepItsInvitees(t *testing.T) {
	t.Parallel()
	pi := newDevice(t, "pi").found("storage")
	laptop := newDevice(t, "laptop").join(pi, "", "--hold=false")
	laptop.awaitUp("pi")
	desk := newDevice(t, "desk").join(laptop, "", "--hold=false")
	desk.awaitUp("pi")
	newDevice(t, "phone").enrol(laptop.invite(), "")
	as := byTokenOf(t, desk, pi)
	laptop.kill()
	expect(t, 0, "a thief's: phone.", "", append([]string{"remove", "laptop", "--shrink"}, as...)...)
	succeed(t, append([]string{"keep", "phone"}, as...)...)
}

func TestKeepDoesNotLockOutItsCaller(t *testing.T) {
	t.Parallel()
	pi := newDevice(t, "pi").found("storage")
	nas := newDevice(t, "nas").join(pi, "storage")
	desk := newDevice(t, "desk").join(pi, "storage")
	desk.awaitUp("nas")
	nas.awaitUp("desk")
	// The token ends with its issuer, so the answer may be either.
	start(t, append([]string{"remove", "pi", "--shrink"}, byTokenOf(t, pi, desk)...)...)
	desk.await("the question", func(s bodyline.Status) bool { return len(s.Troubles) > 0 && len(s.Members) == 2 && s.Majority })
	expect(t, 1, "keep it first", "", "keep", "nas", "--dir", desk.dir)
	desk.do("keep", "nas,desk")
	desk.await("the answer", func(s bodyline.Status) bool { return !s.Members[0].Unconfirmed && !s.Members[1].Unconfirmed })
}

func TestAConfirmedRemoteHolderLeavesKeepingToTheMembers(t *testing.T) {
	e := newEstate(t)
	e.homeWithRemote()
	token := fetch[protocol.Token](t, "token", "issue", "last", "--role", "owner", "--dir", e.dir("oak"))
	start(t, "remove", "oak", "--shrink", "--keep", "nas", "--token", token.Token, "--addr", token.Hosts[0].Addrs[0])
	await(t, e.dir("old"), "the question", func(s bodyline.Status) bool { return len(s.Members) == 2 && s.Members[0].Unconfirmed && s.Majority })
	e.on("old", "keep", "old")
}
