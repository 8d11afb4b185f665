package report

import (
	"testing"

	"github.com/hearthnet/bodyline"
	. "github.com/hearthnet/bodyline/e2e/harness"
	"github.com/hearthnet/bodyline/internal/lab/testkit"
)

// The server gets the mark of a sleeper from a battery that it then lacks, since an outage takes five minutes to earn it.
// journal/bugs/alerts-miss-large-outages.md
func TestTheDeathOfAServerIsToldThoughItIsMarkedAsASleeper(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	pi := Mains(t, "pi").Found("storage")
	server, laptop := Portable(t, "server").Join(pi, "display"), Portable(t, "laptop").Join(pi, "display")
	Mains(t, "b").Join(pi, "storage")
	Mains(t, "c").Join(pi, "storage")
	pi.HeldBy("pi", "b", "c")
	pi.Deploy(`output "alert" { from = troubles }`)
	server.Kill()
	pi.AwaitAway("server")
	server.OnBoard("").Run()
	pi.Await("both marked and up", func(s bodyline.Status) bool {
		return s.Settled && s.Members[1].Up && s.Members[1].Sleeper && s.Members[2].Sleeper
	})
	server.Await("the leader's stream", Settled)
	KillTogether(server, laptop)
	type news struct {
		Subject string
		Sleeper bool
	}
	for _, n := range Decode[news](t, pi.Do("recv", "alert", "--count", "2", "--timeout", "2m")) {
		if n.Sleeper != (n.Subject == "laptop") {
			t.Errorf("the program heard %+v", n)
		}
	}
}
