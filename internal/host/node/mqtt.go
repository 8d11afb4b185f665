package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/floating"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/knock"
)

// doorRetry spaces the attempts at a door whose port is taken, or whose Body the host has yet to join.
const doorRetry = 100 * time.Millisecond

// ServeMQTT serves brokers at these doors until Close, remembers them, and returns the addresses that it listens on.
// With nil, it takes those that it remembers. One of those cannot stop the host, even if a service gives it again, and opens as soon as it can.
func (n *Node) ServeMQTT(doors []hostdir.Door) (addrs []string, _ error) {
	remembered, err := n.Doors()
	if doors == nil {
		if doors = slices.Clone(remembered); err != nil {
			return nil, err
		}
	}
	views, _ := n.views()
	for i, door := range doors {
		known := slices.IndexFunc(remembered, func(old hostdir.Door) bool { return old.Asked() == door.Asked() })
		if known >= 0 {
			door = remembered[known].Follow(views)
		}
		if b, err := n.bodyAt(door); err == nil {
			door.Pinned = b.ID().String()
		}
		addr, err := n.open(door)
		switch doors[i] = door; {
		case err == nil:
			addrs = append(addrs, addr)
		case known < 0:
			return nil, fmt.Errorf("--mqtt %s: %w", door.Addr, err)
		default:
			slog.Warn("the host cannot serve MQTT for now, and will keep trying", "at", door.Addr, "error", err)
			go n.retry(func() error { _, err := n.open(door); return err })
		}
	}
	if err != nil || !slices.Equal(doors, remembered) {
		if err := n.RememberDoors(doors); err != nil { // A full disk must not stop the host.
			slog.Warn("the host cannot remember where it serves MQTT", "error", err)
		}
	}
	return addrs, nil
}

// open listens at a door. On a host that has no Body yet, clients wait for the first.
func (n *Node) open(door hostdir.Door) (string, error) {
	if _, err := n.bodyAt(door); err != nil && (door.Body != "" || len(n.Bodies()) > 0) {
		return "", err
	}
	socket, err := knock.Listen(door.Addr, floating.Tickle)
	if err != nil {
		return "", err
	}
	door.Addr = socket.Addr().String()
	go n.serve(door, socket)
	return door.Addr, nil
}

// serve gives a socket to the door's Body, and opens the door anew if the host joins that Body afresh.
func (n *Node) serve(door hostdir.Door, socket *knock.Door) {
	var b *host.Body
	if !n.retry(func() (err error) { b, err = n.bodyAt(door); return err }) {
		socket.Close()
		return
	}
	n.listeners.Serve(b, n.addresses.MQTT(b, socket), door, socket)
	if <-b.Ended(); n.listeners.Closed() {
		return
	}
	n.addresses.Drop(b)
	n.listeners.Drop(b)
	door.Pinned = b.ID().String()
	n.retry(func() (err error) {
		if n.Body(b.ID()) == b {
			return host.ErrStopped
		}
		_, err = n.open(door)
		return err
	})
}

// retry reports whether an attempt succeeded before the host was closed.
func (n *Node) retry(attempt func() error) bool {
	for attempt() != nil {
		if time.Sleep(doorRetry); n.listeners.Closed() {
			return false
		}
	}
	return true
}

func (n *Node) views() (views []*view.View, bodies map[*view.View]*host.Body) {
	bodies = map[*view.View]*host.Body{}
	for _, b := range n.Bodies() {
		v := b.View()
		views, bodies[v] = append(views, v), b
	}
	return views, bodies
}

func (n *Node) bodyAt(door hostdir.Door) (*host.Body, error) {
	name := cmp.Or(door.Pinned, door.Body)
	views, bodies := n.views()
	if name == "" && len(views) > 1 {
		return nil, fmt.Errorf("this host belongs to %d Bodies; say whose port this is, as BODY=HOST:PORT", len(views))
	}
	picked, err := hostdir.Pick(views, name)
	return bodies[picked], err
}
