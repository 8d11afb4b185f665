package main

import (
	"sync"
	"testing"

	"github.com/hearthnet/bodyline/internal/client/protocol"
)

func TestTwoHoldersThatAreToldAtOnceDoNotBothRestart(t *testing.T) {
	t.Parallel()
	server, maker := newDevice(t, "server").found("storage"), newSigner(t)
	pi, nas := newDevice(t, "pi").join(server, "storage"), newDevice(t, "nas").join(server, "storage")
	for _, d := range []*device{pi, nas} {
		d.await("three holders", func(s protocol.Status) bool { return s.Settled && s.Survives == 1 })
		d.do("upgrade", "trust", maker.key)
	}
	tellAtOnce(t, maker, pi, nas)
	server.do("label", "majority=kept")
}

// tellAtOnce has two holders try a binary that hangs, and requires that only one does.
func tellAtOnce(t *testing.T, maker signer, first, second *device) {
	hangs := maker.release("v1.1.0", "exec head -c 1 <&3") // until its guard asks it to stop, or ends
	var tries [2]func() error
	for i, d := range []*device{first, second} {
		tries[i] = d.deliver(hangs)
	}
	var refusals [2]error
	eventually(t, "a trial", func() bool {
		var ordering sync.WaitGroup
		for i, try := range tries {
			ordering.Go(func() { refusals[i] = try() })
		}
		ordering.Wait()
		return refusals[0] == nil || refusals[1] == nil
	})
	if refusals[0] == nil && refusals[1] == nil {
		t.Fatal("both restart, which leaves no majority")
	}
}
