package coop

import (
	"slices"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline/api"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// See journal/bugs/replace-locks-out-devices.md.
func TestAReplacedHostsDevicesOutlastItAndTheOperator(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	e.Found("home")
	e.Run("old")
	e.Run("new")
	e.Join("old", "home", "storage")
	e.Listed("home")
	e.On("old", "token", "issue", "doorbell")
	Expect(t, 0, "", "a password", "mqtt", "user", "lamp", "--dir", e.Dir("old"))
	e.Hosts["old"].Stop()
	e.Coop(0, "", "replace", "old", "new", "--dir", e.Dir("new"))
	e.On("home", "token", "revoke", "operator")
	if tokens, users := e.On("home", "token", "list"), e.On("home", "mqtt", "users"); !strings.Contains(tokens, "doorbell") || strings.Contains(users, "suspended") {
		t.Errorf("the tokens are %q, and the users %q", tokens, users)
	}
}

func relaysOf(d *Device) []api.RelayStatus {
	return Fetch[struct{ Relays []api.RelayStatus }](d.T, "set", "relay", "--dir", d.Dir).Relays
}

// See journal/bugs/enrolment-and-the-relay.md, also for the next two.
func TestASecondEnrolmentBringsTheRelayBack(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server, _ := pair(t)
	command, _ := enrolling(server, o.code("maple"))
	Succeed(t, command...)
	server.Do("set", "relay", "none")
	Succeed(t, command...)
	if relays := relaysOf(server); len(relays) != 1 || !relays[0].Up || o.admitted() != 1 {
		t.Errorf("the home has the relays %+v, and the co-op %d admissions", relays, o.admitted())
	}
}

func TestAnExpulsionEndsAnAdmissionFromBeforeTheEnrolment(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server, _ := pair(t)
	Attempt(t, "", "set", "relay", o.relayName, "--dir", server.Dir)
	o.Do("relay", "admit", relaysOf(server)[0].Home, "the house with the maple")
	o.enrol("maple", server)
	if Succeed(t, o.with("coop", "expel", "maple", "--yes")...); o.admitted() != 0 {
		t.Error("the relay still admits the home")
	}
}

func TestAnEnrolmentDropsTheRelayThatTheCoopsHasReplaced(t *testing.T) {
	testkit.Long(t)
	o := newOffice(t)
	server, _ := pair(t)
	gone := &Device{T: t, Dir: t.TempDir(), Listen: o.relay.Listen}
	o.relay.Host.Stop()
	Attempt(t, "", "set", "relay", RelayOn(gone).Relay, "--dir", server.Dir)
	gone.Host.Stop()
	RelayOn(o.relay)
	o.enrol("maple", server)
	if relays := relaysOf(server); slices.ContainsFunc(relays, func(r api.RelayStatus) bool { return r.Relay != o.relayName }) {
		t.Errorf("the home has the relays %+v", relays)
	}
}
