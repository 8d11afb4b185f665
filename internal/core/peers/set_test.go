package peers_test

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/peers"
	"github.com/hearthnet/bodyline/internal/lab/coretest"
)

// See journal/bugs/vote-overtakes-greeting.md.
func TestAFormerLeadersGreetingWaitsForNothingOnANewSession(t *testing.T) {
	_, set := coretest.Holder(t)
	key := ident.Key{99}
	set.Up(key, peers.Opening{})
	p := set.ByKey(key)
	p.ToldLeading = true
	if set.Up(key, peers.Opening{}); !p.ToldLeading {
		t.Error("on the same session, a greeting may overtake the term's last entries")
	}
	p.Up = false
	if set.Up(key, peers.Opening{}); p.ToldLeading || !p.MustGreet {
		t.Error("on a new session, the greeting still goes behind ordinary messages")
	}
}
