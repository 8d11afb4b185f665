package ledger

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

const (
	maxNamedSenders = 10_000
	maxSpentNames   = 1_000_000
	nameHashBytes   = 8
	// A brief name serves the retries of one call, so it need not be known for good.
	briefMark       = "~"
	maxBriefSenders = 4096
	maxSpentBriefly = 1 << 16
)

// spentNames holds a hash of each name whose sender was evicted. Such a name is refused from then
// on: it would start again from its first value, and so save the old ones twice.
type spentNames []byte

func nameHash(input, name string) []byte {
	hash := ident.Sum(wire.AppendBytes(wire.AppendBytes(nil, input), name))
	return hash[:nameHashBytes]
}

func (s spentNames) has(input, name string) bool {
	wanted := nameHash(input, name)
	for hash := range slices.Chunk(s, nameHashBytes) {
		if bytes.Equal(hash, wanted) {
			return true
		}
	}
	return false
}

// pool is the senders that evict each other.
type pool uint8

const (
	anonymousPool pool = iota
	lastingPool
	briefPool
)

func (b *Metadata) poolOf(name string) pool {
	switch {
	case name == "":
		return anonymousPool
	case strings.HasPrefix(name, briefMark) && b.View.Mended():
		return briefPool
	}
	return lastingPool
}

// admitBrief makes room for a sender with a brief name. Its hash leaves out the input, which a deploy may rename.
func (b *Metadata) admitBrief(name string, count int, oldest *Sender) *Rejection {
	if b.SpentBriefly.has("", name) {
		return errSpent(name, maxBriefSenders)
	}
	if count >= maxBriefSenders {
		forgotten := max(0, len(b.SpentBriefly)-(maxSpentBriefly-1)*nameHashBytes)
		b.SpentBriefly = slices.Concat(b.SpentBriefly[forgotten:], nameHash("", oldest.Name))
		delete(b.Senders, oldest.ID)
	}
	return nil
}

func errSpent(name string, others int) *Rejection {
	return reject(Invalid, "the name %q has been used before, but %d others since, or another input has had its input's name, so the Body no longer knows how far it came; "+
		"new values need a new name", name, others)
}

// admitName makes room for a new named sender, when there are count and oldest is the first to go.
func (b *Metadata) admitName(open *OpenSender, count int, oldest *Sender) *Rejection {
	spent := func(input string) bool { return b.SpentNames.has(input, open.Name) }
	if spent(open.Input) || slices.ContainsFunc(b.SpentUnder[open.Input], spent) {
		return errSpent(open.Name, maxNamedSenders)
	}
	if b.poolOf(open.Name) == briefPool {
		return b.admitBrief(open.Name, count, oldest)
	}
	if count < maxNamedSenders {
		return nil
	}
	if b.feeds(oldest) {
		if len(b.SpentNames) >= maxSpentNames*nameHashBytes {
			return reject(Invalid, "the Body has seen its limit of %d sender names; rename an input to free those that it still has", maxSpentNames)
		}
		b.SpentNames = append(b.SpentNames, nameHash(oldest.Input, oldest.Name)...)
	}
	delete(b.Senders, oldest.ID)
	return nil
}

// moveSpentNames follows a deploy, in which the components that stay get these names. The hashes cannot be made anew.
func (b *Metadata) moveSpentNames(names map[string]string) {
	if len(b.SpentNames) == 0 {
		return
	}
	under := map[string][]string{}
	maps.Copy(under, b.SpentUnder)
	for c := range b.Graph.Components {
		if old := b.Graph.Components[c].Name; b.Graph.Components[c].Edge == shape.Input && names[old] != "" && names[old] != old {
			under[names[old]] = slices.Compact(slices.Sorted(slices.Values(append([]string{old}, b.SpentUnder[old]...))))
		}
	}
	b.SpentUnder = under
}

// feeds reports whether a sender's input is still in the program.
func (b *Metadata) feeds(s *Sender) bool {
	_, found := b.Graph.Index(s.Input)
	return found
}

// goesBefore orders senders for eviction: named ones whose input is gone, then the least recently used.
func (b *Metadata) goesBefore(s, other *Sender) bool {
	if s.Name != "" && s.Input != other.Input && b.feeds(s) != b.feeds(other) {
		return b.feeds(other)
	}
	return s.Used < other.Used
}
