package replica

import (
	"bytes"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/core/wire"
)

// The state store has two areas, 0 and 1, so that a snapshot never overwrites the only state.
func spareArea(area byte) byte { return area ^ 1 }

func clearArea(area byte) disk.Change { return span{}.deletion(area) }

// Image is one checkpoint, fixed while it is read. It may be used off the loop.
type Image struct {
	snapshot disk.Snapshot
	area     byte
	// Gap says what a salvaged image lacks of its log, if anything.
	Gap string
}

func (r *Replica) image() *Image {
	return &Image{snapshot: r.Storage.State.Snapshot(), area: r.meta.area}
}

// Each visits the keys and values in order. The slices are valid only during the call.
// It reads a chunk at a time, since a store cannot close during a scan and visit may wait for a client.
func (i *Image) Each(visit func(key, value []byte) bool) error {
	const chunkBytes = 1 << 20
	for rest := (span{}); ; {
		pairs, next, err := i.chunk(rest, chunkBytes)
		if err != nil {
			return err
		}
		for in := wire.NewReader(pairs); in.More(); {
			if !visit(in.Bytes(), in.Bytes()) {
				return nil
			}
		}
		if rest.from = next; next == nil {
			return nil
		}
	}
}

// Close releases the image.
func (i *Image) Close() { i.snapshot.Close() }

func (i *Image) scan(keys span, visit func(key, value []byte) bool) error {
	lo, hi := keys.bounds(i.area)
	return i.snapshot.Scan(lo, hi, func(key, value []byte) bool {
		return visit(key[1:], value)
	})
}

// chunk packs about size bytes of keys and values, and returns the next key, or nil at the end of the span.
func (i *Image) chunk(keys span, size int) (pairs, next []byte, err error) {
	err = i.scan(keys, func(key, value []byte) bool {
		if len(pairs) >= size {
			next = bytes.Clone(key)
			return false
		}
		pairs = wire.AppendBytes(wire.AppendBytes(pairs, key), value)
		return true
	})
	return pairs, next, err
}

// appendPage adds the writes that put a chunk into an area.
func appendPage(changes []disk.Change, area byte, pairs []byte) []disk.Change {
	for in := wire.NewReader(pairs); in.More(); {
		changes = append(changes, disk.Change{Key: append([]byte{area}, in.Bytes()...), Value: in.Bytes()})
	}
	return changes
}
