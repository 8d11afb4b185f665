package handover

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
)

func TestAPlanOfTheFirstBuildsOfFormat3KeepsWhatItOwes(t *testing.T) {
	stored := fmt.Sprintf(`{"1":{"new":true,"owed":1},"%d":{"keys":[""],"states":["BQ=="]},"%d":{"new":true,"primes":[{"input":0,"acts":true}]}}`, at(1, 0), at(1, 1))
	var plan Plan
	if err := json.Unmarshal([]byte(stored), &plan); err != nil {
		t.Fatal(err)
	}
	plan.Migrate(func() []byte { return []byte("program") })
	if !plan.Owes(1, 0, 0) || !reflect.DeepEqual(plan.For([]int{1}).Programs(), map[int][]byte{1: []byte("program")}) {
		t.Errorf("it has the debts %+v, in the programs %v", plan[1].Debts, plan.Programs())
	}
}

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
