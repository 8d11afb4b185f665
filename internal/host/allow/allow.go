// Package allow says what a host's operator lets one Body use there. It only judges; the host
// stores and enforces. The reasons are in journal/shared-host.md.
//
// Nothing that a Body's log or tokens say can widen an Allowance. The caller asks at each use, and for the
// network with the address that it will dial.
package allow

import (
	"slices"
)

// Exec is the capability to run commands as the host's user. Only the operator ever grants it.
const Exec = "exec"

// Any, as a network rule or as the one word of a command, matches all.
const Any = "any"

// maxNoted bounds each list that an open Allowance adds to by itself.
const maxNoted = 256

// Allowance is what one Body may use on one host, beside the secrets and folders kept for it.
// The zero Allowance permits nothing.
type Allowance struct {
	// Open is set for a host's first Body, until a second joins or the operator denies something.
	// Meanwhile the Body may use anything but Exec, and what it uses is added to the lists.
	Open bool `json:"open,omitempty"`
	// Unconfined says whether the Body's commands are the operator's own, as those of a host's first Body are. Older versions left it out.
	Unconfined *bool `json:"first,omitempty"`
	// Trusted is set if the operator has asked for that. On a shared host, to have come first is not enough.
	Trusted bool `json:"trusted,omitempty"`
	// CameFirst keeps the Body's rank once the operator has decided on its commands. Until then, Unconfined gives the rank too.
	CameFirst *bool `json:"came_first,omitempty"`
	// Guest is set for a Body that the host joined when it had another. It keeps no data here without storage.
	Guest bool `json:"guest,omitempty"`
	// Kept is the replica that a Guest had here under an older version. The host goes on standing in for a Body that needs that.
	Kept         uint64   `json:"kept,omitempty"`
	Capabilities []string `json:"capabilities"`
	// Commands holds the words with which a command may start.
	Commands [][]string `json:"commands"`
	// Network holds rules as CheckRule takes them.
	Network []string `json:"network"`
	// Members holds the addresses that the Body's members had when the host joined, as far as its operator allowed them,
	// and those that members have since called from. They may be dialled to look for a member, and for nothing else. Older versions left it out.
	Members []string `json:"member_addrs,omitzero"`
	// MemoryBytes and DiskBytes are the Body's shares of the host. Zero means no bound of its own.
	MemoryBytes int64 `json:"memory_bytes,omitempty"`
	DiskBytes   int64 `json:"disk_bytes,omitempty"`
}

// Rank is what a Body gets on a host for having come first.
type Rank struct {
	// First leaves its commands unconfined, and StandsIn lets the host hold it without offering storage.
	First    bool `json:"first,omitempty"`
	StandsIn bool `json:"stands_in,omitempty"`
}

// IsFirst reports whether the Body is known to be the host's first, and so the operator's own.
func (a *Allowance) IsFirst() bool {
	if a.CameFirst != nil {
		return *a.CameFirst
	}
	return a.IsUnconfined()
}

// Trust notes whether the operator lets the commands of a Body run unconfined.
func (a *Allowance) Trust(trusted bool) {
	a.CameFirst = new(a.IsFirst())
	a.Unconfined, a.Trusted = &trusted, trusted
}

// IsUnconfined reports whether the Body's commands may do all that the host's user can.
func (a *Allowance) IsUnconfined() bool { return a.Unconfined != nil && *a.Unconfined }

// Undecided reports whether the Body has commands that are unconfined only because it came first.
func (a *Allowance) Undecided() bool {
	return a.IsUnconfined() && !a.Trusted && a.Offers(Exec) && len(a.Commands) > 0
}

// Offers reports whether the Body may count on a capability.
func (a *Allowance) Offers(capability string) bool {
	return a.Open && capability != Exec || slices.Contains(a.Capabilities, capability)
}

// Runs reports whether a command is listed.
func (a *Allowance) Runs(argv []string) bool {
	return slices.ContainsFunc(a.Commands, func(start []string) bool {
		return slices.Equal(start, []string{Any}) || len(start) > 0 && slices.Equal(start, argv[:min(len(start), len(argv))])
	})
}

// Close leaves an open Allowance with what is listed, and with those of its member's offers that
// it was being given.
func (a *Allowance) Close(offers []string) {
	for _, offer := range offers {
		if a.Offers(offer) {
			a.Capabilities = With(a.Capabilities, offer)
		}
	}
	a.Open = false
}

// Full reports whether an open Allowance has stopped adding to its lists.
func (a *Allowance) Full() bool {
	return max(len(a.Capabilities), len(a.Commands), len(a.Network)) >= maxNoted
}

// With adds to a list what it does not have.
func With(list []string, items ...string) []string {
	for _, item := range items {
		if !slices.Contains(list, item) {
			list = append(list, item)
		}
	}
	return list
}
