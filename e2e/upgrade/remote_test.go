package upgrade

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// journal/bugs/two-upgrades-take-a-majority.md
func TestARemoteHolderAndOneAtHomeDoNotBothRestart(t *testing.T) {
	testkit.Long(t)
	server, pi, coop := WithRemote(t)
	maker := NewSigner(t)
	pi.Do("upgrade", "trust", maker.Key)
	coop.Do("upgrade", "trust", maker.Key)
	tellAtOnce(t, maker, pi, coop)
	server.Do("label", "majority=kept")
}

func TestAHomeMayRestartOnceItsRemoteHolderIsBack(t *testing.T) {
	testkit.Long(t)
	_, pi, coop := WithRemote(t)
	maker := NewSigner(t)
	binary := maker.Release("v1.1.0", "exec BODYLINE")
	for _, d := range []*Device{coop, pi} {
		d.Do("upgrade", "trust", maker.Key)
		try := deliver(d, binary)
		Eventually(t, "a trial", func() bool { return try() == nil })
	}
	awaitBinary(pi, "v1.1.0", api.OnTrial)
}

func TestARemoteHolderWithdrawsARestartThatWasSavedAfterItGaveUp(t *testing.T) {
	testkit.Long(t)
	server, pi, coop := WithRemote(t)
	maker := NewSigner(t)
	binary := maker.Release("v1.1.0", "exec BODYLINE")
	pi.Do("upgrade", "trust", maker.Key)
	coop.Do("upgrade", "trust", maker.Key)
	atHome, remotely := deliver(pi, binary), deliver(coop, binary)
	server.Impose("disk_stalled", true)
	pi.Impose("disk_stalled", true)
	if err := remotely(); err == nil || !strings.Contains(err.Error(), "could not announce") {
		t.Fatalf("with no majority to save its announcement, the trial gave %v", err)
	}
	server.Impose("disk_stalled", false)
	pi.Impose("disk_stalled", false)
	Eventually(t, "the announcement", func() bool { return strings.Contains(server.Do("history"), "coop is about to restart") })
	Eventually(t, "a trial at home", func() bool { return atHome() == nil })
}
