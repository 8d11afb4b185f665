package replica

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/hearthnet/bodyline/internal/core/blob"
	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/seal"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// The keys of a blind replica's copy, in the order in which they come. No ledger has any of them.
const (
	sealedHead     = "~sealed"    // the Body, the base's manifest, and where the log ends
	sealedEnvelope = "~envelope"  // each that it has
	sealedPart     = "~part"      // each of the base's
	sealedEntry    = "~entry"     // its term, and its data
	sealedBlob     = "~shut blob" // after which the key has the blob's name

	// openedEntry takes the place of sealedEntry in what Unseal gives: the position, and the record.
	openedEntry = "~opened entry"
	// listedBlob comes there between the base and the entries, with the name of each blob that will follow those.
	listedBlob = "~listed blob"
)

// SealedCopy is all that a blind replica had at one moment. It may be used off the loop.
type SealedCopy struct {
	// The caller keeps the Blobs on the disk. One that is damaged is left out, as are the Unfinished.
	Files                      blob.Files
	Blobs, Unfinished, leftOut []blob.ID

	// replica is nil for a copy that was salvaged.
	replica  *Replica
	body     ident.Body
	snapshot disk.Snapshot
	area     byte
	base     manifest
	log      disk.Log
	// unsettled has the terms of the entries after commit, since a new leader may replace those while they are read.
	commit    uint64
	unsettled []uint64
}

// SealedCopy returns nil while the log is being written. The replica must be blind, and have a base.
func (r *Replica) SealedCopy() *SealedCopy {
	if len(r.writes) > 0 {
		return nil
	}
	c := &SealedCopy{replica: r, body: r.vault.outline.Body, area: r.meta.area, base: r.vault.base, log: r.Storage.Log}
	c.commit = max(min(r.meta.commit, r.log.last()), c.base.Index)
	for index := c.commit + 1; index <= r.log.last(); index++ {
		term, _ := r.log.Term(index)
		c.unsettled = append(c.unsettled, term)
	}
	c.snapshot, r.vault.copies = r.Storage.State.Snapshot(), append(r.vault.copies, c)
	return c
}

// SalvageSealed is SealedCopy for a replica that is stopped, or may take no part. Since it only reads, it asks for no standing.
// One that has started over still has its last base, and from version 7 the log after it, until the next has come.
func SalvageSealed(storage disk.Storage) (*SealedCopy, error) {
	stored, extents, err := storage.Log.Load()
	if err != nil {
		return nil, err
	}
	m, err := readMeta(stored, &Witnesses{})
	if err != nil {
		return nil, err
	}
	c := &SealedCopy{area: m.area, log: storage.Log, snapshot: storage.State.Snapshot()}
	if err := c.findBase(m); err != nil {
		c.Close()
		return nil, err
	}
	c.commit = c.base.Index
	for _, extent := range extents {
		if extent.Index == c.last()+1 {
			c.unsettled = append(c.unsettled, extent.Term)
		}
	}
	return c, nil
}

func (c *SealedCopy) findBase(m meta) error {
	if m.blindness != blindWithBase {
		if left, err := c.snapshot.Get(manifestKey(m.area)); left == nil || m.blindness == sighted {
			return cmp.Or(err, ErrNoCopy)
		}
		m.blindness = blindWithBase
	}
	v, err := readVault(c.snapshot, &m, nil)
	if err == nil {
		c.body, c.base = v.outline.Body, v.base
	}
	return err
}

// Close releases the copy.
func (c *SealedCopy) Close() {
	if c.snapshot.Close(); c.replica == nil {
		return
	}
	v := &c.replica.vault
	c.replica.Owner.Post(func() { v.copies = slices.DeleteFunc(v.copies, func(other *SealedCopy) bool { return other == c }) })
}

var (
	errEnough    = errors.New("the visitor has had enough")
	errOvertaken = errors.New("the log moved on while it was being copied; try again")
)

