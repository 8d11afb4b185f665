package ledger

import (
	"bytes"

	"github.com/hearthnet/bodyline/internal/core/disk"
)

// gapReader reads folder after folder of a store that does not change. Most of a program's folders are empty, and a scan
// that finds nothing costs as much as any. So each scan runs on to the next key of its kind, which shows what need not be scanned.
type gapReader struct {
	disk.Reader
	// There is no key from from up to to.
	from, to []byte
}

func (g *gapReader) Scan(lo, hi []byte, visit func(key, value []byte) bool) error {
	if bytes.Compare(g.from, lo) <= 0 && bytes.Compare(hi, g.to) <= 0 {
		return nil
	}
	next, ended := []byte{lo[0], lo[1] + 1}, true
	err := g.Reader.Scan(lo, next, func(key, value []byte) bool {
		if bytes.Compare(key, hi) >= 0 {
			next = bytes.Clone(key)
			return false
		}
		ended = visit(key, value)
		return ended
	})
	if err == nil && ended {
		g.from, g.to = bytes.Clone(hi), next
	}
	return err
}
