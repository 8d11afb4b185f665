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

func TestAStartValueThatWasOvertakenAtAJoinStaysBehindOnEveryPath(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "in" { type = int }`)
	o.putWithout(`input "in" { type = int }; variable "mode" { start = 1 }; merge "both" { from = [mode, in] };
		map "less" {; from = both; to = -value;}; output "out" { from = [both, less] }`, "mode", "out")
	o.tellLater("in", "2")
	o.without("out")
	o.without()
	o.shows("out", "2 -2 1 -1")
}

func TestStartValuesAreComparedShorterPathsFirst(t *testing.T) {
	t.Parallel()
	o := newOwner(t, `input "in" { type = int }`)
	o.put(`input "in" { type = int }; variable "first" { start = 1 }; variable "second" { start = 2 }; map "far" {; from = first; to = value;};
		merge "both" { from = [far, second] }; gate "g" {; from = both; by = in; start = 1; when = true;}; output "out" { from = g }`)
	o.shows("out", "2 1")
}
