package main

import (
	"testing"

	"github.com/hearthnet/bodyline"
)

// The server gets the mark of a sleeper from a battery that it then lacks, since an outage takes five minutes to earn it.
// journal/bugs/alerts-miss-large-outages.md
func TestTheDeathOfAServerIsToldThoughItIsMarkedAsASleeper(t *testing.T) {
	t.Parallel()
	pi := mains(t, "pi").found("storage")
	server, laptop := portable(t, "server").join(pi, "display"), portable(t, "laptop").join(pi, "display")
	mains(t, "b").join(pi, "storage")
	mains(t, "c").join(pi, "storage")
	pi.heldBy("pi", "b", "c")
	pi.deploy(`output "alert" { from = troubles }`)
	server.kill()
	pi.awaitAway("server")
	server.onBoard("").run()
	pi.await("both marked and up", func(s bodyline.Status) bool {
		return s.Settled && s.Members[1].Up && s.Members[1].Sleeper && s.Members[2].Sleeper
	})
	server.await("the leader's stream", settled)
	killTogether(server, laptop)
	type news struct {
		Subject string
		Sleeper bool
	}
	for _, n := range decode[news](t, pi.do("recv", "alert", "--count", "2", "--timeout", "2m")) {
		if n.Sleeper != (n.Subject == "laptop") {
			t.Errorf("the program heard %+v", n)
		}
	}
}
