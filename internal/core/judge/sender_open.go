package judge

import (
	"encoding/binary"
	"strings"

	"github.com/hearthnet/bodyline/internal/core/graph"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// Pool is a class of senders. Each has its own bound, so that a flood in one makes the Body forget none of another.
type Pool uint8

// The pools.
const (
	AnonymousPool Pool = iota
	LastingPool
	// A brief name starts with briefMark. It serves the retries of one call, so it need not be known for good.
	BriefPool
	poolCount
)

const briefMark = "~"

// MaxSpentNames bounds the lasting names that a Body has forgotten, and must therefore go on refusing.
const MaxSpentNames = 1_000_000

// IsBrief reports whether a sender of this name is in the BriefPool.
func (b *Metadata) IsBrief(name string) bool { return b.poolOf(name) == BriefPool }

func (b *Metadata) poolOf(name string) Pool {
	switch {
	case name == "":
		return AnonymousPool
	case strings.HasPrefix(name, briefMark) && b.View.HasFormat3Rules():
		return BriefPool
	}
	return LastingPool
}

func (b *Metadata) openSender(open *record.OpenSender) (record.Result, *record.Rejection) {
	c, ok := b.Graph.Index(open.Input)
	if !ok || !b.Graph.Components[c].TakesSends() {
		return record.Result{}, record.Reject(record.Invalid, "the program has no input named %q", open.Input)
	}
	if len(open.Name) > maxSenderNameBytes {
		return record.Result{}, record.Reject(record.Invalid, "a sender's name has at most %d bytes", maxSenderNameBytes)
	}
	find := b.findOrEvict
	if open.Shelved {
		find = b.findAnywhere
	}
	sender, rejection := find(open)
	switch {
	case rejection != nil:
		return record.Result{}, rejection
	case sender == nil && open.OnlyKnown:
		return record.Result{}, record.Reject(record.Full, "%s until it may forget an earlier one; try again later", record.NoRoomForKeys)
	case sender == nil:
		sender = &KnownSender{Sender: record.Sender{Input: open.Input, Name: open.Name}}
	case sender.Nonce == open.Nonce:
		return record.Result{Sender: b.told(sender)}, nil
	default:
		// A new id fences the earlier run's values that are still on their way.
		delete(b.Senders, sender.ID)
	}
	if open.Name != "" && sender.Cursor == 0 {
		sender.Digest = &record.Digest{TypeTag: graph.TypeTag(b.Graph.Components[c].Inbox)}
	}
	sender.ID, sender.Nonce, sender.By = b.secretID(open.Nonce), open.Nonce, open.By
	if b.Senders[sender.ID] = sender; open.Keyed {
		sender.UsedAt = b.noted()
	}
	b.use(sender)
	return record.Result{Sender: b.told(sender)}, nil
}

// findAnywhere returns the sender that open refers to, which it takes off the shelf if need be, or nil if it is new.
func (b *Metadata) findAnywhere(open *record.OpenSender) (*KnownSender, *record.Rejection) {
	sender, rejection := b.senderOf(open)
	if sender != nil {
		b.unshelve(sender)
	}
	return sender, rejection
}

// senderOf is findAnywhere, but changes nothing.
func (b *Metadata) senderOf(open *record.OpenSender) (*KnownSender, *record.Rejection) {
	for _, s := range b.Senders {
		if !s.Source && s.Input == open.Input && s.Name == open.Name && (s.Name != "" || s.Nonce == open.Nonce) {
			return s, nil
		}
	}
	spent := open.Name != "" && (b.wasSpent(open) || b.SpentBriefly.has("", open.Name))
	for position, register := range b.Registers {
		if register.Input != open.Input {
			continue
		}
		if id := b.shelf.SenderValue(nameKey(position, open.Name, open.Nonce)); id != nil {
			if sender := b.Sender(binary.BigEndian.Uint64(id)); sender != nil {
				return sender, nil
			}
			spent = open.Name != ""
		}
	}
	switch {
	case spent:
		return nil, errSpent(open.Name, MaxNamedSenders)
	case b.poolOf(open.Name) == LastingPool && b.Tombstones >= MaxSpentNames:
		return nil, record.Reject(record.Invalid, "the Body has seen its limit of %d sender names; use one that it still has, or one that starts with %s", MaxSpentNames, briefMark)
	}
	return nil, nil
}

func errSpent(name string, others int) *record.Rejection {
	return record.Reject(record.Invalid, "the name %q has been used before, but %d others since, or another input has had its input's name, so the Body no longer knows how far it came; "+
		"new values need a new name", name, others)
}

// secretID returns an unused id that only the opener is told. Whoever knows an id can move its
// cursor, and the true sender's values would then be taken for repeats and reported saved.
func (b *Metadata) secretID(nonce uint64) uint64 {
	for {
		hash := ident.Sum(wire.AppendUints(nil, b.newID(), nonce))
		if id := binary.LittleEndian.Uint64(hash[:])%record.ClientBit | record.ClientBit; b.Senders[id] == nil {
			return id
		}
	}
}

// closeSender forgets an anonymous sender. A named one stays, because its name may come back.
func (b *Metadata) closeSender(id uint64) {
	if s := b.Sender(id); s != nil && s.Name == "" && !s.Source {
		b.unshelve(s)
		delete(b.Senders, id)
	}
}
