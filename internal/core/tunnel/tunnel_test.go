package tunnel

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/local"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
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

func key(i int) ident.Key { return ident.Key{byte(i)} }

func viewOf(members ...int) *view.View {
	v := &view.View{}
	for _, i := range members {
		v.Members = append(v.Members, view.Member{ID: view.MemberID(i + 1), Key: key(i)})
	}
	return v
}

func newNetwork(t *testing.T, seed uint64) *network {
	w := &network{t: t, random: rand.New(rand.NewPCG(seed, 0)), env: &coretest.Env{}}
	for i := range w.nodes {
		n := &node{Env: w.env, network: w, index: i, member: &local.Facts{Key: key(i), Self: view.Host{Member: view.MemberID(i + 1), Boot: 1}}}
		n.member.SetView(viewOf(0, 1, 2, 3))
		n.router, w.nodes[i] = New(n.member, n, n), n
	}
	return w
}

func (n *node) Random() uint64 { return n.random.Uint64() }

func (n *node) Send(to ident.Key, message []byte, lane wire.Lane) {
	if n.linked[n.index][to[0]] {
		n.lanes[n.index][to[0]][lane] = append(n.lanes[n.index][to[0]][lane], message)
	}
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

// run has random pairs send, and random lanes move, for this many milliseconds.
func (w *network) run(millis int) {
	pick := func() (int, int, wire.Lane) {
		return w.random.IntN(size), w.random.IntN(size), wire.Lane(w.random.IntN(int(wire.Lanes)))
	}
	for range millis {
		w.env.Clock += time.Millisecond
		if a, b, lane := pick(); w.nodes[a].up[b] {
			n := w.nodes[a]
			n.sent[b][lane]++
			n.router.Send(key(b), wire.AppendUints([]byte{0}, n.sessions[b], uint64(lane), n.sent[b][lane]), lane)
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

func (w *network) star(hub int) {
	for i := range size {
		w.link(hub, i, true)
	}
	w.run(1000)
}

func TestSessionsKeepTheirOrderAndFollowWhoCanReachWhom(t *testing.T) {
	for seed := range uint64(100) {
		w := newNetwork(t, seed)
		for range 60 {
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
