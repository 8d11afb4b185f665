package transport_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/host/transport"
	"github.com/hearthnet/bodyline/internal/host/transport/impair"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestMessagesKeepTheirOrderInEachLane(t *testing.T) {
	_, onB, toB, _ := pair(t, kitchen, start(t), start(t))
	source := rand.NewChaCha8([32]byte{1})
	random := rand.New(source)
	sizes := []int{1, 2, 100, 16<<10 - 1, 16 << 10, 16<<10 + 1, 32 << 10, 200_000}
	var round transport.Round
	var want [wire.Lanes][][]byte
	const count = 600
	for range count {
		message := make([]byte, sizes[random.IntN(len(sizes))])
		_, _ = source.Read(message)
		message[0] %= byte(wire.Lanes)
		want[message[0]] = append(want[message[0]], message)
		round.Send(toB, bytes.Clone(message), wire.Lane(message[0]))
		if random.IntN(10) == 0 {
			round.Flush()
		}
	}
	round.Flush()
	for i := range count {
		got := onB.expect("message").message
		if lane := &want[got[0]]; bytes.Equal(got, (*lane)[0]) {
			*lane = (*lane)[1:]
		} else {
			t.Fatalf("message %d is not the next of its lane", i)
		}
	}
	send(toB, "")
	onB.expectText("")
}

func TestSmallMessagesOvertakeALargeOne(t *testing.T) {
	a, b := start(t), start(t)
	_, inKitchen, toKitchen, _ := pair(t, kitchen, a, b)
	_, inGarden, toGarden, _ := pair(t, garden, a, b)
	var round transport.Round
	round.Send(toKitchen, make([]byte, 40<<20), wire.Pages)
	round.Send(toKitchen, []byte("same Body"), wire.Ordinary)
	round.Send(toGarden, make([]byte, 100_000), wire.Pages)
	round.Flush()
	inKitchen.expectText("same Body")
	if got := len(inKitchen.expect("message").message); got != 40<<20 {
		t.Fatalf("the large message has %d bytes", got)
	}
	if len(inGarden.events) != 1 {
		t.Fatal("the other Body waited for the large message")
	}
}

func TestASmallMessageOvertakesPiecesWhichCountAsUnsentUntilWritten(t *testing.T) {
	_, onB, toB, _ := pair(t, kitchen, start(t), start(t))
	var round transport.Round
	round.Send(toB, make([]byte, 40<<20), wire.Pieces)
	if pieces, pages := toB.Unsent(wire.Pieces), toB.Unsent(wire.Pages); pieces == 0 || pages != 0 {
		t.Errorf("%d bytes of pieces are unsent, and %d of pages", pieces, pages)
	}
	round.Send(toB, []byte("a plan"), wire.Ordinary)
	round.Flush()
	onB.expectText("a plan")
	onB.expect("message")
	if left := toB.Unsent(wire.Pieces); left != 0 {
		t.Errorf("all have arrived, and %d bytes are unsent", left)
	}
}

func TestSimultaneousDialsNeverFlap(t *testing.T) {
	t.Parallel()
	var nodes []*node
	for range 8 {
		nodes = append(nodes, start(t))
	}
	var members []*member
	for i, n := range nodes {
		others := append(nodes[:i:i], nodes[i+1:]...)
		members = append(members, n.run(t, kitchen, true, others...))
	}
	for _, m := range members {
		for range len(nodes) - 1 {
			m.expect("up")
		}
	}
	for _, m := range members {
		m.expectNothing(50 * time.Millisecond)
	}
}

func TestAHostThatOnlyDialsOutIsReachedToo(t *testing.T) {
	phone, server := start(t), start(t)
	onPhone, onServer := phone.run(t, kitchen, true, server), server.run(t, kitchen, false, phone)
	onPhone.expect("up")
	send(onServer.expect("up").channel, "hello")
	onPhone.expectText("hello")
	if links := server.Links(); len(links) != 1 || !links[0].Up || links[0].Seen != "127.0.0.1" {
		t.Fatalf("links: %+v", links)
	}
}

