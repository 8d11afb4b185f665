package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"sort"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// A small state is stored as one page, since the store charges far more for a key than for its bytes: in
// each checkpoint, each snapshot and each read by a new runner. A page is rewritten whole, so a large state
// keeps a key for each of its own. A checkpoint moves a state from one form to the other. See journal/returns.md.

const (
	// A state of up to pageBytes becomes a page, while all pages have under allPagesBytes. It stays one up to twice those.
	pageBytes, allPagesBytes = 32 << 10, 1 << 20
)

// paging lists the accounts whose state is a page, in order.
type paging []uint64

func (p paging) has(account uint64) bool {
	_, found := slices.BinarySearch(p, account)
	return found
}

// pages is what a Ledger knows of its stored pages.
type pages struct {
	// paged is as of the last checkpoint, and next as of the one that is being written, or else the same.
	paged, next paging
	// read has those that have been read since the last checkpoint.
	read map[uint64]page
}

// choosePages decides the forms for a checkpoint of the fresh changes, and returns about how many bytes of pages that rewrites.
// Those that are pages already come first, so that none takes turns with another.
func (l *Ledger) choosePages() (next paging, rewritten int) {
	changed, total := l.fresh.hasChanged, int64(0)
	for _, stays := range [...]bool{true, false} {
		most, mostInAll := int64(pageBytes), int64(allPagesBytes)
		if stays {
			most, mostInAll = 2*most, 2*mostInAll
		}
		for c := range l.Accounts {
			a := &l.Accounts[c]
			if l.paged.has(a.ID) != stays || !stays && !changed(a.ID) {
				continue
			}
			fits := a.Bytes <= most && total+a.Bytes <= mostInAll
			if fits {
				next, total = append(next, a.ID), total+a.Bytes
			}
			if fits && changed(a.ID) || stays && !fits {
				rewritten += int(min(a.Bytes, most))
			}
		}
	}
	slices.Sort(next)
	return next, rewritten
}

// Rewritten is about how many bytes of pages a checkpoint would write now, for the sake of what has changed in them.
func (l *Ledger) Rewritten() int {
	_, bytes := l.choosePages()
	return bytes
}

// page is keys and values in order of key, as record.AppendWrite has them.
type page struct {
	data   []byte
	starts []int32
}

func parsePage(data []byte) (page, error) {
	p, r := page{data: data}, wire.NewReader(data)
	for r.More() {
		p.starts = append(p.starts, int32(len(data)-len(r.Rest())))
		_, _ = r.Bytes(), r.Bytes()
	}
	if r.Err() != nil {
		return page{}, fmt.Errorf("%w: a page of state: %w", disk.ErrDamaged, r.Err())
	}
	return p, nil
}

// from returns the pairs from a key on.
func (p page) from(key []byte) []byte {
	at := sort.Search(len(p.starts), func(i int) bool {
		r := wire.NewReader(p.data[p.starts[i]:])
		return bytes.Compare(r.Bytes(), key) >= 0
	})
	if at == len(p.starts) {
		return nil
	}
	return p.data[p.starts[at]:]
}

func (k *keys) pageKey(account uint64) []byte { return k.path(folder{pageKeys, account}, nil) }

// pageOf returns a folder's page, unless its keys are stored singly.
func (k *keys) pageOf(f folder) (p page, ok bool) {
	if !k.isPaged(f) {
		return page{}, false
	}
	if p, ok = k.read[f.id]; ok {
		return p, true
	}
	data, err := k.state.Get(k.pageKey(f.id))
	if k.fail(err); data == nil && k.paged.has(f.id) != k.next.has(f.id) {
		return page{}, false
	}
	// If a checkpoint is under way, either page will do: what differs is in flushing.
	p, err = parsePage(data)
	if k.fail(err); k.read == nil {
		k.read = map[uint64]page{}
	}
	k.read[f.id] = p
	return p, true
}

// stored calls paged with a folder's page, or else singly, which reports whether it found anything.
// The checkpoint that turns the keys into a page may land at any moment, so then the page is tried again.
func (k *keys) stored(f folder, paged func(page), singly func() bool) {
	p, ok := k.pageOf(f)
	if !ok && !singly() {
		p, ok = k.pageOf(f)
	}
	if ok {
		paged(p)
	}
}

// getStored is get, without the changes since the last checkpoint.
func (k *keys) getStored(f folder, key []byte) (value []byte) {
	k.stored(f, func(p page) {
		if r := wire.NewReader(p.from(key)); r.More() && bytes.Equal(r.Bytes(), key) {
			value = bytes.Clone(r.Bytes())
		}
	}, func() bool {
		var err error
		value, err = k.state.Get(k.path(f, key))
		k.fail(err)
		return value != nil
	})
	return value
}

// scanStored visits a folder's stored keys from one on, until visit returns false. It may stop at end, which is a path.
func (k *keys) scanStored(f folder, from, end []byte, visit func(key, value []byte) bool) {
	k.stored(f, func(p page) { record.EachWrite(p.from(from))(visit) }, func() (found bool) {
		k.fail(k.state.Scan(k.path(f, from), end, func(key, value []byte) bool {
			found = true
			return visit(key[folderBytes:], value)
		}))
		return found
	})
}

// isPaged reports whether a folder is a page, or becomes one with the checkpoint that is being written.
func (p *pages) isPaged(f folder) bool {
	return f.kind == stateKeys && (p.paged.has(f.id) || p.next.has(f.id))
}

// appendPages adds the writes for all that are or become pages, and for the keys of those that end.
func (k *keys) appendPages(changes []disk.Change, state disk.Reader, runs map[uint64][][]byte) ([]disk.Change, error) {
	var sifter sifter
	for _, account := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(k.paged, k.next)))) {
		f := folder{stateKeys, account}
		newer, was, will := runs[f.number()], k.paged.has(account), k.next.has(account)
		if was && will && len(newer) == 0 {
			continue
		}
		var old []byte
		var err error
		if was {
			if old, err = state.Get(k.pageKey(account)); err == nil {
				_, err = parsePage(old)
			}
		} else {
			err = state.Scan(k.path(f, nil), k.end(f), func(key, value []byte) bool {
				changes = append(changes, disk.Change{Key: bytes.Clone(key)})
				old = record.AppendWrite(old, key[folderBytes:], value)
				return true
			})
		}
		if err != nil {
			return nil, err
		}
		data := sifter.mergePage(old, newer)
		if !will {
			for key, value := range record.EachWrite(data) {
				changes = append(changes, disk.Change{Key: k.path(f, key), Value: value})
			}
			data = nil
		}
		changes = append(changes, disk.Change{Key: k.pageKey(account), Value: data})
	}
	return changes, nil
}
