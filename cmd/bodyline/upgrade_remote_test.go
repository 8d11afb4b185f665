package main

import (
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/internal/client/protocol"
)

// journal/bugs/two-upgrades-take-a-majority.md
func TestARemoteHolderAndOneAtHomeDoNotBothRestart(t *testing.T) {
	server, pi, coop := withRemote(t)
	maker := newSigner(t)
	pi.do("upgrade", "trust", maker.key)
	coop.do("upgrade", "trust", maker.key)
	tellAtOnce(t, maker, pi, coop)
	server.do("label", "majority=kept")
}

func TestAHomeMayRestartOnceItsRemoteHolderIsBack(t *testing.T) {
	_, pi, coop := withRemote(t)
	maker := newSigner(t)
	binary := maker.release("v1.1.0", "exec BODYLINE")
	for _, d := range []*device{coop, pi} {
		d.do("upgrade", "trust", maker.key)
		try := d.deliver(binary)
		eventually(t, "a trial", func() bool { return try() == nil })
	}
	pi.awaitBinary("v1.1.0", protocol.OnTrial)
}

func TestARemoteHolderWithdrawsARestartThatWasSavedAfterItGaveUp(t *testing.T) {
	server, pi, coop := withRemote(t)
	maker := newSigner(t)
	binary := maker.release("v1.1.0", "exec BODYLINE")
	pi.do("upgrade", "trust", maker.key)
	coop.do("upgrade", "trust", maker.key)
	atHome, remotely := pi.deliver(binary), coop.deliver(binary)
	server.impose("disk_stalled", true)
	pi.impose("disk_stalled", true)
	if err := remotely(); err == nil || !strings.Contains(err.Error(), "could not announce") {
		t.Fatalf("with no majority to save its announcement, the trial gave %v", err)
	}
	server.impose("disk_stalled", false)
	pi.impose("disk_stalled", false)
	eventually(t, "the announcement", func() bool { return strings.Contains(server.do("history"), "coop is about to restart") })
	eventually(t, "a trial at home", func() bool { return atHome() == nil })
}
