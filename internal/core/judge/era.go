package judge

import (
	"cmp"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/shape"
)

// Every checkpoint repeats the former types. Each sender holds maxEraBytes of them itself, and all share the rest,
// of which there are maxSharedEraBytes.
const maxEraBytes, maxSharedEraBytes = 4 << 10, 1 << 20

// retypeDigests follows a deploy, so that a rerun can still sum each value in the type that it had.
// The senders have their inputs' new names.
func (b *Metadata) retypeDigests(k *Carry) {
	former := map[uint32]string{}
	for c := range b.Graph.Components {
		if spec := &b.Graph.Components[c]; spec.Edge == shape.Input {
			former[graph.TypeTag(spec.Inbox)] = spec.Inbox
		}
	}
	shared := b.usedTypes()
	for _, id := range slices.Sorted(maps.Keys(b.Senders)) {
		s := b.Senders[id]
		if c, ok := k.Graph.Index(s.Input); ok && s.Digest != nil {
			from, to := former[s.Digest.TypeTag], graph.TypeTag(k.Graph.Components[c].Inbox)
			if !retypeDigest(s.Digest, s.Cursor, from, to) && from != "" && k.recalls() {
				retypeShared(s.Digest, s.Cursor, from, to, shared)
			}
		}
	}
	if b.FormerTypes = shared; len(shared) == 0 {
		b.FormerTypes = nil
	}
}

// usedTypes returns a copy of the FormerTypes that some sender still has.
func (b *Metadata) usedTypes() map[uint32]string {
	used := map[uint32]string{}
	for _, s := range b.Senders {
		for i := 0; s.Digest != nil && i < len(s.Digest.Eras); i++ {
			if era := s.Digest.Eras[i]; era.Type == "" {
				used[era.Tag] = b.FormerTypes[era.Tag]
			}
		}
	}
	return used
}

// retypeDigest ends an era of the type from, if that is known and there is room. If it reports false, the next value ends the Digest.
func retypeDigest(d *record.Digest, cursor uint64, from string, to uint32) bool {
	size, through := len(from), uint64(0)
	for _, era := range d.Eras {
		size, through = size+len(era.Type), era.Through
	}
	switch {
	case to == d.TypeTag:
	case cursor == through:
		d.TypeTag = to
	case from != "" && size <= maxEraBytes:
		d.TypeTag, d.Eras = to, append(d.Eras, record.Era{Type: from, Through: cursor})
	}
	return d.TypeTag == to
}

// retypeShared ends an era whose type the Digest has no room for. What its sender is told is bounded too.
func retypeShared(d *record.Digest, cursor uint64, from string, to uint32, shared map[uint32]string) {
	kept, told := len(from)-len(shared[d.TypeTag]), len(from)
	for _, text := range shared {
		kept += len(text)
	}
	for _, era := range d.Eras {
		told += len(shared[era.Tag])
	}
	if max(kept, told) <= maxSharedEraBytes {
		shared[d.TypeTag] = from
		d.TypeTag, d.Eras = to, append(d.Eras, record.Era{Tag: d.TypeTag, Through: cursor})
	}
}

// told returns a copy of a sender for its client, with the type in each Era.
func (b *Metadata) told(known *KnownSender) *record.Sender {
	s := known.Clone()
	for i := 0; s.Digest != nil && i < len(s.Digest.Eras); i++ {
		era := &s.Digest.Eras[i]
		era.Type = cmp.Or(era.Type, b.FormerTypes[era.Tag])
	}
	return s
}
