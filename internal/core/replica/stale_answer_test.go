package replica

import "testing"

// Raft answers an append of an earlier term with index 0 and its own term, which the same leader may have won meanwhile.
func TestTheAnswerToAnEarlierTermsAppendCausesNoSnapshot(t *testing.T) {
	c := newTrio(t)
	var late []byte
	c.propose(server)
	c.run(func(_, to uint64, message []byte) bool {
		if to == laptop && late == nil {
			late = message
		}
		return to != laptop
	})
	c.seats[server].boot()
	c.elect(server, func(from, to uint64, message []byte) bool { return from+to == server+coop || IsBallot(message) })
	c.at(laptop).Receive(server, late)
	c.run(func(_, _ uint64, message []byte) bool {
		if message[0] == kindPage {
			t.Fatal("the laptop lacks two entries, and is sent a snapshot")
		}
		return true
	})
	if c.at(laptop).Last() != c.at(server).Last() {
		t.Fatalf("the laptop's log ends at %v", c.at(laptop).Last())
	}
}
