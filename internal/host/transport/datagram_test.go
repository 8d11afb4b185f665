package transport_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/transport"
	"github.com/hearthnet/bodyline/internal/host/transport/impair"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func sendIn(c *transport.Channel, lane wire.Lane, texts ...string) {
	var round transport.Round
	for _, text := range texts {
		round.Send(c, []byte(text), lane)
	}
	round.Flush()
}

// awaitDatagrams returns once a's get through.
func awaitDatagrams(t *testing.T, a *node) {
	eventually(t, "datagrams pass", func() bool {
		return !slices.ContainsFunc(a.Links(), func(l transport.Link) bool { return !l.Datagrams })
	})
}

func TestVotesPassAStreamThatIsHeldUpWhicheverHostDialled(t *testing.T) {
	t.Parallel()
	for _, dials := range []bool{true, false} {
		a, b := startImpaired(t), start(t)
		onA, onB := a.run(t, kitchen, dials, b), b.run(t, kitchen, !dials, a)
		toB := onA.expect("up").channel
		onB.expect("up")
		awaitDatagrams(t, a)
		a.impair(impair.Rule{SmallPackets: true})
		large := string(bytes.Repeat([]byte("large"), 1000))
		send(toB, large)
		sendIn(toB, wire.Control, "greeting", "vote")
		send(toB, "after")
		onB.expectText("greeting")
		onB.expectText("vote")
		a.impair(impair.Rule{})
		onB.expectText(large)
		onB.expectText("after") // and neither comes twice
	}
}

func TestOneLargeMessageShowsUpEveryLinkThatPassesOnlySmallPackets(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a, b, c := startImpaired(t), start(t), start(t)
	onA, onB, onC := a.run(t, kitchen, true, b, c), b.run(t, kitchen, false, a), c.run(t, kitchen, false, a)
	one := onA.expect("up").channel
	onA.expect("up")
	onB.expect("up")
	onC.expect("up")
	a.impair(impair.Rule{SmallPackets: true})
	send(one, string(bytes.Repeat([]byte("large"), 1000)))
	onB.expect("down")
	onC.expect("down")
}

func TestWithoutUDPASessionStaysUpAndCarriesVotesInOrder(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a, b := startImpaired(t), startImpaired(t)
	onA, onB, toB, _ := pair(t, kitchen, a, b)
	awaitDatagrams(t, a)
	a.impair(impair.Rule{NoDatagrams: true})
	b.impair(impair.Rule{NoDatagrams: true})
	onA.expectNothing(4 * time.Second)
	long := string(bytes.Repeat([]byte("greeting"), 10_000))
	sendIn(toB, wire.Control, long, "vote")
	send(toB, "after")
	for _, text := range []string{long, "vote", "after"} {
		onB.expectText(text)
	}
	a.impair(impair.Rule{Cut: true})
	onB.expect("down")
}

// meddler stops a wire when told to, and from then on sends only old and altered datagrams.
type meddler struct {
	transport.Wire
	mu      sync.Mutex
	stopped bool
	old     []byte
}

func (m *meddler) Admits() bool { return true }

func (m *meddler) TryWrite(p []byte) (int, error) { return m.write(p, m.Wire.TryWrite) }

func (m *meddler) Write(p []byte) (int, error) { return m.write(p, m.Wire.Write) }

func (m *meddler) write(p []byte, how func([]byte) (int, error)) (int, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stopped {
		return len(p), nil
	}
	return how(p)
}

func (m *meddler) Forward(datagram []byte, send func([]byte)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.stopped {
		m.old = bytes.Clone(datagram)
		send(datagram)
		return
	}
	send(m.old)
	for i := range datagram {
		altered := bytes.Clone(datagram)
		altered[i]++
		send(altered)
		send(datagram[:i])
	}
}

func TestOldAndAlteredDatagramsKeepNoSessionAlive(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	m := new(meddler)
	var first sync.Once
	a := startWith(t, nil, func(config *transport.Config) {
		config.Wrap = func(_ ident.Key, wire transport.Wire) transport.Wire {
			first.Do(func() { m.Wire, wire = wire, m })
			return wire
		}
	})
	b := start(t)
	onB := b.run(t, kitchen, false, a) // first, or a dial that b refused would take the meddler
	onA := a.run(t, kitchen, true, b)
	toB := onA.expect("up").channel
	onB.expect("up")
	awaitDatagrams(t, a)
	m.mu.Lock()
	m.stopped = true
	m.mu.Unlock()
	sendIn(toB, wire.Control, "vote")
	onB.expect("down")
}
