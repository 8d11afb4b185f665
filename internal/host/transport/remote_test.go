package transport_test

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/relay"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

func TestAStartingRemoteHolderDialsOnlyHomesThatHaveNoRelay(t *testing.T) {
	t.Parallel()
	at, _ := startRelay(t)
	for _, relays := range [][]relay.Relay{nil, {at}} {
		coop, home := start(t), start(t)
		atHome, held := home.run(t, kitchen, false, coop), coop.run(t, kitchen, false)
		held.SetRemote(coop.key)
		held.SetRelays(relays, ident.Hash{1})
		held.SetPeers(map[ident.Key][]string{home.key: {home.addr}})
		if relays != nil {
			held.expectNothing(500 * time.Millisecond)
			atHome.SetPeers(map[ident.Key][]string{coop.key: {coop.addr}})
		}
		held.expect("up")
	}
}

func TestAHomesCallWaitsForItsBodyToStart(t *testing.T) {
	t.Parallel()
	var dials atomic.Int64
	coop, home, stranger := start(t), startCounting(t, &dials), start(t)
	started := coop.Expect([]ident.Key{home.key})
	atHome := home.run(t, kitchen, true, coop)
	stranger.run(t, garden, true, coop)
	eventually(t, "a stranger's refusal", func() bool { return stranger.Links()[0].Problem != "" })
	atHome.expectNothing(200 * time.Millisecond)
	if dials.Load() > 1 {
		t.Errorf("the home has dialled %d times", dials.Load())
	}
	coop.run(t, kitchen, false, home)
	started()
	atHome.expect("up")
}

func TestAnExpectedPeerThatIsNotWantedGetsNoSession(t *testing.T) {
	t.Parallel()
	coop, home := start(t), start(t)
	started := coop.Expect([]ident.Key{home.key})
	home.run(t, kitchen, true, coop).expectNothing(100 * time.Millisecond)
	started()
	eventually(t, "a refusal", func() bool { return home.Links()[0].Problem != "" })
	if links := coop.Links(); len(links) > 0 {
		t.Errorf("it has links: %+v", links)
	}
}

func TestARemoteHolderLeavesItToACallerToCallAgain(t *testing.T) {
	t.Parallel()
	at, _ := startRelay(t)
	coop, home := start(t), start(t)
	coop.Backdate(time.Hour)
	held := coop.run(t, kitchen, false, home)
	held.SetRemote(coop.key)
	held.SetRelays([]relay.Relay{at}, ident.Hash{1})
	home.run(t, kitchen, true, coop)
	held.expect("up")
	home.Close()
	held.expect("down")

	home = startAs(t, home.private, nil)
	atHome := home.run(t, kitchen, false, coop)
	held.SetPeers(map[ident.Key][]string{home.key: {home.addr}})
	atHome.expectNothing(500 * time.Millisecond)
	coop.Backdate(time.Hour)
	atHome.expect("up")
}

func TestAHomeHurriesToDialItsRemoteHolderOnlyWhenItNeedsIt(t *testing.T) {
	t.Parallel()
	var dials atomic.Int64
	coop, home := start(t), startCounting(t, &dials)
	coop.run(t, kitchen, false, home)
	atHome := home.run(t, kitchen, true, coop)
	atHome.SetRemote(coop.key)
	atHome.SpareRemote(true)
	atHome.expect("up")
	before, lostAt := dials.Load(), time.Now()
	coop.Close()
	atHome.expect("down")
	atHome.expectNothing(500 * time.Millisecond)
	// The dialler that made the session may not have ended by its loss.
	hurries := func() bool { return dials.Load()-before > 2+int64(time.Since(lostAt)/time.Second) }
	if hurries() {
		t.Fatalf("it has dialled %d times in %v", dials.Load()-before, time.Since(lostAt))
	}
	atHome.SpareRemote(false)
	eventually(t, "more than a dial a second", hurries)
}

func startCounting(t *testing.T, dials *atomic.Int64) *node {
	return startWith(t, nil, func(config *transport.Config) {
		config.MayDial = func(ident.Body, string, netip.AddrPort) bool { return dials.Add(1) > 0 }
	})
}
