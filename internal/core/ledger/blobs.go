package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/handover"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A Ledger counts where it names each blob: in streams, state, doubts and programs. It never needs the bytes.

// blobUses is that count. Each use is also a stored key, so that opening reads no values.
type blobUses struct {
	uses  map[folder]map[string]blob.ID
	blobs map[blob.ID]*usedBlob
	// naming holds the streams in which blobs wait, and gained the blobs that have come into use.
	naming touched
	gained []Use
	// unused holds the blobs whose last use has ended since the last checkpoint began.
	unused      []blob.ID
	unusedBytes int
	// checkpoints counts those that have begun.
	checkpoints uint64
	sharing     sharing
	// gaps is nil except in a restore.
	gaps *stateGaps
}

type usedBlob struct {
	uses int
	// since is the log index from which it has been in use, and endedIn the checkpoint that is the first without it.
	since, endedIn uint64
}

// Use says that a blob has been in use since a log index, which is 1 if that is not known.
type Use struct {
	blob.ID
	Since uint64
	// State is set by GainedBlobs if that use is one of those of StateBlobs, or an earlier program.
	State bool
}

// named is a Ref that waits in a stream, as its last value.
type named struct {
	last uint64
	largeValue
}

var usesFolder = folder{kind: useKeys}

func useKey(f folder, key string) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{f.kind}, f.id), key...)
}

// write takes a step's changes to one folder. It looks at them only if blobs may be involved.
func (l *Ledger) write(f folder, writes []byte, named bool) {
	switch {
	case len(writes) == 0:
	case named || len(l.uses) > 0 && len(l.uses[f]) > 0:
		for key, value := range record.EachWrite(writes) {
			l.put(f, key, value)
		}
	default:
		l.fresh.write(f, writes)
	}
}

// put stores a value, or deletes it if it is empty, and follows the blobs that it and the old one name.
func (l *Ledger) put(f folder, key, value []byte) {
	var ref blob.Ref
	names := false
	switch f.kind {
	case stateKeys, programKeys:
		ref, names = blob.Read(value)
	case doubtKeys:
		ref, names = blob.First(value)
	}
	l.keys.put(f, key, value)
	if len(l.uses) > 0 {
		l.endUse(f, wire.View(key), ref.ID)
	}
	if names {
		l.beginUse(f, string(key), ref.ID, ref.Bytes())
		l.gaps.begin(f, string(key), ref.ID)
	}
}

func (l *Ledger) beginUse(f folder, key string, id blob.ID, bytes int) {
	if _, begun := l.uses[f][key]; id.Size > 0 && !begun {
		l.keys.put(usesFolder, useKey(f, key), wire.AppendUints(id.Append(nil), uint64(bytes)))
		if l.countUse(f, key, id, l.Index) {
			l.gained = append(l.gained, Use{id, l.Index, f.kind == stateKeys || f.kind == programKeys})
		}
	}
}

// countUse reports whether the use is the blob's first.
func (l *Ledger) countUse(f folder, key string, id blob.ID, since uint64) bool {
	if l.uses[f] == nil {
		l.uses[f] = map[string]blob.ID{}
	}
	b := l.blobs[id]
	if b == nil {
		b = &usedBlob{}
		l.blobs[id] = b
	}
	if l.uses[f][key], b.uses = id, b.uses+1; b.uses == 1 {
		b.since = since
	}
	return b.uses == 1
}

// endUse ends the use at a key, if there is one, unless it is of the blob that stays there.
func (l *Ledger) endUse(f folder, key string, stays blob.ID) {
	id, used := l.uses[f][key]
	if !used || id == stays {
		return
	}
	l.keys.put(usesFolder, useKey(f, key), nil)
	l.gaps.end(f, key)
	if delete(l.uses[f], key); len(l.uses[f]) == 0 {
		delete(l.uses, f)
	}
	l.blobs[id].uses--
	l.letGo(id)
}

// letGo has a blob dropped by the next checkpoint, unless something names it.
func (l *Ledger) letGo(id blob.ID) {
	if l.blobs[id] == nil {
		l.blobs[id] = &usedBlob{}
	}
	if b := l.blobs[id]; b.uses == 0 && b.endedIn != l.checkpoints+1 {
		b.endedIn, l.unused, l.unusedBytes = l.checkpoints+1, append(l.unused, id), l.unusedBytes+id.Size
	}
}

func (l *Ledger) endUses(f folder) {
	for _, key := range slices.Sorted(maps.Keys(l.uses[f])) {
		l.endUse(f, key, blob.ID{})
	}
}

// presents is where a Handover uses the blobs of its present values, which their components may overwrite.
var presents = folder{kind: handoverKeys}

func (l *Ledger) keepPresents(plan handover.Plan) {
	l.endUses(presents)
	for _, c := range slices.Sorted(maps.Keys(plan)) {
		for i, stored := range plan[c].States {
			if ref, ok := blob.Read(stored); ok {
				l.beginUse(presents, string(numberKey(uint64(c)))+plan[c].Keys[i], ref.ID, ref.Bytes())
			}
		}
	}
}

func (l *Ledger) nameInStream(stream int, n named) {
	l.beginUse(l.streamFolder(stream), string(numberKey(n.last)), n.id, n.bytes)
	l.queueNamed(stream, n)
}

