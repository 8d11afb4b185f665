package listener

import (
	"testing"

	"github.com/hearthnet/bodyline/internal/core/brokerlink"
)

func TestRemainsThatFindNoRoomAreCountedOnce(t *testing.T) {
	var l Listener
	gone := func() *conn {
		return &conn{remains: &remains{bytes: shelfBytes / 2}}
	}
	first, second, third := gone(), gone(), gone()
	if !l.shelf.keep(first) || l.shelf.keep(second) {
		t.Fatal("the shelf should have room for just one")
	}
	l.shelf.release(second)
	if l.shelf.release(first); !l.shelf.keep(third) {
		t.Fatal("an empty shelf has no room")
	}
	var hello brokerlink.Hello
	for _, want := range []uint64{1, 0} {
		if l.date(third, &hello); hello.Unkept != want {
			t.Fatalf("the broker is told of %d, want %d", hello.Unkept, want)
		}
	}
}
