package replica

import (
	"bytes"
	"slices"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// patched is a snapshot with one write laid over it in memory, so that the disk needs no room for a second state.
type patched struct {
	base disk.Snapshot
	// points set or delete a key each, and cleared are the deleted ranges under them. Both are in order, and none overlap.
	points, cleared []disk.Change
}

func byKey(c disk.Change, key []byte) int { return bytes.Compare(c.Key, key) }

// Write may be called once.
func (p *patched) Write(changes []disk.Change) error {
	for _, c := range slices.Backward(changes) {
		if c.End != nil {
			p.clear(c)
		} else if !p.isCleared(c.Key) {
			p.points = append(p.points, c)
		}
	}
	slices.SortStableFunc(p.points, func(a, b disk.Change) int { return byKey(a, b.Key) })
	p.points = slices.CompactFunc(p.points, func(a, b disk.Change) bool { return bytes.Equal(a.Key, b.Key) })
	return nil
}

func (p *patched) clear(c disk.Change) {
	if bytes.Compare(c.Key, c.End) >= 0 {
		return
	}
	from, _ := slices.BinarySearchFunc(p.cleared, c.Key, func(c disk.Change, key []byte) int { return bytes.Compare(c.End, key) })
	to := from
	for ; to < len(p.cleared) && byKey(p.cleared[to], c.End) <= 0; to++ {
		c.Key = slices.MinFunc([][]byte{c.Key, p.cleared[to].Key}, bytes.Compare)
		c.End = slices.MaxFunc([][]byte{c.End, p.cleared[to].End}, bytes.Compare)
	}
	p.cleared = slices.Replace(p.cleared, from, to, c)
}

func (p *patched) isCleared(key []byte) bool {
	at, starts := slices.BinarySearchFunc(p.cleared, key, byKey)
	return starts || at > 0 && bytes.Compare(key, p.cleared[at-1].End) < 0
}

func (p *patched) Get(key []byte) ([]byte, error) {
	if at, found := slices.BinarySearchFunc(p.points, key, byKey); found {
		return bytes.Clone(p.points[at].Value), nil
	}
	if p.isCleared(key) {
		return nil, nil
	}
	return p.base.Get(key)
}

func (p *patched) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	at, _ := slices.BinarySearchFunc(p.points, lo, byKey)
	rest, more := p.points[at:], true
	visitPointsBefore := func(key []byte) {
		for ; more && len(rest) > 0 && byKey(rest[0], key) < 0; rest = rest[1:] {
			more = rest[0].Value == nil || visit(rest[0].Key, rest[0].Value)
		}
	}
	visitBase := func(key, value []byte) bool {
		if visitPointsBefore(key); more && (len(rest) == 0 || byKey(rest[0], key) != 0) {
			more = visit(key, value)
		}
		return more
	}
	// The cleared ranges are not read, since they may be most of the base.
	for _, gap := range append(slices.Clip(p.cleared), disk.Change{Key: hi, End: hi}) {
		if to := slices.MinFunc([][]byte{gap.Key, hi}, bytes.Compare); more && bytes.Compare(lo, to) < 0 {
			if err := p.base.Scan(lo, to, visitBase); err != nil {
				return err
			}
		}
		lo = slices.MaxFunc([][]byte{lo, gap.End}, bytes.Compare)
	}
	visitPointsBefore(hi)
	return nil
}

func (p *patched) Keys(lo, hi []byte, visit func(key []byte) bool) error {
	return p.Scan(lo, hi, func(key, _ []byte) bool { return visit(key) })
}

func (p *patched) Snapshot() disk.Snapshot { return p }

func (p *patched) Close() { p.base.Close() }
