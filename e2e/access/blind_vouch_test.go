package access

import (
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/honest-token-cannot-vouch.md.
func TestOnlyALiveTokenVouchesWhileTheBlindHolderHasTheLongerLog(t *testing.T) {
	testkit.Long(t)
	server, pi, _ := WithRemote(t)
	stolen, honest := pi.Confined("stolen", "--role", "owner"), pi.Confined("honest", "--role", "owner")
	pi.Kill()
	server.AwaitAway("pi")
	server.Do("token", "revoke", "stolen")
	server.Kill()
	pi.Reboot().Await("a wait", WaitsFor("server"))
	Expect(t, 1, "bodyline: this", "", "vouch", "--token", stolen.Token, "--addr", stolen.Host.Addrs[0])
	pi.Await("the same wait", WaitsFor("server"))
	Succeed(t, "vouch", "--token", honest.Token, "--addr", honest.Host.Addrs[0])
	pi.Await("a majority", HasMajority)
}

// See journal/bugs/honest-token-cannot-vouch.md.
func TestATokenVouchesWhileTheBlindHolderWithTheLongerLogHasRebootedToo(t *testing.T) {
	testkit.Long(t)
	server, pi, coop := WithRemote(t)
	stolen, honest := pi.Confined("stolen", "--role", "owner"), pi.Confined("honest", "--role", "owner")
	pi.Kill()
	server.AwaitAway("pi")
	server.Do("token", "revoke", "stolen")
	SendNumbers(t, server.Dir, 4, 4)
	KillTogether(server, coop)
	coop.Reboot()
	pi.Reboot().Await("a wait", WaitsFor("server"))
	Expect(t, 1, "bodyline: this", "", "vouch", "--token", stolen.Token, "--addr", stolen.Host.Addrs[0])
	Succeed(t, "vouch", "--token", honest.Token, "--addr", honest.Host.Addrs[0])
}