func TestARestartedBodyGetsANewChannelAndNoOldMessage(t *testing.T) {
	a, b := start(t), start(t)
	onA, onB, old, _ := pair(t, kitchen, a, b)
	_, neighbour, toNeighbour, _ := pair(t, garden, a, b)

	var round transport.Round
	round.Send(old, []byte("for the old run"), wire.Ordinary)
	round.Send(old, make([]byte, 1<<20), wire.Pages)
	onB.Close()
	again := b.run(t, kitchen, true, a)
	round.Flush()

	onA.expect("down")
	fresh := onA.expect("up").channel
	send(old, "on the dead channel")
	send(fresh, "for the new run")
	again.expect("up")
	again.expectText("for the new run")
	send(toNeighbour, "undisturbed")
	neighbour.expectText("undisturbed")
}

func TestAHiddenBodyIsDownForItsPeers(t *testing.T) {
	onA, onB, _, _ := pair(t, kitchen, start(t), start(t))
	onB.Hide(true)
	onA.expect("down")
	onB.expect("down")
	onB.Hide(false)
	onA.expect("up")
	onB.expect("up")
}

func TestOnlyWantedKeysAndSharedBodiesGetIn(t *testing.T) {
	t.Parallel()
	a, b, stranger := start(t), start(t), start(t)
	onA, _, _, _ := pair(t, kitchen, a, b)
	private := a.run(t, garden, false)
	b.run(t, garden, true, a)
	stranger.run(t, kitchen, true, a)
	eventually(t, "the stranger is refused", func() bool { return stranger.Links()[0].Problem != "" })
	onA.expectNothing(100 * time.Millisecond)
	private.expectNothing(10 * time.Millisecond)
}

func TestAnotherHostAtThePeersAddressIsRefused(t *testing.T) {
	a, moved, other := start(t), start(t), start(t)
	other.run(t, kitchen, false, a)
	moved.run(t, kitchen, false, a)
	onA := a.run(t, kitchen, true, &node{key: moved.key, addr: other.addr})
	eventually(t, "the key is checked", func() bool { return strings.Contains(a.Links()[0].Problem, "not the one expected") })
	a.Suggest(moved.key, []string{moved.addr})
	if peer := onA.expect("up").channel.Peer(); peer != moved.key {
		t.Fatalf("connected to %s", peer.Short())
	}
}

func TestACloneIsRefusedWhileTheOriginalRuns(t *testing.T) {
	t.Parallel()
	x, y := start(t), start(t)
	// Which key is lower decides who arbitrates, so try both.
	for _, keys := range [][2][]byte{{x.private, y.private}, {y.private, x.private}} {
		a, original := startAs(t, keys[0], nil), startAs(t, keys[1], nil)
		onA, _, _, toA := pair(t, kitchen, a, original)
		clone := startAs(t, keys[1], nil)
		onClone := clone.run(t, kitchen, true, a)
		eventually(t, "the clone is refused", func() bool { return clone.Links()[0].Problem != "" })
		eventually(t, "the clone is known of", func() bool { return len(a.Twins()) > 0 })
		eventually(t, "the clone is told", func() bool { return len(clone.Twins()) > 0 })
		onClone.expectNothing(100 * time.Millisecond)
		send(toA, "original")
		onA.expectText("original")

		original.Close()
		onA.expect("down")
		send(onClone.expect("up").channel, "successor")
		onA.expect("up")
		onA.expectText("successor")
	}
}

func TestACutIsNoticedFromBothSidesAndHeals(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, rule := range []impair.Rule{{Cut: true}, {Deaf: true}, {Cut: true, Deaf: true}} {
		t.Run(fmt.Sprintf("%+v", rule), func(t *testing.T) {
			t.Parallel()
			a := startImpaired(t)
			onA, onB, _, _ := pair(t, kitchen, a, start(t))
			a.impair(rule)
			onA.expect("down")
			onB.expect("down")
			if rule.Cut && rule.Deaf {
				onA.expectNothing(300 * time.Millisecond)
				onB.expectNothing(time.Millisecond)
			}
			a.impair(impair.Rule{})
			send(onA.expect("up").channel, "healed")
			onB.expect("up")
			onB.expectText("healed")
		})
	}
}

func TestALinkThatDropsLargePacketsGoesDown(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	a := startImpaired(t)
	_, onB, toB, _ := pair(t, kitchen, a, start(t))
	a.impair(impair.Rule{SmallPackets: true})
	send(toB, "small")
	onB.expectText("small")
	send(toB, strings.Repeat("large", 1000))
	onB.expect("down")
}

func TestAnIdleSessionStaysUp(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	onA, _, _, _ := pair(t, kitchen, start(t), start(t))
	onA.expectNothing(2500 * time.Millisecond)
}

