package access

import (
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// byTokenOf returns the flags that ask one host with an owner's token from another, or from itself.
func byTokenOf(t *testing.T, issuer, asked *Device) []string {
	identity, err := hostdir.Require(asked.Dir)
	Must(t, err)
	return []string{"--token", Issue(t, issuer.Dir, "owner").Token, "--addr", asked.Listen, "--key", identity.Key.String()}
}

func TestTheTokenThatRemovedADeviceCanKeepItsInvitees(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	laptop := NewDevice(t, "laptop").Join(pi, "", "--hold=false")
	laptop.AwaitUp("pi")
	desk := NewDevice(t, "desk").Join(laptop, "", "--hold=false")
	desk.AwaitUp("pi")
	NewDevice(t, "phone").Enrol(laptop.Invite(), "")
	as := byTokenOf(t, desk, pi)
	laptop.Kill()
	Expect(t, 0, "a thief's: phone.", "", append([]string{"remove", "laptop", "--shrink"}, as...)...)
	Succeed(t, append([]string{"keep", "phone"}, as...)...)
}

func TestKeepDoesNotLockOutItsCaller(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := NewDevice(t, "pi").Found("storage")
	nas := NewDevice(t, "nas").Join(pi, "storage")
	desk := NewDevice(t, "desk").Join(pi, "storage")
	desk.AwaitUp("nas")
	nas.AwaitUp("desk")
	// The token ends with its issuer, so the answer may be either.
	Start(t, append([]string{"remove", "pi", "--shrink"}, byTokenOf(t, pi, desk)...)...)
	desk.Await("the question", func(s bodyline.Status) bool { return len(s.Troubles) > 0 && len(s.Members) == 2 && s.Majority })
	Expect(t, 1, "keep it first", "", "keep", "nas", "--dir", desk.Dir)
	desk.Do("keep", "nas,desk")
	desk.Await("the answer", func(s bodyline.Status) bool { return !s.Members[0].Unconfirmed && !s.Members[1].Unconfirmed })
}

func TestAConfirmedRemoteHolderLeavesKeepingToTheMembers(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	e.HomeWithRemote()
	token := Fetch[api.Token](t, "token", "issue", "last", "--role", "owner", "--dir", e.Dir("oak"))
	Start(t, "remove", "oak", "--shrink", "--keep", "nas", "--token", token.Token, "--addr", token.Hosts[0].Addrs[0])
	Await(t, e.Dir("old"), "the question", func(s bodyline.Status) bool { return len(s.Members) == 2 && s.Members[0].Unconfirmed && s.Majority })
	e.On("old", "keep", "old")
}
