package judge

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/invariant"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Every checkpoint writes the whole Metadata, so it holds only the senders that were used last. The leader moves
// the others to the Storage by a record, and a shelved sender comes back by itself when it sends or is opened again.
// Its client notices neither. See journal/senders.md.

// Register stands for one input in the keys of shelved senders, so that a rename need not rewrite them.
// Its position in Metadata.Registers never changes.
type Register struct {
	Input string `json:"input"`
	// Displaced is set once the input has gone and another has taken its name. Its senders can then never send again.
	Displaced bool `json:"displaced,omitempty"`
}

// shelvedSender is the stored form of a sender. Its Input may be out of date.
type shelvedSender struct {
	record.Sender
	Register int `json:"register"`
}

// The keys of the senders' part of the Storage start with one of these.
const (
	byID   = 'i' // a shelvedSender
	byName = 'n' // its id. For a lasting name this outlives the sender, as a tombstone.
	byAge  = 'a' // its id
	byTag  = 't' // the text of a type that some Digest has had
)

func idKey(id uint64) []byte { return binary.BigEndian.AppendUint64([]byte{byID}, id) }

// nameKey goes by the nonce for an anonymous sender, so that a repeated OpenSender finds it.
func nameKey(register int, name string, nonce uint64) []byte {
	if name != "" {
		nonce = 0
	}
	hash := ident.Sum(wire.AppendBytes(wire.AppendUints(nil, uint64(register), nonce), name))
	return append([]byte{byName}, hash[:16]...)
}

// AgeKeys is the prefix of the keys whose values are the ids of a pool's shelved senders, least recently used first.
func AgeKeys(pool Pool) []byte { return []byte{byAge, byte(pool)} }

func ageKey(pool Pool, used uint64) []byte { return binary.BigEndian.AppendUint64(AgeKeys(pool), used) }

func tagKey(tag uint32) []byte { return binary.BigEndian.AppendUint32([]byte{byTag}, tag) }

// Sender returns the sender with an id, or nil. It changes nothing, so one that is shelved stays there.
func (b *Metadata) Sender(id uint64) *KnownSender {
	if sender := b.Senders[id]; sender != nil || len(b.Registers) == 0 {
		return sender
	}
	stored := b.shelved(id)
	if stored == nil || b.Registers[stored.Register].Displaced {
		return nil
	}
	stored.Input = b.Registers[stored.Register].Input
	return &KnownSender{Sender: stored.Sender, shelved: stored}
}

// LastUse is the UsedAt of a shelved sender, or zero.
func (b *Metadata) LastUse(id uint64) view.Noted {
	if stored := b.shelved(id); stored != nil {
		return stored.UsedAt
	}
	return view.Noted{}
}

func (b *Metadata) shelved(id uint64) (stored *shelvedSender) {
	if text := b.shelf.SenderValue(idKey(id)); text != nil {
		invariant.Check(json.Unmarshal(text, &stored) == nil, "a shelved sender is as it was stored")
	}
	return stored
}

// shelve moves senders out of the Metadata.
func (b *Metadata) shelve(ids []uint64) {
	b.Uses++
	for _, id := range ids {
		sender := b.Senders[id]
		if sender == nil || sender.Source {
			continue
		}
		register := slices.Index(b.Registers, Register{Input: sender.Input})
		if register < 0 {
			register, b.Registers = len(b.Registers), append(slices.Clip(b.Registers), Register{Input: sender.Input})
		}
		pool, number := b.poolOf(sender.Name), binary.BigEndian.AppendUint64(nil, id)
		b.shelf.PutSenderValue(idKey(id), wire.MustJSON(shelvedSender{sender.Sender, register}))
		b.shelf.PutSenderValue(nameKey(register, sender.Name, sender.Nonce), number)
		b.shelf.PutSenderValue(ageKey(pool, sender.Used), number)
		b.shelveTypes(sender)
		b.Shelved[pool]++
		delete(b.Senders, id)
	}
}

// unshelve moves a sender that Sender has returned back into the Metadata, unless it is there.
func (b *Metadata) unshelve(sender *KnownSender) {
	if sender.shelved == nil {
		return
	}
	b.use(sender)
	b.removeShelved(sender.shelved, false)
	sender.shelved, b.Senders[sender.ID] = nil, sender
	b.catchUpTypes(sender)
}

func (b *Metadata) removeShelved(stored *shelvedSender, tombstone bool) {
	pool := b.poolOf(stored.Name)
	b.shelf.PutSenderValue(idKey(stored.ID), nil)
	b.shelf.PutSenderValue(ageKey(pool, stored.Used), nil)
	if tombstone {
		b.Tombstones++
	} else {
		b.shelf.PutSenderValue(nameKey(stored.Register, stored.Name, stored.Nonce), nil)
	}
	b.Shelved[pool]--
}

// forget drops shelved senders. A lasting name is refused from then on, because it would start again
// from its first value, and so save the old ones twice.
func (b *Metadata) forget(ids []uint64) {
	b.Uses++
	for _, id := range ids {
		if stored := b.shelved(id); stored != nil {
			b.removeShelved(stored, b.poolOf(stored.Name) == LastingPool)
		}
	}
}

// shelveTypes keeps the types that a sender's Digest names, since deploys may drop them while it is shelved.
func (b *Metadata) shelveTypes(sender *KnownSender) {
	if sender.Digest == nil {
		return
	}
	keep := func(text string) {
		if key := tagKey(graph.TypeTag(text)); text != "" && b.shelf.SenderValue(key) == nil {
			b.shelf.PutSenderValue(key, []byte(text))
		}
	}
	if c, found := b.Graph.Index(sender.Input); found {
		keep(b.Graph.Components[c].Inbox)
	}
	for _, era := range sender.Digest.Eras {
		keep(b.FormerTypes[era.Tag])
	}
}

// catchUpTypes does for a sender's Digest what the deploys would have done while it was shelved.
func (b *Metadata) catchUpTypes(sender *KnownSender) {
	d := sender.Digest
	if d == nil {
		return
	}
	shared := map[uint32]string{}
	maps.Copy(shared, b.FormerTypes)
	for _, era := range d.Eras {
		if era.Type == "" {
			shared[era.Tag] = string(b.shelf.SenderValue(tagKey(era.Tag)))
		}
	}
	if in := b.inputOf(sender); in.open && in.tag != d.TypeTag {
		if from := string(b.shelf.SenderValue(tagKey(d.TypeTag))); !retypeDigest(d, sender.Cursor, from, in.tag) && from != "" {
			retypeShared(d, sender.Cursor, from, in.tag, shared)
		}
	}
	if len(shared) > 0 {
		b.FormerTypes = shared
	}
}

// renameRegisters follows a deploy in which the components that stay get these names. renamed marks the names that change hands.
func (b *Metadata) renameRegisters(names map[string]string, renamed map[string]bool) {
	b.Registers = slices.Clone(b.Registers)
	for i := range b.Registers {
		r := &b.Registers[i]
		r.Displaced = r.Displaced || renamed[r.Input] && names[r.Input] == ""
		if !r.Displaced { // one that is keeps the name, under which a rollback may bring its input back
			r.Input = cmp.Or(names[r.Input], r.Input)
		}
	}
}
