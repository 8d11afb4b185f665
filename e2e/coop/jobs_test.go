package coop

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/hearthnet/bodyline"
	"github.com/hearthnet/bodyline/api"
	"github.com/hearthnet/bodyline/client"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/client/coop"
	"github.com/hearthnet/bodyline/internal/host/allow"
	"github.com/hearthnet/bodyline/internal/host/hostdir"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

func TestAScrapeKeepsWhatWasAddedMeanwhile(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	e.Found("maple")
	exporter := Start(t, "coop", "metrics", "--operator", e.Dir("operator"), "--listen", "127.0.0.1:0", "--json")
	url := "http://" + Decode[struct{ Listen string }](t, exporter.Line())[0].Listen + "/metrics"
	e.Found("oak")
	response, err := http.Get(url)
	Must(t, err)
	defer response.Body.Close()
	if scraped, _ := io.ReadAll(response.Body); !strings.Contains(string(scraped), `name="oak"`) {
		t.Error("the metrics lack oak")
	}
	e.Coop(0, "oak", "list")
}

func TestALabelCannotPassForAnIdentity(t *testing.T) {
	e := NewCoop(t)
	e.Found("maple")
	e.On("maple", "label", "body=c0ffee00")
	if out := e.Coop(0, "", "list", "--select", "body=c0ffee00"); out != "" {
		t.Errorf("another Body's identity selects %s", out)
	}
	e.Coop(2, "start of an identity", "list", "--select", "body=")
}

func TestARevocationFailsUntilEveryBodyIsChecked(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	e.Found("maple")
	e.Found("oak")
	e.Run("laptop")
	e.Join("laptop", "maple", "display")
	e.On("laptop", "join", e.Invite("oak"), "--name", "guest", "--offer", "display")
	e.Hosts["laptop"].Stop()
	e.Hosts["oak"].Stop()
	e.Coop(1, "1 unreached", "revoke", "laptop")

	e.Run("oak")
	e.On("oak", "status", "--wait")
	e.Add("oak")
	e.Coop(0, `"outcome":"done"`, "revoke", "laptop") // though no Body has that name any more
	if status := e.On("oak", "status"); strings.Contains(status, "guest") {
		t.Errorf("the host is left in %s", status)
	}
}

func TestARolloutStaysStoppedForABodyThatFellSilent(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	e.Found("maple", "sensor", "display")
	e.Found("oak", "sensor", "display")
	job := Start(t, "coop", "deploy", Sums, "--all", "--first", "1", "--soak", "1h", "--operator", e.Dir("operator"))
	job.LineWith("maple: done")
	job.Stop()
	e.Hosts["maple"].Stop()
	e.Coop(1, "stopped with 1 Bodies to go", "deploy", Sums, "--all", "--soak", "1ms")
}

func TestABodyIsFoundAfterAllItsMembersHaveChanged(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	e.Found("old")
	e.Run("new")
	e.Join("new", "old", "storage")
	e.On("new", "status", "--wait")
	e.On("new", "remove", "old", "--keep-tokens")
	e.Hosts["old"].Stop()
	e.Add("new")
	if members := e.Listed("new"); len(members) != 1 || members[0].Name != "new" {
		t.Errorf("the members are %v", members)
	}
}

func TestReplacingTheOnlyHost(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, before := range map[string]func(*Coop){
		"with a stranger": func(*Coop) {},
		"with a member": func(e *Coop) {
			e.On("new", "init", "--name", "new") // so that the second Body gets only what is allowed
			e.Join("new", "old", "storage")
		},
		"after a join that was cut short": func(e *Coop) {
			invite, err := api.ParseInvite(e.Invite("old"))
			Must(e.T, err)
			identity, err := hostdir.Require(e.Dir("new"))
			Must(e.T, err)
			_, err = client.Apply(e.Context(), identity.Certificate, invite, api.Application{Secret: invite.Secret, Name: "new"}, nil)
			Must(e.T, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			e := NewCoop(t)
			e.Found("old", "sensor", "display")
			e.On("old", "deploy", Sums)
			e.Run("new")
			before(e)
			e.Coop(0, `"outcome":"done"`, "replace", "old", "new", "--dir", e.Dir("new"))
			e.Hosts["old"].Stop()
			Expect(t, 0, "saved", "7\n", "send", "numbers", "--dir", e.Dir("new"), "--body", "old")
			Expect(t, 0, "7\n", "", "recv", "screen", "--count", "1", "--dir", e.Dir("new"), "--body", "old")
			if b := Decode[coop.Body](t, Attempt(t, "", "coop", "list", "--json", "--operator", e.Dir("operator")).Stdout)[0]; !b.Reached || len(b.Members) != 1 {
				t.Errorf("the operator knows %+v", b)
			}
			if invites := e.On("new", "invite", "list", "--body", "old", "--json"); strings.Contains(invites, "expires") {
				t.Errorf("invites are left open: %s", invites)
			}
		})
	}
}

