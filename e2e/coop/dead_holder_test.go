package coop

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// The server gets the mark of a sleeper from a battery that it then lacks, since an outage takes five minutes to earn it.
// journal/bugs/dead-holder-passes-for-sleeper.md
func TestADeadHolderNeedsAttentionAndASleepingOneDoesNot(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	pi := Mains(t, "pi").Found("storage")
	Mains(t, "board").Join(pi, "storage")
	third := Portable(t, "third").Join(pi, "storage")
	pi.HeldBy("pi", "board", "third")
	found := Decode[struct{ Addr, Key string }](t, e.Coop(0, "", "admit", e.Key, "--dir", pi.Dir))[0]
	e.Coop(0, "", "add", found.Addr, found.Key)
	exporter := Start(t, "coop", "metrics", "--operator", e.Dir("operator"), "--listen", "127.0.0.1:0", "--json")
	metrics := "http://" + Decode[struct{ Listen string }](t, exporter.Line())[0].Listen + "/metrics"
	healthy := func() bool {
		response, err := http.Get(metrics)
		Must(t, err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		Must(t, err)
		return regexp.MustCompile(`bodyline_body_healthy\{.*\} 1`).Match(text)
	}
	leave := func() bodyline.Status {
		third.Await("its mark", func(s bodyline.Status) bool { return s.Settled && s.Members[2].Sleeper })
		third.Do("label", "seen=yes") // which is saved after what it has said of itself
		third.Kill()
		return pi.Await("its absence", func(s bodyline.Status) bool { return s.Settled && !s.Members[2].Up })
	}

	if s := leave(); !s.Members[2].Sleeper || s.SleepRisk == "" {
		t.Error("status does not call the laptop a sleeper")
	}
	if e.Coop(0, "", "list"); !healthy() {
		t.Error("a laptop's sleep sets off the alert")
	}

	third.OnBoard("").Run()
	if s := leave(); s.Members[2].Sleeper || strings.Contains(s.SleepRisk, "third") {
		t.Error("status calls the dead server a sleeper")
	}
	e.Coop(1, "", "list")
	Eventually(t, "the alert", func() bool { return !healthy() })
}
