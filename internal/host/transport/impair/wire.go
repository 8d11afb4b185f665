package impair

import (
	"bytes"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/host/nonblock"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

const (
	// windowBytes is how much can be on its way before the wire pushes back, as TCP would.
	windowBytes = 4 << 20
	// giveUpAfter is how long a closed wire waits for a cut to heal before it closes for real.
	giveUpAfter = time.Minute
)

// wire is an impaired transport.Wire. Writes join a queue, from which a courier passes them on.
type wire struct {
	transport.Wire
	network *Network
	peer    ident.Key
	born    time.Time

	// closed is closed by Close, and abandoned a while later.
	closed, abandoned chan struct{}
	close             func()

	mu      sync.Mutex
	changed sync.Cond
	profile Profile
	delay   Delay
	// queue[0] stays in place while the courier delivers it.
	queue       []packet
	queuedBytes int
	failure     error
}

type packet struct {
	data []byte
	due  time.Time
}

// Wrap impairs the wire to a peer. It fits transport.Config.Wrap.
func (n *Network) Wrap(peer ident.Key, inner transport.Wire) transport.Wire {
	w := &wire{
		Wire: inner, network: n, peer: peer, born: time.Now(),
		closed: make(chan struct{}), abandoned: make(chan struct{}),
	}
	w.changed.L = &w.mu
	w.close = sync.OnceFunc(func() {
		close(w.closed)
		w.fail(net.ErrClosed)
		_ = inner.SetReadDeadline(time.Now()) // frees the reader; fails only if it is free already
		time.AfterFunc(giveUpAfter, func() {
			close(w.abandoned)
			inner.Close()
		})
	})
	go w.courier()
	return w
}

func (w *wire) rule() Rule { return w.network.current.Load().of(w.peer) }

// await waits until the rule no longer blocks, and reports false if quit closes first.
func (w *wire) await(quit <-chan struct{}, blocks func(Rule) bool) bool {
	for {
		rules := w.network.current.Load()
		if !blocks(rules.of(w.peer)) {
			return true
		}
		select {
		case <-rules.replaced:
		case <-quit:
			return false
		}
	}
}

func (w *wire) Read(p []byte) (int, error) {
	n, err := w.Wire.Read(p)
	if !w.await(w.closed, func(r Rule) bool { return r.Deaf }) {
		return 0, net.ErrClosed
	}
	return n, err
}

func (w *wire) Unread() bool { return !w.rule().Deaf && w.Wire.Unread() }

func (w *wire) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.failure == nil && w.queuedBytes >= windowBytes {
		w.changed.Wait()
	}
	return w.enqueue(p, w.rule().Link)
}

func (w *wire) TryWrite(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	rule := w.rule()
	switch {
	case w.failure == nil && len(w.queue) == 0 && rule == Rule{}:
		return w.Wire.TryWrite(p)
	case w.queuedBytes >= windowBytes:
		return 0, w.failure
	}
	return w.enqueue(p, rule.Link)
}

func (w *wire) enqueue(p []byte, profile Profile) (n int, err error) {
	if w.failure != nil {
		return 0, w.failure
	}
	due, err := w.due(profile)
	if err != nil {
		return 0, err
	}
	w.queue = append(w.queue, packet{data: bytes.Clone(p), due: due})
	w.queuedBytes += len(p)
	w.changed.Broadcast()
	return len(p), nil
}

// due is when something that is sent now arrives.
func (w *wire) due(profile Profile) (due time.Time, err error) {
	if w.delay == nil || profile != w.profile {
		w.profile = profile
		if w.delay, err = profile.Delay(rand.New(rand.NewPCG(rand.Uint64(), 0))); err != nil {
			return due, err
		}
	}
	now := time.Now()
	return now.Add(w.delay(now.Sub(w.born))), nil
}

// Forward gives a datagram the stream's delay and stalls. It is lost where the stream would be held back.
func (w *wire) Forward(datagram []byte, send func([]byte)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch rule := w.rule(); {
	case rule.Cut || rule.NoDatagrams:
	case rule.Link == "":
		send(datagram)
	default:
		if due, err := w.due(rule.Link); err == nil {
			datagram = bytes.Clone(datagram)
			time.AfterFunc(time.Until(due), func() { send(datagram) })
		}
	}
}

func (w *wire) Admits() bool { return !w.rule().Deaf }

// Close returns at once. The peer learns of it after what was written, and not through a cut.
func (w *wire) Close() error {
	w.close()
	return nil
}

func (w *wire) fail(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.failure = err
	w.changed.Broadcast()
}

func (w *wire) courier() {
	defer w.Wire.Close()
	var alarm nonblock.Alarm
	defer alarm.Close()
	for {
		next, open := w.oldest()
		alarm.Sleep(time.Until(next.due))
		blocks := func(r Rule) bool { return r.Cut || r.SmallPackets && len(next.data) > smallPacketBytes }
		if !w.await(w.abandoned, blocks) || !open {
			return
		}
		// A failure is left for the reader to find, which it does only if it is not deaf.
		_, _ = w.Wire.Write(next.data)
		w.delivered()
	}
}

// oldest waits for a packet. It reports false once the wire is closed and has none left.
func (w *wire) oldest() (packet, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.queue) == 0 {
		if w.failure != nil {
			return packet{}, false
		}
		w.changed.Wait()
	}
	return w.queue[0], true
}

func (w *wire) delivered() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queuedBytes -= len(w.queue[0].data)
	w.queue[0], w.queue = packet{}, w.queue[1:]
	w.changed.Broadcast()
}
