// Package impair slows and cuts a host's links from inside the process, for benchmarks and
// fault runs. A host without lab conditions never calls it.
package impair

import (
	"sync/atomic"

	"github.com/hearthnet/bodyline/internal/core/ident"
)

// Rule is what happens on the link to one peer.
type Rule struct {
	// Link delays what is sent.
	Link Profile
	// Cut holds back what is sent, and Deaf what is received, closing included.
	Cut, Deaf bool
	// SmallPackets holds back any write of more than smallPacketBytes, and so all that follows it.
	SmallPackets bool
	// NoDatagrams drops those that are sent.
	NoDatagrams bool
}

const smallPacketBytes = 1200

// Network applies rules to the wires that it wraps.
type Network struct {
	current atomic.Pointer[rules]
}

type rules struct {
	of       func(peer ident.Key) Rule
	replaced chan struct{}
}

// NewNetwork returns a Network that impairs nothing yet.
func NewNetwork() *Network {
	n := new(Network)
	n.Set(func(ident.Key) Rule { return Rule{} })
	return n
}

// Set replaces the rules. The function is called often and from any goroutine.
func (n *Network) Set(ruleOf func(peer ident.Key) Rule) {
	if old := n.current.Swap(&rules{of: ruleOf, replaced: make(chan struct{})}); old != nil {
		close(old.replaced)
	}
}
