package ledger

import (
	"bytes"
	"testing"
)

func TestAPlanOfTheFirstBuildsOfFormat3KeepsWhatItOwes(t *testing.T) {
	r := newRig(t)
	r.put(folder{kind: handoverKeys}, nil, []byte(`{"1":{"new":true,"owed":1},"10000":{"keys":[""],"states":["BQ=="]},`+
		`"10001":{"new":true,"primes":[{"input":0,"acts":true}]},"10002":{"former":{}}}`))
	r.HandedOver = true
	plan := r.Handover()
	if plan.Owes(1, 0, 0) != 1 || plan[10002] != nil || !bytes.Equal(plan.For([]int{1}).Programs()[1], r.Source()) || len(r.Source()) == 0 {
		t.Errorf("it has the debts %+v, in the programs %v", plan[1].Debts, plan.Programs())
	}
}
