package main

import (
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
