package sim

import (
	"hash/crc64"

	"github.com/hearthnet/bodyline/internal/core/disk"
	"github.com/hearthnet/bodyline/internal/lab/history"
)

// logPosition names an entry, of which there is only ever one.
type logPosition struct{ index, term uint64 }

// matchLogs holds every drive to the same bytes at a position. A follower puts some entries
// together itself, and a mistake would show to no client until that follower led.
func (w *world) matchLogs(entry disk.Entry) {
	if w.checker == nil || w.outsidePromises {
		return
	}
	at, sum := logPosition{entry.Index, entry.Term}, crc64.Update(uint64(entry.Type), digestTable, entry.Data)
	if first, written := w.logged[at]; written && first != sum {
		w.checker.Report(history.Disagreement, "two disks have different entries at index %d of term %d", at.index, at.term)
	}
	w.logged[at] = sum
}
