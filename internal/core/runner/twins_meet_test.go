package runner

import "testing"

// See journal/bugs/twins-misjudge-meetings.md for both.

func TestAPathKeepsItsOrderWithTheGatesAtAJoinThatHasATwinItself(t *testing.T) {
	t.Parallel()
	o := newOwner(t, twoDoors+doorAlarm+`map "opened" {; from = doors; to = value;}; map "warning" {; from = breach; to = -value;};
		merge "news" { from = [opened, warning] }; output "panel" { from = news };
		combine "state" { from = { news = news, armed = armed } }; output "screen" { from = state }`)
	o.without("far")
	o.tellLater("front", "1")
	o.tellLater("back", "2")
	o.without()
	o.shows("panel", "1 -1 2 -2")
}

func TestASirenGoesOnThoughItAlsoReadsAnUnrelatedGate(t *testing.T) {
	t.Parallel()
	o := newOwner(t, twoDoors+doorAlarm+`input "cellar" { type = int }; input "bath" { type = int }; merge "leaks" { from = [cellar, bath] };
		variable "watching" { start = true }; gate "flood" {; from = leaks; by = watching;}; output "siren" { from = [doors, flood] }`)
	o.without("far")
	o.tellLater("front", "1")
	o.tellLater("back", "2")
	o.shows("siren", "2")
}