// gatedWire writes nothing while its gate is locked.
type gatedWire struct {
	transport.Wire
	gate *sync.Mutex
}

func (w gatedWire) pass(write func([]byte) (int, error), p []byte) (int, error) {
	w.gate.Lock()
	defer w.gate.Unlock()
	return write(p)
}

func (w gatedWire) Write(p []byte) (int, error)    { return w.pass(w.Wire.Write, p) }
func (w gatedWire) TryWrite(p []byte) (int, error) { return w.pass(w.Wire.TryWrite, p) }

func TestAFloodEndsOnlyItsOwnChannel(t *testing.T) {
	flood := make([][]byte, 12)
	for i := range flood {
		flood[i] = make([]byte, 32<<20)
	}
	var gate sync.Mutex
	a, b := startWith(t, nil, func(config *transport.Config) {
		config.Wrap = func(_ ident.Key, w transport.Wire) transport.Wire { return gatedWire{w, &gate} }
	}), start(t)
	flooder, flooded, toFlooded, _ := pair(t, kitchen, a, b)
	_, neighbour, toNeighbour, _ := pair(t, garden, a, b)
	var round transport.Round
	// A heartbeat may start the writer at any time, and loopback could then keep up with the flood.
	gate.Lock()
	round.Send(toNeighbour, bytes.Repeat([]byte("n"), 50_000), wire.Pages)
	for _, large := range flood {
		round.Send(toFlooded, large, wire.Pages)
	}
	gate.Unlock()
	round.Flush()
	for _, m := range []*member{flooder, flooded} {
		m.expect("down")
		m.expect("up")
	}
	neighbour.expectText(strings.Repeat("n", 50_000))
}

func TestClientsShareThePort(t *testing.T) {
	host, owner := start(t), start(t)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		key, shown := transport.KeyOf(r.TLS)
		fmt.Fprint(w, shown, key == owner.key)
	})}
	go func() { _ = server.Serve(host.Clients()) }()
	defer server.Close()

	trust := func(key ident.Key) bool { return key == host.key }
	for want, request := range map[string]struct {
		scheme    string
		transport *http.Transport
	}{
		"true true":    {"https://", &http.Transport{TLSClientConfig: transport.ClientConfig(&owner.certificate, trust)}},
		"false false":  {"https://", &http.Transport{TLSClientConfig: transport.ClientConfig(nil, trust), ForceAttemptHTTP2: true}},
		"Use https://": {"http://", &http.Transport{}},
	} {
		response, err := (&http.Client{Transport: request.transport}).Get(request.scheme + host.addr)
		must(t, err)
		got, _ := io.ReadAll(response.Body)
		response.Body.Close()
		request.transport.CloseIdleConnections()
		if !strings.Contains(string(got), want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAKeyAlwaysGivesTheSameCertificate(t *testing.T) {
	n := start(t)
	again, key, err := transport.Certificate(bytes.ReplaceAll(n.private, []byte("\n"), []byte("\r\n")))
	must(t, err)
	if key != n.key || !bytes.Equal(again.Certificate[0], n.certificate.Certificate[0]) {
		t.Fatal("the certificate changed")
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	for _, link := range []impair.Profile{"", impair.Home} {
		b.Run("link="+string(link), func(b *testing.B) {
			x, y := start(b), start(b)
			if link != "" {
				x, y = startImpaired(b), startImpaired(b)
				x.impair(impair.Rule{Link: link})
				y.impair(impair.Rule{Link: link})
			}
			onX, onY, toY, toX := pair(b, kitchen, x, y)
			var round transport.Round
			message := make([]byte, 300)
			hop := func(c *transport.Channel, to *member) {
				round.Send(c, append(wire.Borrow(), message...), wire.Ordinary)
				round.Flush()
				(<-to.events).channel.Done(len(message))
			}
			b.ReportAllocs()
			for b.Loop() {
				hop(toY, onY)
				hop(toX, onX)
			}
		})
	}
}

func BenchmarkBulk(b *testing.B) {
	_, onY, toY, _ := pair(b, kitchen, start(b), start(b))
	var round transport.Round
	message := make([]byte, 16<<20)
	b.SetBytes(int64(len(message)))
	for b.Loop() {
		round.Send(toY, append(wire.Grow(wire.Borrow(), len(message)), message...), wire.Pages)
		round.Flush()
		onY.expect("message")
	}
}
