package coop

import (
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/host/register"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/enrolment-and-the-relay.md.
func TestAnExpulsionEndsAMembershipThatWasNeverNoted(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server, _ := pair(t)
	o.enrol("maple", server)

	// This leaves the register as a kill does between the join and the note of it.
	o.Kill()
	homes, err := register.Open(o.Dir)
	Must(t, err)
	home := homes.Find("maple")
	home.Done = false
	Must(t, homes.Save(home))
	o.Run("--listen", o.Listen)

	Succeed(t, o.with("coop", "expel", "maple", "--yes")...)
	if Attempt(t, "", "status", "--dir", o.Dir, "--body", home.Body.String()).Status == 0 {
		t.Error("the co-op still holds the expelled home")
	}
}
