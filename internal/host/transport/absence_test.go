package transport_test

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/transport"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAHostDoesNotKeepAskingARelayForASleeper(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	at, _ := startRelay(t)
	var asked, rounds atomic.Int64
	server := startWith(t, nil, func(config *transport.Config) {
		config.MayDial = func(_ ident.Body, _ string, addr netip.AddrPort) bool {
			if addr.String() == at.Addr {
				return asked.Add(1) > 0
			}
			return rounds.Add(1) < 0
		}
	})
	phone := start(t)
	onServer := server.runBehind(t, kitchen, at, phone)
	phone.run(t, kitchen, true, server)
	onServer.expect("up")
	eventually(t, "the server's line", func() bool { return server.LineProblem(kitchen, at, ident.Hash{1}) == nil })
	phone.Close()
	onServer.expect("down")
	awaitRounds := func() {
		from := rounds.Load()
		eventually(t, "three rounds of dials", func() bool { return rounds.Load() >= from+3 })
	}
	awaitRounds()
	before := asked.Load()
	if awaitRounds(); asked.Load() > before+1 {
		t.Errorf("it has asked %d more times", asked.Load()-before)
	}

	// The phone has asked for the server while that had no line, and now waits to be called.
	phone = startAs(t, phone.private, nil)
	phone.run(t, kitchen, false, server).SetRelays([]relay.Relay{at}, ident.Hash{2})
	eventually(t, "the phone's line", func() bool { return phone.LineProblem(kitchen, at, ident.Hash{2}) == nil })
	server.TrustAbsencesFor(time.Hour)
	onServer.SetRelays([]relay.Relay{at}, ident.Hash{2})
	onServer.expect("up")
}