func (l *Ledger) queueNamed(stream int, n named) {
	s := l.stockOf(stream)
	s.named, s.namedBytes = append(s.named, n), s.namedBytes+int64(n.bytes)
	l.naming.add(stream)
	l.sharing.add(s, n.largeValue)
}

// namedBacklog ends the uses by a stream's values that are no longer kept, and returns the size of the rest.
func (l *Ledger) namedBacklog(stream int) int64 {
	s := l.stocks[stream]
	if s == nil {
		return 0
	}
	for ; len(s.named) > 0 && s.named[0].last <= l.Gone(stream); s.named = s.named[1:] {
		l.endUse(folder{chunkKeys, l.Flows[stream].ID}, string(numberKey(s.named[0].last)), blob.ID{})
		s.namedBytes -= int64(s.named[0].bytes)
		l.sharing.remove(s, s.named[0].largeValue)
	}
	return s.namedBytes
}

func (l *Ledger) endConsumedUses() {
	l.naming.retain(func(stream int) bool { return l.namedBacklog(stream) > 0 })
}

func (l *Ledger) loadUses() {
	streams := map[uint64]int{}
	for stream, flow := range l.Flows {
		streams[flow.ID] = stream
	}
	const head = 9
	for _, pair := range l.all(usesFolder) {
		r := wire.NewReader(pair.Value)
		id, ok := blob.ReadID(&r)
		if !ok || len(pair.Key) < head {
			l.fail(fmt.Errorf("%w: the list of large values is unreadable", disk.ErrDamaged))
			return
		}
		f, key := folder{pair.Key[0], binary.BigEndian.Uint64(pair.Key[1:])}, pair.Key[head:]
		l.countUse(f, string(key), id, 1)
		if f.kind == chunkKeys {
			l.queueNamed(streams[f.id], named{binary.BigEndian.Uint64(key), largeValue{id, r.Small()}})
		}
	}
}

// beginDropping returns the blobs that the checkpoint which is beginning is the first to be without.
func (l *Ledger) beginDropping() (unused []blob.ID) {
	l.endConsumedUses()
	unused, l.unused, l.unusedBytes, l.checkpoints = l.unused, nil, 0, l.checkpoints+1
	return unused
}

func (l *Ledger) endDropping(unused []blob.ID) {
	for _, id := range unused {
		if b := l.blobs[id]; b != nil && b.uses == 0 && b.endedIn <= l.checkpoints {
			delete(l.blobs, id)
		}
	}
}

// UsesBlob reports whether a saved value or program names a blob.
func (l *Ledger) UsesBlob(id blob.ID) bool { return l.blobs[id] != nil && l.blobs[id].uses > 0 }

// NeedsBlob reports whether a blob is in use or reserved.
func (l *Ledger) NeedsBlob(id blob.ID) bool { return l.UsesBlob(id) || l.Reservation(id) != 0 }

// KeepsBlob reports whether a blob is needed, or has been since the last checkpoint that was written.
func (l *Ledger) KeepsBlob(id blob.ID) bool { return l.blobs[id] != nil || l.Reservation(id) != 0 }

var secretsFolder = folder{kind: secretKeys}

// keepSecrets follows a change of the view's BlobSecret. The blobs that are needed keep the ones that they have, since a blind holder may be their second disk.
func (l *Ledger) keepSecrets(former ident.Hash) {
	kept := map[string][]byte{}
	for _, pair := range l.all(secretsFolder) {
		kept[string(pair.Key)] = pair.Value
		l.keys.put(secretsFolder, pair.Key, nil)
	}
	if former.IsZero() || l.View.BlobSecret().IsZero() { // The holder is new, or has gone.
		return
	}
	keep := func(id blob.ID) {
		secret, has := kept[string(id.Hash[:])]
		if !has {
			secret = former[:]
		}
		l.keys.put(secretsFolder, id.Hash[:], secret)
	}
	for _, use := range l.Blobs() {
		keep(use.ID)
	}
	for _, r := range l.Reserved {
		keep(r.ID)
	}
}

// BlobSecret returns the secret under which a blind holder has a blob, or is to be given it. That never changes while the blob is needed.
func (l *Ledger) BlobSecret(id blob.ID) ident.Hash {
	secret := l.View.BlobSecret()
	copy(secret[:], l.get(secretsFolder, id.Hash[:]))
	return secret
}

// UnusedBlobBytes is how much the next checkpoint would let go.
func (l *Ledger) UnusedBlobBytes() int { return l.unusedBytes }

// Blobs lists those that are in use, the oldest first.
func (l *Ledger) Blobs() (all []Use) {
	for id, b := range l.blobs {
		if b.uses > 0 {
			all = append(all, Use{ID: id, Since: b.since})
		}
	}
	slices.SortFunc(all, func(a, b Use) int { return cmp.Or(cmp.Compare(a.Since, b.Since), bytes.Compare(a.Hash[:], b.Hash[:])) })
	return all
}

// GainedBlobs returns those that have come into use since the last call.
func (l *Ledger) GainedBlobs() (gained []Use) {
	gained, l.gained = l.gained, nil
	return gained
}

// NamesState reports whether any of a component's state is a blob.
func (l *Ledger) NamesState(c int) bool { return len(l.uses[l.stateFolder(c, false)]) > 0 }

// UsesBlobs reports whether anything saved names a blob.
func (l *Ledger) UsesBlobs() bool { return len(l.uses) > 0 }
