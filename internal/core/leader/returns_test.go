package leader

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/peers"
)

func TestACopyThatARemovalMayWaitForIsNotPutOff(t *testing.T) {
	l := solo(t)
	l.member.Condition.Shared = true
	back := &peers.Peer{GreetedAt: l.member.Now}
	if l.catchUpAt(back) <= l.member.Now {
		t.Error("a copy that nobody waits for begins at once")
	}
	if l.saved.View.Members[0].Retiring = true; l.catchUpAt(back) > l.member.Now {
		t.Error("it waits, though a member is retiring")
	}
}
