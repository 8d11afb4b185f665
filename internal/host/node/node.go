// Package node puts a host together with what it serves. The command and the embedded host both
// run one.
//
// Close hands the host's work over before it stops serving. Only a process that runs nothing else may call
// OwnProcess, which sets up the whole runtime.
package node

import (
	"errors"
	"net"
	"net/netip"

	"github.com/hearthnet/bodyline/component"
	"github.com/hearthnet/bodyline/internal/host"
	"github.com/hearthnet/bodyline/internal/host/api"
	"github.com/hearthnet/bodyline/internal/host/backup/rota"
	"github.com/hearthnet/bodyline/internal/host/floating"
	"github.com/hearthnet/bodyline/internal/host/listener"
	"github.com/hearthnet/bodyline/internal/host/metrics"
	"github.com/hearthnet/bodyline/internal/host/web"
	"github.com/hearthnet/bodyline/internal/lang/kinds"
)

// Registry holds the built-in kinds and the given ones.
func Registry(custom ...component.Kind) (*component.Registry, error) {
	registry := kinds.Builtin()
	return registry, registry.Add(custom...)
}

// Node is a running host.
type Node struct {
	*host.Host
	api       *api.Server
	served    chan error
	addresses *floating.Set
	listeners *listener.Set
	backups   *rota.Rota
}

// Start opens a host's folder, runs its Bodies and serves its API, to which each of more may add.
func Start(options host.Options, more ...func(*host.Host, *api.Server)) (*Node, error) {
	h, err := host.Open(options)
	if err != nil {
		return nil, err
	}
	n := &Node{Host: h, api: api.New(h, options.Registry), served: make(chan error, 1)}
	n.listeners = n.api.ServeMQTT()
	n.addresses = floating.NewSet(h, func(b *host.Body, ip netip.Addr, holds bool) { n.listeners.Of(b).Holds(ip, holds) })
	web.Mount(n.api)
	metrics.Mount(n.api, h, n.listeners)
	for _, mount := range more {
		mount(h, n.api)
	}
	h.Start()
	n.backups = rota.Start(h)
	go func() {
		n.served <- n.api.Serve()
		close(n.served)
	}()
	return n, nil
}

// ServeWebhooks also takes values by plain HTTP at an address, until Close.
func (n *Node) ServeWebhooks(addr string) error {
	socket, err := net.Listen("tcp", addr)
	if err == nil {
		n.api.ServeWebhooks(n.addresses.Webhooks(socket))
	}
	return err
}

// Close hands over and stops. Clients are served until the hand-over is done.
func (n *Node) Close() error {
	n.addresses.Yield()
	defer n.addresses.Close()
	n.listeners.Close() // Devices take longer to move than work does, so they go first.
	n.backups.Close()
	err := n.Host.Close()
	n.api.Close()
	return errors.Join(err, <-n.served)
}
