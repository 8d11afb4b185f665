package host

import (
	"fmt"

	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/host/transport"
)

// Locate has the host dial a member at an address. That needs no majority, and a wrong address
// harms nothing, because the member must show its key there.
func (h *Host) Locate(name, addr string) error {
	if addr == None || hostdir.CheckAddresses("", []string{addr}) != nil {
		return fmt.Errorf("%q is no address; give a host or host:port", addr)
	}
	found := false
	for _, b := range h.unsortedBodies() {
		for _, member := range b.View().Members {
			if member.Name == name && member.Key != h.Key() {
				h.transport.Locate(member.Key, hostdir.WithPort(addr, DefaultPort))
				found = true
			}
		}
	}
	if !found {
		return fmt.Errorf("no Body of this host has another member named %q", name)
	}
	return nil
}

// Links describes the host's connections, those to this Body's members among them.
func (b *Body) Links() []transport.Link { return b.host.Links() }

// Twins lists the keys that two running hosts have, those of this Body's members among them.
func (b *Body) Twins() []transport.Twin { return b.host.transport.Twins() }