func TestAnOfferThatTheOldHostRefusedIsNotPassedOn(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	e.Found("home")
	e.Run("old")
	e.Run("new")
	e.On("old", "init", "--name", "old")
	e.Join("old", "home", "sensor")
	e.Listed("home")
	e.Hosts["old"].Stop()
	e.On("home", "offer", "--member", "old", "--add", "camera")
	e.Coop(0, "without camera", "replace", "old", "new", "--dir", e.Dir("new"))
	if offers := Fetch[api.Offer](t, "offer", "--dir", e.Dir("new")).Offers; !slices.Equal(offers, []string{"sensor"}) {
		t.Errorf("the new host offers %v", offers)
	}
}

func TestAReplacementKeepsEachBodysRank(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	e.Run("old")
	e.Run("new")
	bodies := map[string]string{}
	for _, name := range []string{"home", "tenant"} {
		e.Found(name)
		e.Join("old", name, "display")
		bodies[name] = Await(t, e.Dir(name), "the old host", func(s bodyline.Status) bool { return len(s.Members) == 2 && s.Members[0].Up && s.Members[1].Up }).Body
	}
	Expect(t, 0, "Stored", "the owner's", "secret", "set", "door", "--dir", e.Dir("new"))
	for _, name := range []string{"tenant", "home"} {
		e.Coop(0, "", "replace", "old", "new", "--dir", e.Dir("new"), "--select", "name="+name)
		allowed := Fetch[allow.Allowance](t, "allow", "--dir", e.Dir("new"), "--body", bodies[name])
		secret := strings.Contains(e.On("new", "secret", "list", "--body", bodies[name]), "door")
		if own := name == "home"; allowed.IsUnconfined() != own || allowed.Guest == own || secret != own || allowed.Open {
			t.Errorf("%s may use %+v; unconfined: %v; the secret: %v", name, allowed, allowed.IsUnconfined(), secret)
		}
	}
}

func TestAReplacementLeavesAsManyMembersAsItFound(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	e.Found("home")
	e.Run("old")
	e.Run("new")
	e.Join("old", "home", "storage")
	e.Listed("home")
	// As if the job had run out of time after the join, which leaves three holders.
	e.Coop(1, "", "replace", "old", "new", "--dir", e.Dir("new"), "--timeout", "1ns")
	e.Join("new", "home", "storage")
	three := func(s bodyline.Status) bool { return s.Settled && len(s.Holders) == 3 }
	Await(t, e.Dir("home"), "three holders", three)
	e.Coop(0, "", "replace", "old", "new", "--dir", e.Dir("new"))

	// Here the heir was a member before, so the Body would shrink.
	e.Run("third")
	e.Join("third", "home", "storage")
	Await(t, e.Dir("home"), "three holders", three)
	e.Coop(1, "survive no loss", "replace", "new", "third", "--dir", e.Dir("third"))
}

func TestAnEndedBodyIsForgottenThoughAMemberStillAnswers(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	e.Found("hub")
	e.Found("maple")
	e.Join("hub", "maple", "display")
	e.Coop(0, "maple", "list", "--select", "name=maple")
	e.Hosts["maple"].Stop()
	Expect(t, 1, "", "1\n", "label", "ended=yes", "--dir", e.Dir("hub"), "--body", "maple", "--timeout", "3s")
	e.Coop(0, `"forgotten":1`, "forget", "--select", "name=maple")
	if listed := e.Coop(0, "hub", "list"); len(Decode[coop.Body](t, listed)) != 1 {
		t.Errorf("the list is %s", listed)
	}
	e.Run("maple")
	e.On("hub", "status", "--wait", "--body", "maple")
	if listed := Attempt(t, "", "coop", "--operator", e.Dir("operator"), "--json", "list").Stdout; len(Decode[coop.Body](t, listed)) != 2 {
		t.Errorf("once it runs again, the list is %s", listed)
	}
}

func TestARolloutLeavesOutABodyThatIsNoLongerSelected(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	for _, name := range []string{"maple", "oak"} {
		e.Found(name, "sensor", "display")
		e.On(name, "label", "channel=beta")
	}
	job := Start(t, "coop", "deploy", Sums, "--select", "channel=beta", "--first", "1", "--soak", "5s", "--operator", e.Dir("operator"))
	job.LineWith("maple: done")
	Must(t, job.Cmd.Process.Signal(syscall.SIGSTOP))
	e.On("oak", "label", "channel=stable")
	Must(t, job.Cmd.Process.Signal(syscall.SIGCONT))
	if said := job.LineWith("oak"); !strings.Contains(said, "no longer selected") {
		t.Errorf("it says %s", said)
	}
}

func TestAHostWithAFullDiskReplacesNone(t *testing.T) {
	testkit.Long(t)
	e := NewCoop(t)
	e.Found("maple")
	for _, name := range []string{"oak", "elm", "ash"} {
		e.Run(name)
		e.Join(name, "maple", "storage")
	}
	e.Listed("maple")
	heir := LabDevice(t, "new", 0)
	heir.Impose("disk_full", true)
	heir.Run("--listen", heir.Listen)
	e.Coop(1, "its disk is", "replace", "oak", "new", "--dir", heir.Dir)
	if status := e.On("maple", "status"); !strings.Contains(status, "oak") {
		t.Errorf("the old host is gone from %s", status)
	}
}
