package leader

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ledger"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

func TestBulkDoesNotShutOutSmallValues(t *testing.T) {
	const bulky, light, busy = 1, 2, 3
	l, _ := looped(coretest.LedgerWithValues(t))
	l.unsavedBytes = 32 << 20
	l.charge(bulky, 16<<20)
	l.charge(light, 1<<10)
	l.charge(busy, 1<<20)
	overloaded := func(sender uint64, size int) bool {
		return l.overloaded(ledger.Send{Sender: sender, Values: make([]byte, size)}, false)
	}
	if overloaded(light, 100) {
		t.Error("a trickle was refused")
	}
	if !overloaded(bulky, 100) || !overloaded(busy, 100) || !overloaded(light, 1<<20) {
		t.Error("more than a trickle was taken")
	}
	if l.charge(busy, -1<<20); overloaded(busy, 100) || len(l.unsavedBy) != 2 {
		t.Error("a sender is still charged for what was saved")
	}
	if l.unsavedBytes = 1 << 30; !overloaded(light, 100) {
		t.Error("trickles have no bound")
	}
}
