package handover

import (
	"strings"
	"testing"
)

func TestKeysCountTowardTheBoundOnPictures(t *testing.T) {
	last, programs, debts := Plan{}, map[int][]byte{0: nil}, map[int][]Debt{}
	for picture := 1; picture <= 10; picture++ {
		last[at(picture, 0)] = &Part{Keys: []string{strings.Repeat("k", 1<<20)}, States: [][]byte{{1}}}
		programs[picture], debts[picture] = nil, []Debt{{Picture: picture}}
	}
	if kept := carryPictures(Plan{}, last, programs, debts); len(kept) != 4 || kept[1] != 1 {
		t.Errorf("the pictures are kept as %v", kept)
	}
}
