package judge

import (
	"bytes"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Until format 4 every sender was in the Metadata, and opening one too many evicted another. An OpenSender
// without Shelved is still judged that way, and the names that it spent stay refused.

const (
	maxAnonymousSenders = 4096
	MaxNamedSenders     = 10_000
	NameHashBytes       = 8
	MaxBriefSenders     = 4096
	MaxSpentBriefly     = 1 << 16
)

// SpentNames holds a hash of each name whose sender was evicted. Such a name is refused from then
// on: it would start again from its first value, and so save the old ones twice.
type SpentNames []byte

func NameHash(input, name string) []byte {
	hash := ident.Sum(wire.AppendBytes(wire.AppendBytes(nil, input), name))
	return hash[:NameHashBytes]
}

func (s SpentNames) has(input, name string) bool {
	wanted := NameHash(input, name)
	for hash := range slices.Chunk(s, NameHashBytes) {
		if bytes.Equal(hash, wanted) {
			return true
		}
	}
	return false
}

// admitBrief makes room for a sender with a brief name. Its hash leaves out the input, which a deploy may rename.
func (b *Metadata) admitBrief(name string, count int, oldest *KnownSender) *record.Rejection {
	if b.SpentBriefly.has("", name) {
		return errSpent(name, MaxBriefSenders)
	}
	if count >= MaxBriefSenders {
		forgotten := max(0, len(b.SpentBriefly)-(MaxSpentBriefly-1)*NameHashBytes)
		b.SpentBriefly = slices.Concat(b.SpentBriefly[forgotten:], NameHash("", oldest.Name))
		delete(b.Senders, oldest.ID)
	}
	return nil
}

// admitName makes room for a new named sender, when there are count and oldest is the first to go.
func (b *Metadata) admitName(open *record.OpenSender, count int, oldest *KnownSender) *record.Rejection {
	if b.wasSpent(open) {
		return errSpent(open.Name, MaxNamedSenders)
	}
	if b.poolOf(open.Name) == BriefPool {
		return b.admitBrief(open.Name, count, oldest)
	}
	if count < MaxNamedSenders {
		return nil
	}
	if b.feeds(oldest) {
		if len(b.SpentNames) >= MaxSpentNames*NameHashBytes {
			return record.Reject(record.Invalid, "the Body has seen its limit of %d sender names; rename an input to free those that it still has", MaxSpentNames)
		}
		b.SpentNames = append(b.SpentNames, NameHash(oldest.Input, oldest.Name)...)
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
func (b *Metadata) feeds(s *KnownSender) bool {
	_, found := b.Graph.Index(s.Input)
	return found
}

// goesBefore orders senders for eviction: named ones whose input is gone, then the least recently used.
func (b *Metadata) goesBefore(s, other *KnownSender) bool {
	if s.Name != "" && s.Input != other.Input && b.feeds(s) != b.feeds(other) {
		return b.feeds(other)
	}
	return s.Used < other.Used
}

// wasSpent reports whether a name is among the SpentNames.
func (b *Metadata) wasSpent(open *record.OpenSender) bool {
	spent := func(input string) bool { return b.SpentNames.has(input, open.Name) }
	return spent(open.Input) || slices.ContainsFunc(b.SpentUnder[open.Input], spent)
}

// findOrEvict returns the sender that open refers to. If there is none, it makes room for one.
func (b *Metadata) findOrEvict(open *record.OpenSender) (*KnownSender, *record.Rejection) {
	sender, oldest, alike := b.findSender(open)
	switch {
	case sender != nil:
	case open.Name != "":
		return nil, b.admitName(open, alike, oldest)
	case alike >= maxAnonymousSenders:
		delete(b.Senders, oldest.ID)
	}
	return sender, nil
}

// findSender returns the sender that open refers to, if it exists. Of those in its
// pool, it also returns the count, and the first to be evicted.
func (b *Metadata) findSender(open *record.OpenSender) (match, oldest *KnownSender, alike int) {
	for _, s := range b.Senders {
		if s.Source || b.poolOf(s.Name) != b.poolOf(open.Name) {
			continue
		}
		alike++
		if oldest == nil || b.goesBefore(s, oldest) {
			oldest = s
		}
		if s.Input == open.Input && s.Name == open.Name && (s.Name != "" || s.Nonce == open.Nonce) {
			match = s
		}
	}
	return match, oldest, alike
}
