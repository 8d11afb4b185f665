package node

import (
	"fmt"
	"net"
	"strings"

	"github.com/hearthnet/bodyline/internal/client"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/listener"
)

// ServeMQTT serves one Body's broker until Close, and returns the address that it listens on. The place is
// HOST:PORT or, on a host with several Bodies, BODY=HOST:PORT. A device names no Body, so each needs its own port.
func (n *Node) ServeMQTT(place string) (string, error) {
	name, addr, named := strings.Cut(place, "=")
	if !named {
		name, addr = "", place
	}
	b, err := n.bodyNamed(name)
	if err != nil {
		return "", err
	}
	socket, err := net.Listen("tcp", addr)
	if err != nil {
		return "", err
	}
	if n.listeners[b] == nil {
		strangers, guests := n.api.Rooms()
		n.listeners[b] = listener.New(b, strangers, guests)
	}
	n.listeners[b].Serve(socket)
	return socket.Addr().String(), nil
}

func (n *Node) bodyNamed(name string) (*host.Body, error) {
	var views []*view.View
	bodies := map[*view.View]*host.Body{}
	for _, b := range n.Bodies() {
		v := b.View()
		views, bodies[v] = append(views, v), b
	}
	if name == "" && len(views) > 1 {
		return nil, fmt.Errorf("this host belongs to %d Bodies; say whose port this is, as BODY=HOST:PORT", len(views))
	}
	picked, err := client.Pick(views, name)
	return bodies[picked], err
}
