package leader

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

// journal/bugs/holders-differ-unnoticed.md
func TestALoneHolderReadsNothingForAComparison(t *testing.T) {
	m, set := coretest.Holder(t)
	l, _ := openOn(m, set, m.Saved())
	if l.nextStretch() != nil {
		t.Error("it has nobody to compare with")
	}
	if l.saved.View.Holders.Voters = []uint64{1, 2, 3}; l.nextStretch() == nil {
		t.Error("three holders compare nothing")
	}
}
