package coop

import (
	"strings"
	"testing"

	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// These are for journal/bugs/operator-given-wrong-reasons.md.

func (o *office) rollOut(status int, saying, name string) {
	o.T.Helper()
	said := Attempt(o.T, "", o.with("coop", "deploy", rule(o.T, name), "--all", "--soak", "0s", "--despite-trouble")...)
	if said.Status != status || !strings.Contains(said.Stdout+said.Stderr, saying) {
		o.T.Fatalf("the rollout gave %+v", said)
	}
}

func (o *office) admittedBy(home *Device) {
	o.enrol("maple", home)
	home.Do("coop", "admit", o.operator)
	o.rollOut(0, "done", "first")
}

func TestALostRelayCallsForNoVisit(t *testing.T) {
	testkit.Long(t)
	o, server := newOffice(t), DialOnly(t, "server").Found("storage")
	o.admittedBy(server)
	KillTogether(o.relay, o.Device)
	if homes := o.list(); len(homes) != 1 || homes[0].Visit || !strings.Contains(homes[0].Problem(), "relay "+o.relay.Listen) {
		t.Fatalf("the homes are %+v", homes)
	}
	RelayOn(o.relay)
	server.Kill()
	o.awaitVisits("maple")
}

func TestARevokedOperatorIsToldSo(t *testing.T) {
	testkit.Long(t)
	o, server := newOffice(t), DialOnly(t, "server").Found("storage")
	o.admittedBy(server)
	server.Do("token", "revoke", "operator")
	o.rollOut(1, "does not admit this operator", "second")
}

func TestTheCoopsProgramIsStillItsOwnAfterARecovery(t *testing.T) {
	testkit.Long(t)
	o, server := newOffice(t), DialOnly(t, "server").Found("storage")
	o.admittedBy(server)
	body, backup := bodyOf(server), t.TempDir()+"/backup"
	server.Do("backup", backup)
	server.Kill()
	Succeed(t, o.with("coop", "expel", "maple", "--yes")...)
	Succeed(t, o.with("coop", "forget", "--select", "body="+body)...)
	heir := Mains(t, "heir")
	Succeed(t, recovering(heir, backup)...)
	heir.Run().Do("release", "--yes")
	heir.Do("enrol", o.code("maple"))
	heir.Do("coop", "admit", o.operator)
	o.rollOut(0, "maple: done", "second")
}
