package tunnel

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/msg"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

const size = 4

// network joins routers by lanes that move at random. Each node numbers what it sends, as a member would not.
type network struct {
	t      *testing.T
	random *rand.Rand
	env    *coretest.Env
	nodes  [size]*node
	linked [size][size]bool
	lanes  [size][size][wire.Lanes][][]byte
}

type node struct {
	local.Env
	*network
	index  int
	member *local.Facts
	router *Router
	up     [size]bool
	downs  int
	// got is the last number from each peer in each lane, or 0 at the start of a session.
	sent, got [size][wire.Lanes]uint64
	// sessions counts each peer's Ups here, and theirs is the count that its messages last bore.
	sessions [size]uint64
	theirs   [size][wire.Lanes]uint64
}

var openers = [size]seal.Opener{seal.OpenerOf([]byte{0}), seal.OpenerOf([]byte{1}), seal.OpenerOf([]byte{2}), seal.OpenerOf([]byte{3})}

// private ends every message that a node sends.
const private = "the door is open"

func key(i int) ident.Key { return ident.Key{byte(i)} }

func viewOf(members ...int) *view.View {
	v := &view.View{}
	for _, i := range members {
		v.Members = append(v.Members, view.Member{ID: view.MemberID(i + 1), Key: key(i), SealKey: openers[i].Reader()})
	}
	return v
}

func newNetwork(t *testing.T, seed uint64) *network {
	w := &network{t: t, random: rand.New(rand.NewPCG(seed, 0)), env: &coretest.Env{}}
	for i := range w.nodes {
		n := &node{Env: w.env, network: w, index: i, member: &local.Facts{Key: key(i), Opener: openers[i], Self: view.Host{Member: view.MemberID(i + 1), Boot: 1}}}
		n.member.SetView(viewOf(0, 1, 2, 3))
		n.router, w.nodes[i] = New(n.member, n, n), n
	}
	return w
}

func (n *node) Random() uint64 { return n.random.Uint64() }

func (n *node) Send(to ident.Key, message []byte, lane wire.Lane) {
	if n.router.blind(to) && passesThrough(message) && bytes.Contains(message, []byte(private)) {
		n.t.Fatalf("%d shows the blind holder what it has for another", n.index)
	}
	if n.linked[n.index][to[0]] {
		n.lanes[n.index][to[0]][lane] = append(n.lanes[n.index][to[0]][lane], message)
	}
}

// passesThrough reports whether a message has data on its way to a go-between.
func passesThrough(message []byte) bool {
	return bytes.HasPrefix(message, []byte{msg.KindTunnel, opData, 0})
}

func (n *node) Up(peer ident.Key, _ peers.Opening) {
	if n.up[peer[0]] {
		n.t.Fatalf("%d heard twice that %d is up", n.index, peer[0])
	}
	n.up[peer[0]], n.got[peer[0]] = true, [wire.Lanes]uint64{}
	n.sessions[peer[0]]++
}

func (n *node) Uses(peer ident.Key) bool { return n.got[peer[0]] != [wire.Lanes]uint64{} }

func (n *node) Down(peer ident.Key) { n.up[peer[0]], n.downs = false, n.downs+1 }

// Receive allows a gap only if one end or the other has had a Down since the last message.
func (n *node) Receive(from ident.Key, message []byte) {
	in := wire.NewReader(message[1:])
	session, lane, number := in.Uint(), in.Uint(), in.Uint()
	last, theirs := &n.got[from[0]][lane], &n.theirs[from[0]][lane]
	if !n.up[from[0]] || number <= *last || *last != 0 && session == *theirs && number != *last+1 {
		n.t.Fatalf("%d got number %d after %d from %d (up: %v)", n.index, number, *last, from[0], n.up[from[0]])
	}
	*last, *theirs = number, session
}

func (w *network) link(a, b int, linked bool) {
	if a == b || w.linked[a][b] == linked {
		return
	}
	w.linked[a][b], w.linked[b][a] = linked, linked
	for _, pair := range [][2]int{{a, b}, {b, a}} {
		if linked {
			w.nodes[pair[0]].router.PeerUp(key(pair[1]), 0)
		} else {
			w.lanes[pair[0]][pair[1]] = [wire.Lanes][][]byte{}
			w.nodes[pair[0]].router.PeerDown(key(pair[1]))
		}
	}
}

func (n *node) send(to int, lane wire.Lane) {
	n.sent[to][lane]++
	n.router.Send(key(to), append(wire.AppendUints([]byte{0}, n.sessions[to], uint64(lane), n.sent[to][lane]), private...), lane)
}

// run has random pairs send, and random lanes move, for this many milliseconds.
func (w *network) run(millis int) {
	pick := func() (int, int, wire.Lane) {
		return w.random.IntN(size), w.random.IntN(size), wire.Lane(w.random.IntN(int(wire.Lanes)))
	}
	for range millis {
		w.env.Clock += time.Millisecond
		if a, b, lane := pick(); w.nodes[a].up[b] {
			w.nodes[a].send(b, lane)
		}
		for range 8 {
			if a, b, lane := pick(); len(w.lanes[a][b][lane]) > 0 {
				message := w.lanes[a][b][lane][0]
				w.lanes[a][b][lane] = w.lanes[a][b][lane][1:]
				w.nodes[b].router.Receive(key(a), message)
			}
		}
		for _, n := range w.nodes {
			n.member.Begin(w.env.Clock)
			n.router.Poll()
		}
	}
}

