package floating

import (
	"errors"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/hearthnet/bodyline/internal/core/address"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// Silence is counted in questions, since a time would be false after a pause. When two hosts lose each other, the one
// that has lost the router too must say so first, so the other waits longer.
const (
	askEvery                      = time.Second
	cutOffPatience, apartPatience = 3, 5
)

// neighbours finds out whether the address's network answers this host. A carrier shows only that its own cable is
// whole, and members' signs of life take any path, so it asks the other members and the router by ARP.
type neighbours struct {
	site    *site
	arp     *arpSocket
	changed func()
	closed  chan struct{}

	mu              sync.Mutex
	members, router witnesses
}

// witnesses are addresses of which any one may answer for all.
type witnesses struct {
	addrs      []netip.Addr
	unanswered int
	// last is the latest packet from one of them. While that one answers, no other is asked and nothing is broadcast.
	last arp
}

func (w *witnesses) answer() bool { return len(w.addrs) > 0 && w.unanswered <= cutOffPatience }

// watchNeighbours calls changed whenever the host's isolation changes by itself.
func watchNeighbours(s *site, changed func()) (*neighbours, error) {
	socket, err := openARP(s.device, s.own)
	if err != nil {
		return nil, err
	}
	n := &neighbours{site: s, arp: socket, changed: changed, closed: make(chan struct{})}
	go n.listen()
	go n.keepAsking()
	return n, nil
}

// review finds the present neighbours, and returns the host's isolation from them.
func (n *neighbours) review(v *view.View) address.Isolation {
	var members, router []netip.Addr
	if gateway := gatewayOn(n.site.device); gateway.IsValid() {
		router = append(router, gateway)
	}
	for _, member := range v.Members {
		for _, addr := range member.Addrs {
			at, err := netip.ParseAddrPort(addr)
			if err == nil && v.Address().Prefix().Contains(at.Addr()) && at.Addr() != n.site.own {
				members = append(members, at.Addr())
			}
		}
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.members.addrs, n.router.addrs = members, router
	return n.isolation()
}

// isolation needs n.mu.
func (n *neighbours) isolation() address.Isolation {
	switch {
	case len(n.members.addrs)+len(n.router.addrs) > 0 && !n.members.answer() && !n.router.answer():
		return address.CutOff
	case len(n.members.addrs) > 0 && n.members.unanswered > apartPatience:
		return address.Apart
	}
	return 0
}

// update changes each kind of witness.
func (n *neighbours) update(change func(*witnesses)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	before := n.isolation()
	change(&n.members)
	change(&n.router)
	if n.isolation() != before {
		n.changed()
	}
}

func (n *neighbours) keepAsking() {
	for {
		select {
		case <-time.After(askEvery):
			n.update(n.ask)
		case <-n.closed:
			return
		}
	}
}

func (n *neighbours) ask(w *witnesses) {
	if len(w.addrs) == 0 {
		return
	}
	targets, to := w.addrs, everyone
	if w.unanswered == 0 && slices.Contains(w.addrs, w.last.sender) {
		targets, to = []netip.Addr{w.last.sender}, w.last.from
	}
	for _, target := range targets {
		n.arp.send(arp{from: n.site.hardware[0], sender: n.site.own, target: target}, to)
	}
	w.unanswered++
}

func (n *neighbours) listen() {
	buffer := make([]byte, arpBytes)
	for {
		size, _, err := n.arp.receive(buffer)
		if errors.Is(err, os.ErrClosed) {
			return
		}
		packet, ok := decodeARP(buffer[:size])
		n.update(func(w *witnesses) {
			if ok && slices.Contains(w.addrs, packet.sender) {
				w.last, w.unanswered = packet, 0
			}
		})
	}
}

// isolation watches the neighbours for as long as the host could have the address at this site.
func (f *owner) isolation(s *site, able bool) address.Isolation {
	if f.neighbours != nil && (!able || !f.neighbours.site.equal(s)) {
		f.stopWatching()
	}
	if able && f.neighbours == nil {
		f.neighbours, _ = watchNeighbours(s, f.surveySoon) // The next survey tries again.
	}
	if f.neighbours == nil {
		return 0
	}
	return f.neighbours.review(f.body.View())
}

func (f *owner) stopWatching() {
	if n := f.neighbours; n != nil {
		close(n.closed)
		n.arp.Close()
		f.neighbours = nil
	}
}
