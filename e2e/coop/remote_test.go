package coop

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestTheOperatorKeepsAndRevokesARemoteHolder(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	e.HomeWithRemote()
	e.Coop(0, "", "keep", "nas")
	e.Coop(0, "", "revoke", "nas", "--shrink")
	if members := Fetch[bodyline.Status](t, "status", "--dir", e.Dir("oak")).Members; len(members) != 2 {
		t.Errorf("the members are %+v", members)
	}
}

func TestAReplacementKeepsTheThreeCopiesOfAHomeWithARemoteHolder(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	e.HomeWithRemote()
	Start(t, "run", "--dir", e.Dir("new"), "--listen", "127.0.0.1:0", "--hold=false", "--json", "--tethered").Line()
	e.Coop(1, "accept the shrink", "replace", "old", "new", "--dir", e.Dir("new"))
	e.Coop(1, "remote holder", "replace", "old", "nas", "--dir", e.Dir("nas"))
	e.Coop(1, "remote holder", "replace", "nas", "new", "--dir", e.Dir("new"))
	if holders := Fetch[bodyline.Status](t, "status", "--dir", e.Dir("oak")).Holders; len(holders) != 3 {
		t.Errorf("the holders are %v", holders)
	}
}

func TestAResumedRolloutSoaksTheWaveThatWasInterrupted(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	e.Found("maple", "sensor", "display")
	e.Found("oak", "sensor", "display")
	deploy := func(soak string) *Process {
		return Start(t, "coop", "deploy", Sums, "--all", "--first", "1", "--soak", soak, "--operator", e.Dir("operator"))
	}
	job := deploy("1h")
	job.LineWith("maple: done")
	job.Stop()
	job = deploy("1h")
	job.LineWith("maple")
	time.Sleep(time.Second)
	job.Stop()
	if program := Fetch[bodyline.Status](t, "status", "--dir", e.Dir("oak")).Program; program != "" {
		t.Fatalf("the second wave runs %s, though the first has not soaked", program)
	}
	deploy("1ms").LineWith("oak: done")
}
