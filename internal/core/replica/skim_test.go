package replica

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/ident"
	"github.com/hearthnet/bodyline/internal/core/judge"
	"github.com/hearthnet/bodyline/internal/core/record"
	"github.com/hearthnet/bodyline/internal/core/view"
)

// See journal/bugs/honest-token-cannot-vouch.md.
func TestASkimMissesNoRevocationOnEitherSideOfABase(t *testing.T) {
	c := newTrio(t)
	revoke := func(secret byte) {
		c.propose(server, c.at(server).Ledger().Encode(record.Command{End: &view.Ending{Secret: ident.Hash{secret}}}))
		c.run(between(server, coop))
	}
	before := c.at(laptop).Ledger().View
	revoke(1)
	c.at(server).CheckpointBytes = 1
	for range 50 {
		c.propose(server)
	}
	if c.run(between(server, coop)); c.at(coop).Base().Index <= c.at(laptop).Last().Index+1 {
		t.Fatal("no base has taken in the first revocation")
	}
	c.at(server).CheckpointBytes = 1 << 20
	atBase := c.at(server).Ledger().View
	revoke(2)

	r, last := c.at(laptop), c.at(laptop).Last()
	r.node = nil
	var found []judge.Revocation
	done := false
	if c.run(between(laptop, coop), func() { _, done = r.Skim(before, coop, c.at(coop).Last()) }); done {
		t.Error("a view from before the base passes for enough")
	}
	if found, done = r.Skim(atBase, coop, c.at(coop).Last()); !done || len(found) != 1 || found[0].End.Secret != (ident.Hash{2}) || r.Last() != last {
		t.Errorf("done is %t, with %v, and the log went from %v to %v", done, found, last, r.Last())
	}
}