// Each visits the copy as keys and values, which Unseal can open.
func (c *SealedCopy) Each(visit func(key, value []byte) bool) error {
	give := func(key string, value []byte) error {
		if !visit([]byte(key), value) {
			return errEnough
		}
		return nil
	}
	for _, stage := range []func(func(string, []byte) error) error{c.eachOfBase, c.eachEntry, c.eachBlob} {
		if err := stage(give); errors.Is(err, errEnough) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (c *SealedCopy) last() uint64 { return c.commit + uint64(len(c.unsettled)) }

func (c *SealedCopy) eachOfBase(give func(string, []byte) error) error {
	var envelopes []seal.Envelope
	_, err := readVault(c.snapshot, &meta{}, func(e seal.Envelope) { envelopes = append(envelopes, e) })
	if err == nil {
		err = give(sealedHead, wire.AppendUints(c.base.append(wire.AppendBytes(nil, c.body[:])), c.last()))
	}
	for i := 0; i < len(envelopes) && err == nil; i++ {
		err = give(sealedEnvelope, envelopes[i])
	}
	for number := uint64(0); number < c.base.parts && err == nil; number++ {
		var part []byte
		if part, err = c.snapshot.Get(partKey(c.area, number)); err == nil {
			err = give(sealedPart, part)
		}
	}
	return err
}

func (c *SealedCopy) eachEntry(give func(string, []byte) error) error {
	for next := c.base.Index + 1; next <= c.last(); {
		entries, err := c.log.Entries(next, c.last()+1, offlineBatchBytes)
		if err != nil {
			if errors.Is(err, disk.ErrDamaged) {
				return err
			}
			return fmt.Errorf("%w: %w", errOvertaken, err)
		}
		for _, entry := range entries {
			if entry.Index != next || next > c.commit && entry.Term != c.unsettled[next-c.commit-1] {
				return errOvertaken
			}
			if err := give(sealedEntry, append(wire.AppendUints(nil, entry.Term), entry.Data...)); err != nil {
				return err
			}
			next++
		}
	}
	return nil
}

func (c *SealedCopy) eachBlob(give func(string, []byte) error) error {
	c.leftOut = slices.Clone(c.Unfinished)
	for _, name := range c.Blobs {
		data, err := c.Files.Get(name)
		if data != nil {
			err = give(string(name.Append([]byte(sealedBlob))), data)
		} else {
			c.leftOut = append(c.leftOut, name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// LeftOut lists the blobs that the last Each could not give.
func (c *SealedCopy) LeftOut() []blob.ID { return c.leftOut }

// IsSealed reports whether the first key of a backup is that of a SealedCopy.
func IsSealed(first []byte) bool { return string(first) == sealedHead }

// Unseal visits an ancestor for Found, given the keys and values of a backup. If those are a SealedCopy's, it opens them with
// a ring for their Body, and fails unless the base and every entry open. Any others it passes on as they are.
func Unseal(each func(visit func(key, value []byte) bool) error, ringFor func(ident.Body) (*seal.Ring, error), visit func(key, value []byte) bool) error {
	u := unsealer{ringFor: ringFor, visit: visit}
	var failed error
	if u.names, failed = listBlobs(each); failed != nil {
		return failed
	}
	err := each(func(key, value []byte) bool {
		failed = u.take(key, value)
		return failed == nil
	})
	switch {
	case errors.Is(failed, errEnough):
		return err
	case err == nil && failed == nil && u.ring != nil && (u.parts != u.base.parts || u.index != u.last):
		return seal.ErrDamaged
	}
	return errors.Join(err, failed)
}

// listBlobs reads only the first key of a backup that is not sealed.
func listBlobs(each func(visit func(key, value []byte) bool) error) (names [][]byte, err error) {
	sealed := false
	err = each(func(key, _ []byte) bool {
		if name, isBlob := bytes.CutPrefix(key, []byte(sealedBlob)); isBlob && sealed {
			names = append(names, bytes.Clone(name))
		}
		sealed = sealed || IsSealed(key)
		return sealed
	})
	return names, err
}

type unsealer struct {
	names   [][]byte
	ringFor func(ident.Body) (*seal.Ring, error)
	visit   func(key, value []byte) bool
	ring    *seal.Ring
	base    manifest
	// So many parts have been opened, and the entries up to index of those up to last.
	parts, index, last uint64
}

func (u *unsealer) give(key, value []byte) error {
	if !u.visit(key, value) {
		return errEnough
	}
	return nil
}

func (u *unsealer) take(key, value []byte) (err error) {
	in := wire.NewReader(value)
	switch kind := string(key); {
	case kind == sealedHead && u.ring == nil:
		var body ident.Body
		copy(body[:], in.Bytes())
		u.base, u.last = readManifest(&in), in.Uint()
		u.index = u.base.Index
		u.ring, err = u.ringFor(body)
		return err
	case u.ring == nil, bytes.HasPrefix(key, []byte(sealedBlob)):
		return u.give(key, value)
	case kind == sealedEnvelope:
		if err := u.ring.Add(value); !errors.Is(err, seal.ErrNotForUs) { // Its key may not be needed.
			return err
		}
		return nil
	case kind == sealedPart:
		return u.openPart(value)
	case kind == sealedEntry && u.parts == u.base.parts:
		u.index++
		entry := &pb.Entry{Index: &u.index, Term: new(in.Uint()), Data: in.Rest()}
		if err := openEntry(u.ring, entry); err != nil {
			return err
		}
		if entry.GetType() == pb.EntryConfChangeV2 {
			entry.Data = reconfigurationEntry(entry.Data)
		}
		return u.give([]byte(openedEntry), slices.Concat(Position{u.index, entry.GetTerm()}.append(nil), entry.Data))
	}
	return seal.ErrDamaged
}

func (u *unsealer) openPart(sealed []byte) error {
	pairs, err := u.ring.Open(u.base.label(u.parts, u.parts+1 == u.base.parts), sealed)
	u.parts++
	for in := wire.NewReader(pairs); in.More() && err == nil; {
		err = u.give(in.Bytes(), in.Bytes())
	}
	for ; u.parts == u.base.parts && len(u.names) > 0 && err == nil; u.names = u.names[1:] {
		err = u.give([]byte(listedBlob), u.names[0])
	}
	return err
}
