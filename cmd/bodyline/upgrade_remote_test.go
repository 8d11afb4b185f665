package main

import (
	"context"
	"os/exec"
	"path/filepath"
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

func TestARemoteHolderWithdrawsARestartThatWasInterrupted(t *testing.T) {
	server, pi, coop := withRemote(t)
	maker := newSigner(t)
	binary := maker.release("v1.1.0", "exec BODYLINE")
	pi.do("upgrade", "trust", maker.key)
	coop.do("upgrade", "trust", maker.key)
	coop.deliver(binary)
	coop.impose("link", "200ms") // so that the home has the announcement well before its author
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	c := coop.ask()
	go func() {
		for ctx.Err() == nil && c.Try(ctx, protocol.Trial{Release: "v1.1.0", Patience: patience}) != nil {
		}
	}()
	eventually(t, "the announcement", func() bool {
		return exec.Command("grep", "-rq", `"restarting"`, filepath.Join(server.dir, "identity")).Run() == nil
	})
	interrupt()
	coop.impose("link", "20ms")
	try := pi.deliver(binary)
	eventually(t, "a trial at home", func() bool { return try() == nil })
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
