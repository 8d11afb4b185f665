package runner

import "testing"

// See journal/bugs/rare-swaps-in-the-one-test.md.

func TestAStartValuesPathsKeepTheirOrderThoughItsVariableHadNoHost(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "in" { type = int }`)
	o.putWithout(`input "in" { type = int }; variable "first" {; from = in; start = 1;}; variable "second" {; from = first; start = 2;};
		map "far" {; from = second; to = value * 10;}; map "join" {; from = [far, first]; to = -value;};
		output "out" { from = [join, far] }`, "first", "out")
	o.without("out")
	o.without()
	o.shows("out", "-1 20 10 -20 -10")
}
