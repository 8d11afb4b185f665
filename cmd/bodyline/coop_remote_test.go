package main

import (
	"testing"
	"time"

	"github.com/hearthnet/bodyline"
)

// homeWithRemote makes a Body of the hosts oak and old, whose remote holder nas was invited by old.
func (e *estate) homeWithRemote() {
	e.found("oak")
	e.run("old")
	e.run("nas")
	e.join("old", "oak", "storage")
	e.on("nas", "join", fetch[struct{ Code string }](e.T, "invite", "--remote", "--dir", e.dir("old")).Code, "--name", "nas")
	await(e.T, e.dir("oak"), "three holders", func(s bodyline.Status) bool { return s.Settled && s.Survives == 1 })
}

func TestTheOperatorKeepsAndRevokesARemoteHolder(t *testing.T) {
	e := newEstate(t)
	e.homeWithRemote()
	e.coop(0, "", "keep", "nas")
	e.coop(0, "", "revoke", "nas", "--shrink")
	if members := fetch[bodyline.Status](t, "status", "--dir", e.dir("oak")).Members; len(members) != 2 {
		t.Errorf("the members are %+v", members)
	}
}

func TestAReplacementKeepsTheThreeCopiesOfAHomeWithARemoteHolder(t *testing.T) {
	e := newEstate(t)
	e.homeWithRemote()
	start(t, "run", "--dir", e.dir("new"), "--listen", "127.0.0.1:0", "--hold=false", "--json", "--tethered").line()
	e.coop(1, "accept the shrink", "replace", "old", "new", "--dir", e.dir("new"))
	e.coop(1, "remote holder", "replace", "old", "nas", "--dir", e.dir("nas"))
	e.coop(1, "remote holder", "replace", "nas", "new", "--dir", e.dir("new"))
	if holders := fetch[bodyline.Status](t, "status", "--dir", e.dir("oak")).Holders; len(holders) != 3 {
		t.Errorf("the holders are %v", holders)
	}
}

func TestAResumedRolloutSoaksTheWaveThatWasInterrupted(t *testing.T) {
	e := newEstate(t)
	e.found("maple", "sensor", "display")
	e.found("oak", "sensor", "display")
	deploy := func(soak string) *process {
		return start(t, "coop", "deploy", sums, "--all", "--first", "1", "--soak", soak, "--operator", e.dir("operator"))
	}
	job := deploy("1h")
	job.lineWith("maple: done")
	job.stop()
	job = deploy("1h")
	job.lineWith("maple")
	time.Sleep(time.Second)
	job.stop()
	if program := fetch[bodyline.Status](t, "status", "--dir", e.dir("oak")).Program; program != "" {
		t.Fatalf("the second wave runs %s, though the first has not soaked", program)
	}
	deploy("1ms").lineWith("oak: done")
}
