package upgrade

import (
	"sync"
	"testing"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
)

func TestTwoHoldersThatAreToldAtOnceDoNotBothRestart(t *testing.T) {
	t.Parallel()
	server, maker := NewDevice(t, "server").Found("storage"), NewSigner(t)
	pi, nas := NewDevice(t, "pi").Join(server, "storage"), NewDevice(t, "nas").Join(server, "storage")
	for _, d := range []*Device{pi, nas} {
		d.Await("three holders", func(s api.Status) bool { return s.Settled && s.Survives == 1 })
		d.Do("upgrade", "trust", maker.Key)
	}
	tellAtOnce(t, maker, pi, nas)
	server.Do("label", "majority=kept")
}

// tellAtOnce has two holders try a binary that hangs, and requires that only one does.
func tellAtOnce(t *testing.T, maker Signer, first, second *Device) {
	hangs := maker.Release("v1.1.0", "exec head -c 1 <&3") // until its guard asks it to stop, or ends
	var tries [2]func() error
	for i, d := range []*Device{first, second} {
		tries[i] = deliver(d, hangs)
	}
	var refusals [2]error
	Eventually(t, "a trial", func() bool {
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