// makeBlind has these nodes hear that node 0 is blind.
func (w *network) makeBlind(knowing ...int) {
	for _, i := range knowing {
		v := viewOf(0, 1, 2, 3)
		v.Members[0].Blind = true
		w.nodes[i].member.SetView(v)
	}
}

func (w *network) star(hub int) {
	for i := range size {
		w.link(hub, i, true)
	}
	w.run(1000)
}

func TestSessionsKeepTheirOrderAndFollowWhoCanReachWhom(t *testing.T) {
	testkit.Long(t)
	for seed := range uint64(100) {
		w := newNetwork(t, seed)
		for range 60 {
			if seed%2 == 1 {
				w.makeBlind(w.random.IntN(size))
			}
			w.link(w.random.IntN(size), w.random.IntN(size), w.random.IntN(2) == 0)
			w.run(w.random.IntN(150))
		}
		w.run(4000)
		for a, n := range w.nodes {
			for b := range size {
				reaches := w.linked[a][b]
				for via := range size {
					reaches = reaches || a != b && w.linked[a][via] && w.linked[via][b]
				}
				if n.up[b] != reaches {
					t.Fatalf("seed %d: %d has %d up: %v, with links %v", seed, a, b, n.up[b], w.linked)
				}
			}
		}
	}
}

func TestADirectSessionTakesOverWithoutABreak(t *testing.T) {
	for seed := range uint64(50) {
		w := newNetwork(t, seed)
		if seed%2 == 1 {
			w.makeBlind(0, 1, 2, 3)
		}
		w.star(0)
		if via, tunnelled := w.nodes[1].router.Via(key(2)); !tunnelled || via != key(0) {
			t.Fatalf("seed %d: no tunnel", seed)
		}
		w.link(1, 2, true)
		w.run(3000)
		if _, tunnelled := w.nodes[1].router.Via(key(2)); tunnelled || w.nodes[1].downs+w.nodes[2].downs > 0 {
			t.Fatalf("seed %d: tunnelled: %v, after %d and %d breaks", seed, tunnelled, w.nodes[1].downs, w.nodes[2].downs)
		}
	}
}

// The removed member does not know. Whichever of the go-between and the far end does shuts it out.
func TestARemovedMemberHasNoTunnel(t *testing.T) {
	for _, knows := range []int{0, 1} {
		w := newNetwork(t, 1)
		w.star(0)
		w.nodes[knows].member.SetView(viewOf(0, 1, 2))
		w.run(3000)
		if w.nodes[1].up[3] || !w.nodes[1].up[2] {
			t.Errorf("with node %d knowing of the removal, node 1 has these up: %v", knows, w.nodes[1].up)
		}
	}
}

func TestASealedTunnelEndsAtAMessageThatIsOutOfPlace(t *testing.T) {
	for name, spoil := range map[string]func(a, b []byte) [][]byte{
		"lost":     func(_, b []byte) [][]byte { return [][]byte{b} },
		"repeated": func(a, _ []byte) [][]byte { return [][]byte{a, a} },
		"damaged":  func(a, _ []byte) [][]byte { a[len(a)-1]++; return [][]byte{a} },
	} {
		w := newNetwork(t, 1)
		w.makeBlind(0, 1, 2, 3)
		w.star(0)
		from, to, first, second := w.nodes[1], w.nodes[2], &w.lanes[1][0][wire.Pages], &w.lanes[0][2][wire.Pages]
		for range 2 {
			from.send(2, wire.Pages)
		}
		for _, message := range *first {
			w.nodes[0].router.Receive(key(1), message)
		}
		last := len(*second) - 2
		for _, message := range append((*second)[:last:last], spoil((*second)[last], (*second)[last+1])...) {
			to.router.Receive(key(0), message)
		}
		if *first, *second = nil, nil; to.up[1] {
			t.Errorf("the session has outlasted a message that was %s", name)
		}
		if w.run(2000); !to.up[1] || !from.up[2] {
			t.Errorf("no new session follows a message that was %s", name)
		}
	}
}

func TestASealedTunnelJoinsOnlyTheOwnersOfBothKeys(t *testing.T) {
	for _, stranger := range []int{1, 2} {
		w := newNetwork(t, 1)
		w.makeBlind(0, 1, 2, 3)
		w.nodes[stranger].member.Opener = seal.OpenerOf([]byte("another"))
		if w.star(0); w.nodes[1].sessions[2]+w.nodes[2].sessions[1] > 0 || !w.nodes[3].up[3-stranger] {
			t.Errorf("with another key at node %d, these are up: %v, %v and %v", stranger, w.nodes[1].up, w.nodes[2].up, w.nodes[3].up)
		}
	}
}
