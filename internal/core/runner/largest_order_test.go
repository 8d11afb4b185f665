package runner

import (
	"strings"
	"testing"
)

func TestTheLargestTextFitsInAnEffectsOrder(t *testing.T) {
	o := newOwner(t, `input "in" { type = string }; exec "count" {; from = in; command = ["wc"]; stdin = value;};
		file "bare" {; from = in; path = "a"; line = value;}; file "stamped" {; from = in; path = "b";}`)
	o.tell("in", `"`+strings.Repeat("x", 16<<20)+`"`)
	for _, name := range []string{"count", "bare", "stamped"} {
		if o.saved.Flows[o.saved.Graph.Outbox(name)].Head != 1 {
			t.Errorf("%s has no order: %+v", name, o.saved.Failing)
		}
	}
}
